#pragma once

// Spares a reader of the whole site from judging each customer afresh. One that came to rest protected has
// had no new report since, so only its nodes can have ended that, and they are far fewer.

#include "controller/site/cell.h"

namespace perch::controller {

class QuietSite {
 public:
  QuietSite() = default;  // vouches for nobody
  explicit QuietSite(const Cell& cell) {
    const Time now = cell.now();
    is_quiet_ = std::ranges::all_of(cell.fleet.nodes(), [&](const auto& entry) {
      const Node& node = entry.second;
      const NodePaths& paths = node.paths;
      return node.customers.empty() ||
             (cell.fleet.has_fresh_report(node.process(), now) && node.silences.empty() &&
              node.unmet.empty() && paths.unproven.empty() && paths.poor.empty() && paths.narrow.empty());
    });
  }

  // It is served and protected, with its config in effect and its seats in three failure domains. False says
  // nothing.
  [[nodiscard]] bool vouches_for(const Customer& customer) const {
    return is_quiet_ && customer.rests_protected;
  }

 private:
  bool is_quiet_ = false;
};

}  // namespace perch::controller
