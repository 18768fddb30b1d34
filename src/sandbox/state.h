#pragma once

#include "forwarding/forwarder.h"
#include "rpki/source.h"
#include "sandbox/control_plane.h"
#include "sandbox/input_queue.h"

namespace perch::sandbox {

struct Sandbox::State {
  State(std::shared_ptr<const config::Packed> config, routing::Table table, uint64_t seed)
      : control(std::move(config), std::move(table), seed), forwarder(control.links(), control.table()) {
    control.set_fib_log(&fib_log);
  }

  // The sandbox's time at the host's `now`.
  [[nodiscard]] Time clock(Time now) const { return std::max(now + clock_offset, control.progress().time); }

  // The reverse, for a deadline.
  [[nodiscard]] Time for_host(Time deadline) const {
    return deadline >= kEndOfTime ? kNever : std::max(deadline, control.progress().time) - clock_offset;
  }

  // What a copy or a batch says is late by its journey, so the clock stands still for that long in a move,
  // and no timer runs out early.
  void set_clock(Time now, Time clock) { clock_offset = clock - now; }

  // The queue goes first.
  uint32_t journal_and_apply(Time now, const Input& input, Output out);
  void take_queue(Output out);
  uint32_t take(Time now, const Input& input, Output out);
  uint32_t apply(Time time, const Input& input, Output out, routing::OriginValidator* validator = nullptr);
  uint32_t work_and_validate(Time now, input::Work work, Output out);

  // The host's, if this sandbox needs them.
  [[nodiscard]] const rpki::VrpTable* vrps() const { return needs_vrps() ? rpki->vrps.get() : nullptr; }
  [[nodiscard]] bool needs_vrps() const { return rpki != nullptr && control.config()->validates_origins(); }
  // Of the host's data. One stands for any that the sandbox has left behind; see routing/origin_validation.h.
  [[nodiscard]] uint64_t rpki_digest() const {
    if (vrps() != nullptr) return vrps()->digest();
    const bool misses_them = needs_vrps() && control.progress().time < misses_vrps_until;
    return misses_them && control.table().rpki_digest() != 0 ? 1 : 0;
  }

  // Outside a handover that has ended here, another copy may have sent them.
  void forget_packets_passed_on() {
    if (std::exchange(has_packets_passed_on, false)) forwarder.forget_waiting();
  }

  Duration clock_offset{};
  routing::FibLog fib_log;
  ControlPlane control;
  forwarding::Forwarder forwarder;
  InputQueue queue;
  JournalWriter journal;
  const rpki::Snapshot* rpki = nullptr;
  Time misses_vrps_until{};
  bool diverged = false;
  bool has_packets_passed_on = false;  // the forwarder's waiting packets are at other copies too
};

}  // namespace perch::sandbox
