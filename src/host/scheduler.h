#pragma once

// Shares out the time that packets leave over. Customers with long work take turns, a slice each.
//
// Replay for shadows gets most of the time that is contested. Each input is replayed once, so that is more
// than replay needs while hosts are alike: a shortage of CPU then slows the owners and closes their peers'
// TCP windows, and shadows stay in step. See journal/replay-before-new-work.md.
//
// A border works for all the site's customers, so each kind of its work has a queue of its own, and gets as
// much time as that of all the host's customers together. See journal/a-borders-share-of-its-host.md.

#include <array>
#include <deque>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/token_bucket.h"

namespace perch::host {

class Scheduler {
 public:
  enum class Work : uint8_t { replay, copy, routing };

  // A customer waits in the queue for copies apart from any other, so that a busy sandbox is copied as fast
  // as an idle one. Of the others it waits in the earliest listed for which it has work.
  void add(CustomerId customer, Work work = Work::routing, bool is_border = false);

  // It goes first, as its packets are being held. Those that do not catch up get half the time at most.
  void hurry(CustomerId customer);
  void stop_hurrying(CustomerId customer);

  // Takes it off the queue. One that is over its CPU limit waits while any other is not.
  std::optional<CustomerId> next(Time now);
  [[nodiscard]] bool is_turn_of_copy() const { return is_turn_of_copy_; }  // what next() has taken it for
  void charge(Time now, CustomerId customer, Duration used, uint8_t limit_percent);
  void charge_out_of_turn(Time now, CustomerId customer, Duration used, uint8_t limit_percent);

  void forget(CustomerId customer);
  [[nodiscard]] bool empty() const { return !has_unhurried() && hurried_.empty(); }

 private:
  struct Account {
    TokenBucket cpu;
    std::optional<Work> queued;
    bool is_queued_to_copy = false;
    bool hurried = false;
    bool is_border = false;
  };

  struct Queue {
    int weight = 1;
    Duration virtual_time{};  // what it has used, over its weight; the lowest goes next
    std::deque<CustomerId> customers;
  };

  [[nodiscard]] bool has_unhurried() const;
  void dequeue(CustomerId customer, Account& account);
  void set_hurried(CustomerId customer, Account& account, bool hurried);
  Queue& queue_of(const Account& account, Work work) { return queues_[2 * raw(work) + account.is_border]; }
  Queue& choose_queue();

  std::array<Queue, 6> queues_{Queue{3}, Queue{3}};  // by Work: the customers', then the borders'
  Duration virtual_time_{};                          // of the latest that was chosen
  std::deque<CustomerId> hurried_;
  Duration lead_{};          // how much more time the hurried have had than those who wait in the queues
  Queue* chosen_ = nullptr;  // null for the hurried
  bool is_turn_of_copy_ = false;
  absl::flat_hash_map<CustomerId, Account> accounts_;
};

}  // namespace perch::host
