#include "host/recovery_budget.h"

namespace perch::host {

void RecoveryBudget::set_waiting(CustomerId customer, std::optional<uint64_t> routes) {
  if (routes) {
    waiting_[customer] = *routes;
  } else {
    waiting_.erase(customer);
  }
}

std::optional<CustomerId> RecoveryBudget::next_for_trickle() {
  if (waiting_.size() < 2) return std::nullopt;
  const CustomerId smallest = first();
  do {
    const auto next = waiting_.upper_bound(trickled_);
    trickled_ = (next == waiting_.end() ? waiting_.begin() : next)->first;
  } while (trickled_ == smallest);
  return trickled_;
}

CustomerId RecoveryBudget::first() const {
  return std::ranges::min_element(waiting_, {}, [](const auto& entry) { return entry.second; })->first;
}

}  // namespace perch::host
