#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace perch::tcp {

// Estimates the round-trip time as RFC 6298 does, with bounds for a peer that is one hop away and may hold a
// session for only three seconds.
class RoundTrip {
 public:
  static constexpr Duration kFirstTimeout = 250ms;
  static constexpr Duration kMinTimeout = 100ms;
  static constexpr Duration kMaxTimeout = 1s;

  void add(Duration sample) {
    const auto us = static_cast<uint32_t>(std::clamp<Duration>(sample, 1us, kMaxTimeout) / 1us);
    doublings_ = 0;
    if (smoothed_us_ == 0) {
      smoothed_us_ = least_us_ = us;
      variation_us_ = us / 2;
      return;
    }
    variation_us_ = (3 * variation_us_ + std::max(us, smoothed_us_) - std::min(us, smoothed_us_)) / 4;
    smoothed_us_ = (7 * smoothed_us_ + us) / 8;
    least_us_ = std::min(least_us_, us);
  }

  [[nodiscard]] bool measured() const { return smoothed_us_ != 0; }
  [[nodiscard]] Duration smoothed() const { return smoothed_us_ * 1us; }
  [[nodiscard]] Duration least() const { return least_us_ * 1us; }
  [[nodiscard]] Duration upper_bound() const { return smoothed() + 4 * (variation_us_ * 1us); }

  // The back-off lasts until the next sample, or a slow path would never yield one (Karn's algorithm).
  void back_off() { doublings_ = std::min<uint8_t>(doublings_ + 1, kMaxDoublings); }
  void forget_back_off() { doublings_ = 0; }

  [[nodiscard]] Duration timeout() const {
    const Duration base = measured() ? std::max(upper_bound(), kMinTimeout) : kFirstTimeout;
    return std::min(base * (1 << doublings_), kMaxTimeout);
  }

  template <class Archive>
  void fields(Archive& a) {
    a(smoothed_us_, variation_us_, least_us_, doublings_);
    a.require(doublings_ <= kMaxDoublings);
  }

 private:
  static constexpr uint8_t kMaxDoublings = 4;

  uint32_t smoothed_us_ = 0;
  uint32_t variation_us_ = 0;
  uint32_t least_us_ = 0;
  uint8_t doublings_ = 0;
};

}  // namespace perch::tcp
