#pragma once

// When a sandbox's MAC address has lately moved in the EVPN fabric. A leaf may take five moves in 180 s for a
// duplicate address, and then stop following it (RFC 7432, 15.1).

#include <algorithm>
#include <array>
#include <vector>

#include "base/time.h"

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

  // See io/handover/mac_sequence.h. Returns whether that is news.
  bool note_offset(uint32_t offset) {
    if (offset <= offset_) return false;
    offset_ = offset;
    return true;
  }
  [[nodiscard]] uint32_t offset() const { return offset_; }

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
  uint32_t offset_ = 0;
  std::array<Time, kMostInWindow> counts_until_{Time::min(), Time::min(), Time::min(), Time::min()};
};

}  // namespace perch::controller
