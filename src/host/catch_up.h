#pragma once

// Makes the target of a move gain on its owner.
//
// The owner may do three parts of work for each four that the target replays. A target that is faster than
// that never slows it, and a slower one still arrives when it has replayed four times what it lacked at
// first. See journal/moves-converge.md.

#include <algorithm>

#include "base/cost.h"
#include "base/time.h"

namespace perch::host {

class CatchUp {
 public:
  // What a target can replay within a handover. The owner keeps it within half of that.
  static constexpr Cost kClose = 10 * kMillisecond;

  // While the owner waits, its routing still gets one part in this many of the time.
  static constexpr int kLeastShare = 16;

  explicit CatchUp(Cost lag) : to_replay_(lag * kReplayedForEachGained) {}

  void on_replayed(Cost cost) { to_replay_ -= std::min(to_replay_, cost); }

  void note(Time now, Cost lag) {
    const bool is_late = lag > std::max(to_replay_ / kReplayedForEachGained, kClose / 2);
    late_since_ = is_late ? std::min(late_since_, now) : kNever;
  }

  // Since when it has been further behind than it should be by now, or kNever.
  [[nodiscard]] Time late_since() const { return late_since_; }

 private:
  static constexpr Cost kReplayedForEachGained = 4;

  Cost to_replay_;  // until it should have arrived
  Time late_since_ = kNever;
};

}  // namespace perch::host
