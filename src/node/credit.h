#pragma once

// How many TCP segments a host may make for one gate. spec/credit.pml is its model.
//
// The credit is for each round trip, so a gate that reads nothing gives none. A gate that is behind with its
// hosts' bundles, or with the ACKs that those have drawn, *withholds* it by a notice. Each notice also halves
// it, and it grows back while it is in use. Only routing waits for credit. But every segment is charged as it
// is made, retransmissions too, and what is overdrawn is owed.

#include <algorithm>
#include <cstdint>

#include "runtime/node.h"

namespace perch::node {

class Credit {
 public:
  [[nodiscard]] bool is_left(Time now) const { return owed_ < size_ && !is_withheld(now); }
  [[nodiscard]] bool is_withheld(Time now) const { return now < withheld_until_; }

  // For how long the lack of an ACK is no sign of a loss. The gate's delay is in both ways, and may be
  // growing.
  [[nodiscard]] Duration patience(Time now) const { return is_withheld(now) ? 3 * delay_ : Duration{}; }

  void spend(uint64_t segments) { owed_ = std::min(owed_ + segments, kMostOwed * size_); }

  void on_round_trip(Time now) {
    if (is_withheld(now)) return;
    const bool was_short = owed_ >= size_;
    owed_ -= std::min(owed_, size_);
    if (was_short || size_ < kUsualSize) size_ += size_ / kGrowsByOneIn + 1;
  }

  // The gate repeats that for as long as it is behind.
  void on_withheld(Time now, Duration behind_by) {
    delay_ = runtime::BusyNotices::kInterval + std::min(behind_by, kLongestDelay);
    withheld_until_ = now + delay_;
    size_ = (size_ + 1) / 2;
    spend(0);
  }

 private:
  static constexpr Duration kLongestDelay = 1s;
  static constexpr uint64_t kUsualSize = 256;
  static constexpr uint64_t kGrowsByOneIn = 8;
  static constexpr uint64_t kMostOwed = 32;  // round trips' worth

  uint64_t size_ = kUsualSize;
  uint64_t owed_ = 0;
  Time withheld_until_{};
  Duration delay_{};  // until the next notice, and at the gate
};

}  // namespace perch::node
