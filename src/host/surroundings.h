#pragma once

#include "base/token_bucket.h"
#include "host/channels.h"
#include "host/tally.h"
#include "node/fabric.h"
#include "sandbox/sandbox.h"

namespace perch::host {

// Spaces out the chunks of all copies in one direction. An unpaced copy alone stalls packets for 50 ms on a
// small machine.
class Pacer {
 public:
  explicit Pacer(uint64_t bytes_per_s) : rate_{bytes_per_s, 2ms} {}

  // When the copy that has just moved `bytes` may move more. Copies thus take turns.
  Time after(Time now, size_t bytes) {
    bucket_.charge(now, rate_, bytes);
    return bucket_.ready_at(rate_);
  }

 private:
  Rate rate_;
  TokenBucket bucket_;
};

// The memory of all sandboxes, by their own count.
class Room {
 public:
  explicit Room(uint64_t host_bytes) : host_bytes_(host_bytes) {}

  void recount(uint64_t before, uint64_t after) { used_ += after - before; }

  // The controller fills a host to 85%, and beyond that only with sandboxes that have nowhere else to go.
  [[nodiscard]] bool is_full() const { return used_ + kProcessBytes > host_bytes_ / 100 * 88; }

 private:
  static constexpr uint64_t kProcessBytes = 24 << 20;

  uint64_t host_bytes_;
  uint64_t used_ = 0;
};

// What the replicas of one host share.
struct Surroundings {
  node::Fabric& fabric;
  Channels& channels;
  Pacer uploads;
  Pacer downloads;
  Room room;
  std::vector<std::unique_ptr<sandbox::Sandbox>> discarded;  // freed a slice at a time
  Request last_request{};
  Tally tally;

  Request next_request() { return last_request = Request{raw(last_request) + 1}; }
};

}  // namespace perch::host
