#pragma once

// Spares a reader of the whole site from judging each customer afresh.
//
// A customer is *well* if it is served and protected, with its config in effect, its seats in three failure
// domains, and no fault in its sessions or tables. One that was so when it came to rest has had no new report
// since. So only its nodes can have ended that, and they are far fewer.

#include <absl/container/flat_hash_set.h>

#include "controller/site/cell.h"

namespace perch::controller {

class WellCustomers {
 public:
  using Named = std::vector<std::pair<std::string, CustomerId>>;

  explicit WellCustomers(const Cell& cell);

  // False says nothing.
  [[nodiscard]] bool contains(const Customer& customer) const { return !others_.contains(customer.id); }

  // Those of `Cell::ids` that must be judged, in the same order.
  [[nodiscard]] const Named& others() const&;
  void others() const&& = delete;

 private:
  const Cell& cell_;
  absl::flat_hash_set<CustomerId> others_;
  mutable std::optional<Named> named_;
};

}  // namespace perch::controller
