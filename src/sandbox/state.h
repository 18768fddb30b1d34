#pragma once

#include "forwarding/forwarder.h"
#include "sandbox/control_plane.h"

namespace perch::sandbox {

struct Sandbox::State {
  State(std::shared_ptr<const config::Packed> config, routing::Table table, uint64_t seed)
      : control(std::move(config), std::move(table), seed), forwarder(control.links(), control.table()) {
    control.set_fib_log(&fib_log);
  }

  // The sandbox's time at the host's `now`.
  [[nodiscard]] Time clock(Time now) const { return std::max(now + clock_offset, control.progress().time); }

  // What a copy or a batch says is late by its journey, so the clock stands still for that long in a move,
  // and no timer runs out early.
  void set_clock(Time now, Time clock) { clock_offset = clock - now; }

  uint32_t journal_and_apply(Time now, const Input& input, Output out);
  uint32_t apply(Time time, const Input& input, Output out);

  // Outside a handover that has ended here, another copy may have sent them.
  void forget_packets_passed_on() {
    if (std::exchange(has_packets_passed_on, false)) forwarder.forget_waiting();
  }

  Duration clock_offset{};
  routing::FibLog fib_log;
  ControlPlane control;
  forwarding::Forwarder forwarder;
  JournalWriter journal;
  bool diverged = false;
  bool has_packets_passed_on = false;  // the forwarder's waiting packets are at other copies too
};

}  // namespace perch::sandbox
