#pragma once

// Shares site.recovery_updates_per_s among the hosts.
//
// A fifth is spread over all hosts, so that one can recover while no controller is there to give it more. The
// rest goes to those whose recovering sandboxes have routes waiting. A share is lowered at once, but counts
// at its old size until the host has had time to hear; others are raised only into what is free. So the sum
// stays within the budget.

#include "controller/site/cell.h"

namespace perch::controller {

class RecoveryBudget {
 public:
  void tick(const Cell& cell);

  [[nodiscard]] uint32_t share_of(const std::string& host) const;
  [[nodiscard]] uint32_t even_share() const { return even_share_; }

 private:
  struct Share {
    uint32_t granted = 0;
    uint32_t may_use = 0;  // at least `granted`
    Time lowered_at{};
  };

  std::map<std::string, Share> shares_;
  uint32_t even_share_ = 0;
};

}  // namespace perch::controller
