#pragma once

// Shares out the time that packets leave over. Customers with long work take turns, a slice each.

#include <deque>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/token_bucket.h"

namespace perch::host {

class Scheduler {
 public:
  void add(CustomerId customer);

  // It goes first until it has no work left, as its packets are being held.
  void hurry(CustomerId customer);

  // Takes it off the queue. One that is over its CPU limit waits while any other is not.
  std::optional<CustomerId> next(Time now);
  void charge(Time now, CustomerId customer, Duration used, uint8_t limit_percent);

  void on_idle(CustomerId customer);
  void forget(CustomerId customer);
  [[nodiscard]] bool empty() const { return queue_.empty(); }

 private:
  struct Account {
    TokenBucket cpu;
    bool queued = false;
    bool hurried = false;
  };

  std::deque<CustomerId> queue_;
  absl::flat_hash_map<CustomerId, Account> accounts_;
};

}  // namespace perch::host
