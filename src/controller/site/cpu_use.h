#pragma once

// How much of a core a node's thread typically takes, whatever it works on.

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"

namespace perch::controller {

class CpuUse {
 public:
  // Both by the node's own clocks, about once a second.
  void note(Duration at, Duration spent) {
    const Duration span = at - std::exchange(at_, at);
    const Duration rise = spent - std::exchange(spent_, spent);
    if (!std::exchange(has_begun_, true) || span < 1ms || rise < 0s) return;
    us_per_s_.push_back(static_cast<int64_t>(std::min(to_seconds(rise) / to_seconds(span), 1.0) * 1e6));
    if (us_per_s_.size() > kMostSamples) us_per_s_.pop_front();
  }

  // The median of about a minute, which the copies of a drain do not move. Nothing until it has been watched
  // for long enough.
  [[nodiscard]] std::optional<int64_t> us_per_s() const {
    if (us_per_s_.size() < kFewestSamples) return std::nullopt;
    std::vector<int64_t> sorted(us_per_s_.begin(), us_per_s_.end());
    std::ranges::sort(sorted);
    return sorted[sorted.size() / 2];
  }

 private:
  static constexpr size_t kFewestSamples = 5;
  static constexpr size_t kMostSamples = 61;

  bool has_begun_ = false;
  Duration at_{};
  Duration spent_{};
  std::deque<int64_t> us_per_s_;
};

}  // namespace perch::controller
