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

  // It goes first, as its packets are being held. Those that do not catch up get half the time at most.
  void hurry(CustomerId customer);
  void stop_hurrying(CustomerId customer);

  // Takes it off the queue. One that is over its CPU limit waits while any other is not.
  std::optional<CustomerId> next(Time now);
  void charge(Time now, CustomerId customer, Duration used, uint8_t limit_percent);

  void forget(CustomerId customer);
  [[nodiscard]] bool empty() const { return queue_.empty() && hurried_.empty(); }

 private:
  struct Account {
    TokenBucket cpu;
    bool queued = false;
    bool hurried = false;
  };

  void set_hurried(CustomerId customer, Account& account, bool hurried);

  std::deque<CustomerId> queue_;
  std::deque<CustomerId> hurried_;
  Duration lead_{};  // how much more time the hurried have had than those who wait in the queue
  bool chose_hurried_ = false;
  absl::flat_hash_map<CustomerId, Account> accounts_;
};

}  // namespace perch::host
