#pragma once

// The times at which a host serves whatever may wait. A lone event runs a long path through cold caches, and
// wakes other processes. At a tick all customers share that. See journal/hosts-run-by-ticks.md.

#include "base/ids.h"
#include "base/random.h"
#include "ownership/timing.h"

namespace perch::host {

class Ticks {
 public:
  // With the beats of gate, host and shadow, one must be under any peer's retransmission timeout, and two
  // under that of a keepalive.
  static constexpr Duration kInterval = 50ms;

  Ticks() = default;

  // Ticks fall on the host's beat. Hosts take turns, so that their segments do not reach the gates at once.
  Ticks(Incarnation host, Time beat)
      : first_(beat + ownership::kHeartbeat * (mix(~raw(host)) % (2 * kInterval / ownership::kHeartbeat))) {}

  // With a `stride`, only one tick in so many counts.
  [[nodiscard]] Time after(Time time, int stride = 1) const {
    const Duration period = stride * kInterval;
    return time == kNever ? kNever : time + (period - ((time - first_) % period + period) % period);
  }

  void begin_round(Time now) {
    is_now_ = now >= next_;
    if (is_now_) next_ = after(now);
  }

  // This round is a tick's, so what it sends has waited already and need wake nobody.
  [[nodiscard]] bool is_now() const { return is_now_; }

 private:
  Time first_{};
  Time next_{};
  bool is_now_ = false;
};

}  // namespace perch::host
