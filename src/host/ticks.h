#pragma once

// The times at which a host serves whatever may wait. A lone event runs a long path through cold caches, and
// wakes other processes. At a tick all customers share that. See journal/hosts-run-by-ticks.md.

#include "base/ids.h"
#include "base/random.h"
#include "ownership/timing.h"

namespace perch::host {

class Ticks {
 public:
  // With the way to the shadow and back, it must be well under any peer's retransmission timeout.
  static constexpr Duration kInterval = 50ms;

  // Ticks fall on heartbeats, and hosts take turns, so that their segments do not reach the gates at once.
  explicit Ticks(Incarnation host)
      : phase_(ownership::kHeartbeat * (mix(raw(host)) % (kInterval / ownership::kHeartbeat))) {}

  [[nodiscard]] Time after(Time time) const {
    return time == kNever ? kNever : time + (kInterval - (time.time_since_epoch() + phase_) % kInterval);
  }

 private:
  Duration phase_;
};

}  // namespace perch::host
