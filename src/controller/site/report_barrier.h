#pragma once

// Lets a reader wait until the nodes' reports are newer than its question, as etcd's ReadIndex does.
//
// An owner gives up a slow shadow without asking the leader, so an older report cannot show that a customer
// is protected. A node that does not answer is waited for only until its last report ceases to be fresh,
// after which that report counts for nothing. See journal/answers-from-newer-reports.md.

#include "base/token_bucket.h"
#include "controller/site/cell.h"

namespace perch::controller {

class ReportBarrier {
 public:
  explicit ReportBarrier(Cell& cell) : cell_(cell) {}

  // Whether every fresh report was written after `asked_at`. Asks the nodes of the others for new ones.
  [[nodiscard]] bool poll_site(Time asked_at);

  // The same, for the members of one customer's terms.
  [[nodiscard]] bool poll_members(const Customer& customer, Time asked_at);

  // When to poll again for the sake of requests that were over the budget.
  [[nodiscard]] Time retry_at() const;

 private:
  [[nodiscard]] bool poll_node(Node& node, Time asked_at, Time now);

  Cell& cell_;
  TokenBucket requests_;
};

}  // namespace perch::controller
