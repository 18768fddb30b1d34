#pragma once

#include <set>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/time.h"

namespace perch::node {

// When each customer next needs attention, so that a round costs nothing for those that need none.
class Agenda {
 public:
  void set(CustomerId customer, Time at) {
    Time& current = deadlines_.try_emplace(customer, kNever).first->second;
    if (current == at) return;
    order_.erase({current, customer});
    current = at;
    if (at == kNever) {
      deadlines_.erase(customer);
    } else {
      order_.emplace(at, customer);
    }
  }

  void wake_by(CustomerId customer, Time at) {
    if (at == kNever) return;
    const auto found = deadlines_.find(customer);
    if (found == deadlines_.end() || at < found->second) set(customer, at);
  }

  void wake(CustomerId customer) { set(customer, Time{}); }
  void wake(const std::set<CustomerId>& customers) {
    for (const CustomerId customer : customers) wake(customer);
  }

  // Takes them off the agenda.
  std::vector<CustomerId> take_due(Time now) {
    std::vector<CustomerId> due;
    for (; next() <= now; order_.erase(order_.begin())) {
      due.push_back(order_.begin()->second);
      deadlines_.erase(due.back());
    }
    return due;
  }

  [[nodiscard]] Time next() const { return order_.empty() ? kNever : order_.begin()->first; }

 private:
  absl::flat_hash_map<CustomerId, Time> deadlines_;
  std::set<std::pair<Time, CustomerId>> order_;
};

}  // namespace perch::node
