#pragma once

#include "base/token_bucket.h"
#include "host/channels.h"
#include "host/tally.h"
#include "node/fabric.h"
#include "node/settings.h"
#include "sandbox/sandbox.h"

namespace perch::host {

// Spaces out the chunks of all copies in one direction. An unpaced copy alone stalls packets for 50 ms on a
// small machine.
class Pacer {
 public:
  explicit Pacer(const node::Settings& settings) : rate_{settings.copy_bytes_per_s, 2ms + settings.linger} {}

  // When the copy that has just moved `bytes` may move more. Copies thus take turns.
  Time after(Time now, size_t bytes) {
    bucket_.charge(now, rate_, bytes);
    return bucket_.ready_at(rate_);
  }

 private:
  Rate rate_;
  TokenBucket bucket_;
};

// Whether the process is about to run out of memory. The controller leaves room, except for sandboxes that
// have nowhere else to go.
class Room {
 public:
  explicit Room(const node::Settings& settings)
      : memory_bytes_(settings.memory_bytes), resident_bytes_(settings.resident_bytes) {}

  bool is_full(Time now) { return exceeds(now, kFullPercent); }

  // A feed's index adds up to two thirds to its table, and after a crash every table is fed at once.
  bool has_room_for_feeds(Time now) { return !exceeds(now, kFeedPercent); }

 private:
  static constexpr uint64_t kFullPercent = 90;
  static constexpr uint64_t kFeedPercent = 54;
  static constexpr Duration kLookEvery = 10ms;

  bool exceeds(Time now, uint64_t percent) {
    if (resident_bytes_ && now >= look_at_) {
      seen_bytes_ = resident_bytes_();
      look_at_ = now + kLookEvery;
    }
    return seen_bytes_ > memory_bytes_ / 100 * percent;
  }

  uint64_t memory_bytes_;
  std::function<uint64_t()> resident_bytes_;
  Time look_at_{};
  uint64_t seen_bytes_ = 0;
};

// What the replicas of one host share.
struct Surroundings {
  node::Fabric& fabric;
  Channels& channels;
  const Format& format;  // to write
  Formats spoken;
  Pacer uploads;
  Pacer downloads;
  Room room;
  std::vector<std::unique_ptr<sandbox::Sandbox>> discarded;  // freed a slice at a time
  Request last_request{};
  Tally tally;

  Request next_request() { return last_request = Request{raw(last_request) + 1}; }
};

}  // namespace perch::host
