#pragma once

#include <memory>

#include "base/token_bucket.h"
#include "node/settings.h"

namespace perch::host {

// Bounds the delay that all copies in one direction add to packets. That delay is the queue that they build
// at the narrowest link, so they share a window: what they have moved in the last kLongestQueue. It grows
// until a chunk takes that long to be answered, whatever the link and the hosts can do. See
// journal/copies-without-a-pace.md.
class Pacer {
 public:
  static constexpr Duration kLongestQueue = 7ms;

  // For long round trips. It is kLongestQueue on a one-core machine's 0.6 Gbit/s.
  static constexpr size_t kLeastWindowBytes = 512 << 10;

  explicit Pacer(const node::Settings& settings)
      : limit_{settings.copy_bytes_per_s, 2ms + settings.linger},
        least_window_(kLeastWindowBytes * (1 + 3 * settings.linger / kLongestQueue)) {}

  // A copy has an equal part of the window for as long as it holds one of these.
  using Share = std::shared_ptr<const void>;
  [[nodiscard]] Share share() const { return shares_; }

  // Notes that a copy's `bytes` have arrived, and returns how many each copy may now have on their way.
  size_t on_moved(Time now, size_t bytes) {
    const Duration elapsed = now - std::exchange(moved_at_, now);
    lately_moved_ = lately_moved_ * kLongestQueue.count() / (kLongestQueue + elapsed).count() + bytes;
    return std::max(lately_moved_, least_window_) / std::max<size_t>(shares_.use_count() - 1, 1);
  }

  // Whether the operator has set `copy_mb_per_s`.
  [[nodiscard]] bool has_limit() const { return limit_.per_s != 0; }

  // When, by that limit, the copy that has just moved `bytes` may move more. Copies thus take turns.
  Time after(Time now, size_t bytes) {
    bucket_.charge(now, limit_, bytes);
    return has_limit() ? bucket_.ready_at(limit_) : now;
  }

  // A copy that takes longer than this for `bytes` crawls. The leader starts 14 copies to a host at most.
  [[nodiscard]] Duration time_to_crawl(size_t bytes) const {
    constexpr uint64_t kSlowLinkBytesPerS = 40'000'000;
    constexpr int64_t kCrawlShare = 40;
    return Duration(bytes * 1'000'000'000 / (has_limit() ? limit_.per_s : kSlowLinkBytesPerS)) * kCrawlShare;
  }

 private:
  Rate limit_;
  size_t least_window_;  // a chunk and its answer wait out three pauses of hosts that linger
  TokenBucket bucket_;
  Share shares_ = std::make_shared<bool>();
  size_t lately_moved_ = 0;
  Time moved_at_{};
};

}  // namespace perch::host
