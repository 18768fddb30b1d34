#pragma once

// Tells a queue that fills faster than it is read from one that a stall or a burst has left. Both are long,
// but in the second the wait falls as the reader goes on.

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace perch::runtime {

class StandingQueue {
 public:
  void on_empty() {
    is_watching_ = false;
    watched_for_ = {};
  }

  // After a read that left more. `wait` is that of the last datagram read. True once for each stretch in
  // which the queue has stood.
  bool on_read(Time now, Duration wait) {
    const Duration step = std::min(now - std::exchange(read_at_, now), kStretch / 2);  // a stall is one step
    if (std::exchange(is_watching_, true) && (watched_for_ += step) < kStretch) return false;
    const bool has_stood = watched_for_ >= kStretch && wait >= std::max(first_wait_, kHarmlessWait);
    has_fallen_ = watched_for_ >= kStretch && !has_stood;
    watched_for_ = {};
    first_wait_ = wait;
    return has_stood;
  }

  // True once for each stretch in which it has not.
  bool take_fall() { return std::exchange(has_fallen_, false); }

 private:
  static constexpr Duration kStretch = 80ms;  // inside the shortest silence that BFD allows
  static constexpr Duration kHarmlessWait = 10ms;

  bool is_watching_ = false;
  bool has_fallen_ = false;
  Time read_at_{};
  Duration watched_for_{};
  Duration first_wait_{};
};

}  // namespace perch::runtime
