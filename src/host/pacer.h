#pragma once

#include <memory>

#include "base/token_bucket.h"
#include "node/settings.h"

namespace perch::host {

// Bounds the delay that all copies in one direction add to packets. That delay is the queue that they build
// at the narrowest link, so they share a window, and within it go as fast as their ends can. Beyond it they
// go at a fixed pace, which keeps them moving where round trips are long. See journal/a-faster-drain.md.
class Pacer {
 public:
  // An operator's pace is a limit, so there is then no window.
  explicit Pacer(const node::Settings& settings)
      : rate_{settings.copy_bytes_per_s == 0 ? kDefaultBytesPerS : settings.copy_bytes_per_s,
              2ms + settings.linger},
        window_bytes_(std::make_shared<size_t>(settings.copy_bytes_per_s == 0 ? kWindowBytes : 0)) {}

  // One copy's equal part of the window, for as long as it is held.
  class Share {
   public:
    explicit Share(const Pacer& pacer) : window_bytes_(pacer.window_bytes_) {}

    [[nodiscard]] bool has_room(size_t bytes_in_flight) const {
      return bytes_in_flight * (window_bytes_.use_count() - 1) < *window_bytes_;
    }

   private:
    std::shared_ptr<const size_t> window_bytes_;
  };

  // A copy that takes longer than this for `bytes` crawls. The leader starts 14 copies to a host at most.
  [[nodiscard]] Duration time_to_crawl(size_t bytes) const {
    constexpr int64_t kCrawlShare = 40;
    return Duration(bytes * 1'000'000'000 / rate_.per_s) * kCrawlShare;
  }

  // When the copy that has just moved `bytes` beyond its share may move more. Copies thus take turns.
  Time after(Time now, size_t bytes) {
    bucket_.charge(now, rate_, bytes);
    return bucket_.ready_at(rate_);
  }

 private:
  static constexpr uint64_t kDefaultBytesPerS = 40'000'000;
  static constexpr size_t kWindowBytes = 512 << 10;  // 7 ms on a one-core machine's 0.6 Gbit/s

  Rate rate_;
  std::shared_ptr<const size_t> window_bytes_;
  TokenBucket bucket_;
};

}  // namespace perch::host
