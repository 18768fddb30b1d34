#pragma once

#include "base/token_bucket.h"
#include "node/settings.h"

namespace perch::host {

// Spaces out the chunks of all copies in one direction. An unpaced copy alone stalls packets for 50 ms on a
// small machine.
class Pacer {
 public:
  explicit Pacer(const node::Settings& settings) : rate_{settings.copy_bytes_per_s, 2ms + settings.linger} {}

  // A copy that takes longer than this for `bytes` crawls. The leader starts 14 copies to a host at most.
  [[nodiscard]] Duration time_to_crawl(size_t bytes) const {
    constexpr int64_t kCrawlShare = 40;
    return rate_.per_s == 0 ? Duration{} : Duration(bytes * 1'000'000'000 / rate_.per_s) * kCrawlShare;
  }

  // When the copy that has just moved `bytes` may move more. Copies thus take turns.
  Time after(Time now, size_t bytes) {
    bucket_.charge(now, rate_, bytes);
    return bucket_.ready_at(rate_);
  }

 private:
  Rate rate_;
  TokenBucket bucket_;
};

}  // namespace perch::host
