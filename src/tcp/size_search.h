#pragma once

// Finds the longest segment that the path carries, from what is lost and what arrives (RFC 4821). It needs no
// ICMP, which may be filtered or forged.
//
// Loss cannot be told from a narrow link, so a fall is cheap to undo: the next segment tries the agreed size.

#include <algorithm>
#include <cstdint>

namespace perch::tcp {

// The size in use is the caller's `mss`.
class SizeSearch {
 public:
  static constexpr uint16_t kFitsAnyPath = 512;  // RFC 4821, 7.2; with a signature too

  void limit(uint16_t most) {
    agreed_ = std::min(agreed_, most);
    trial_ = std::min(trial_, most);
  }

  // Of the next segment: more than `mss` if a probe is due.
  [[nodiscard]] uint16_t longest(uint16_t mss) const {
    return until_probe_ == 0 && losses_ < kLossesUntilFall ? std::max(mss, trial_) : mss;
  }

  // A probe is taken for lost until it arrives, so the next is shorter. After the shortest they start again.
  void on_sent(uint16_t mss, uint32_t length) {
    if (length <= mss) {
      if (until_probe_ > 0) --until_probe_;
      return;
    }
    until_probe_ = kSegmentsBetweenProbes;
    const auto midway = static_cast<uint16_t>((mss + length) / 2);
    trial_ = midway > mss ? midway : agreed_;
  }

  // The oldest unacknowledged segment is about to be sent again.
  void on_oldest_lost(uint16_t& mss, uint32_t length) {
    if (losses_ < kLossesUntilFall) ++losses_;
    if (losses_ < kLossesUntilFall || std::min<uint32_t>(mss, length) <= kFitsAnyPath) return;
    agreed_ = std::max(agreed_, mss);
    settle_on(mss, kFitsAnyPath);
  }

  void on_progress() { losses_ = 0; }

  void on_arrived(uint16_t& mss, uint32_t length) {
    if (length > mss && agreed_ > mss) settle_on(mss, std::min<uint32_t>(length, agreed_));
  }

  template <class Archive>
  void fields(Archive& a) {
    a(agreed_, trial_, until_probe_, losses_);
  }

 private:
  static constexpr uint8_t kLossesUntilFall = 3;
  // A lost probe counts as congestion. So few still leave room for a window of about 30 segments.
  static constexpr uint8_t kSegmentsBetweenProbes = 255;

  void settle_on(uint16_t& mss, uint32_t size) {
    mss = static_cast<uint16_t>(size);
    trial_ = agreed_;
    until_probe_ = 0;
  }

  uint16_t agreed_ = 0;  // in the handshake; zero until the first fall
  uint16_t trial_ = 0;
  uint8_t until_probe_ = 0;
  uint8_t losses_ = 0;  // of the oldest segment
};

}  // namespace perch::tcp
