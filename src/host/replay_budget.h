#pragma once

// Bounds what the shadows of one host have acknowledged and not replayed. A crash may promote them all at
// once, and each must replay its part before its sessions go on.
//
// The bound is a time. Cost understates that several times, and by far more on a host that is short of CPU,
// so the host measures what its replays take.

#include "base/cost.h"
#include "base/time.h"
#include "ownership/timing.h"

namespace perch::host {

class ReplayBudget {
 public:
  // Half of what the fastest BFD leaves after a promotion.
  static constexpr Duration kLongest = (ownership::kShortestBfdSilence - ownership::promote_after({})) / 2;

  // Of one shadow, whose part is replayed in one step.
  static constexpr Cost kLargestPart = 500 * kMicrosecond;

  // The sandbox counts no cost for segments and timers.
  static Cost cost_of(Cost routing, size_t bytes) { return routing + kMicrosecond + 5 * bytes; }

  bool take(Cost cost) {
    if ((taken_ + cost) * measured_time_.count() > kLongest.count() * measured_cost_) return false;
    taken_ += cost;
    return true;
  }

  void give_back(Cost cost) { taken_ -= cost; }

  // The latest replays count most.
  void note(Cost cost, Duration took) {
    measured_cost_ += cost;
    measured_time_ += took;
    while (measured_time_ > 4 * kLongest || measured_cost_ > 4 * static_cast<Cost>(kLongest.count())) {
      measured_cost_ -= measured_cost_ / 2;
      measured_time_ /= 2;
    }
  }

 private:
  Cost taken_ = 0;
  Cost measured_cost_ = kMillisecond;
  Duration measured_time_ = 5ms;
};

}  // namespace perch::host
