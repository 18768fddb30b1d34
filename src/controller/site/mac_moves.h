#pragma once

// When a sandbox's MAC address has lately moved in the EVPN fabric. A leaf may take five moves in 180 s for a
// duplicate address, and then stop following it (RFC 7432, 15.1).

#include <algorithm>
#include <array>
#include <vector>

#include "base/time.h"
#include "controller/store/era.h"

namespace perch::controller {

class MacMoves {
 public:
  // For the mobility sequence in any gate's report.
  void note(Time now, uint32_t sequence) {
    if (sequence <= sequence_) return;
    if (sequence_ != 0) *std::ranges::min_element(counts_until_) = now + kWindow;
    sequence_ = sequence;
  }

  // The I/O nodes keep these for the next leader, which believes the one that knows of most.
  [[nodiscard]] std::vector<uint32_t> ms_ago(Time now) const {
    std::vector<uint32_t> ages;
    for (const Time until : counts_until_) {
      if (now <= until) ages.push_back(static_cast<uint32_t>((now + kWindow - until) / 1ms));
    }
    return ages;
  }
  void recall(Time now, const std::vector<uint32_t>& ms_ago) {
    MacMoves told;
    for (const uint32_t age : ms_ago) {
      Time& oldest = *std::ranges::min_element(told.counts_until_);
      oldest = std::max(oldest, now + kWindow - age * 1ms);
    }
    if (told.count(now) > count(now)) counts_until_ = told.counts_until_;
  }

  // See io/handover/mac_sequence.h. Returns whether that is news. The number comes from the fabric, which
  // must not use up the era's epochs.
  bool raise_floor(uint32_t floor, const EraRecord& era) {
    if (floor <= raw(floor_) || floor > era.number * kEpochsPerEra + kEpochsPerEra / 2) return false;
    floor_ = ownership::term_of(Epoch{floor + 1});
    return true;
  }
  [[nodiscard]] Epoch floor() const { return floor_; }

  [[nodiscard]] bool allows_drain(Time now) const { return count(now) < kMostInWindow; }

  // A move that can wait leaves half of them for drains and failures.
  [[nodiscard]] bool allows_optional_move(Time now) const { return count(now) < kMostInWindow / 2; }

 private:
  static constexpr Duration kWindow = 180s;
  static constexpr size_t kMostInWindow = 4;

  [[nodiscard]] size_t count(Time now) const {
    return std::ranges::count_if(counts_until_, [now](Time until) { return now <= until; });
  }

  uint32_t sequence_ = 0;
  Epoch floor_{};
  std::array<Time, kMostInWindow> counts_until_{Time::min(), Time::min(), Time::min(), Time::min()};
};

}  // namespace perch::controller
