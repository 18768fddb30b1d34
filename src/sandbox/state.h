#pragma once

#include "forwarding/forwarder.h"
#include "sandbox/control_plane.h"

namespace perch::sandbox {

struct Sandbox::State {
  State(std::shared_ptr<const config::Packed> config, routing::Table table, uint64_t seed)
      : control(std::move(config), std::move(table), seed), forwarder(control.links(), control.table()) {}

  // The sandbox's time at the host's `now`.
  [[nodiscard]] Time clock(Time now) const { return std::max(now + clock_offset, control.progress().time); }

  // What a copy or a batch says is late by its journey, so the clock stands still for that long in a move,
  // and no timer runs out early.
  void set_clock(Time now, Time clock) { clock_offset = clock - now; }

  uint32_t journal_and_apply(Time now, const Input& input, Output out);
  uint32_t apply(Time time, const Input& input, Output out);

  Duration clock_offset{};
  ControlPlane control;
  forwarding::Forwarder forwarder;
  JournalWriter journal;
  bool diverged = false;
};

}  // namespace perch::sandbox
