#pragma once

// The figures that the report gives for the whole run, and again for each of its parts.

#include <functional>

#include "lab/report/report.h"
#include "lab/report/story.h"

namespace perch::lab {

// Some of the customers for the whole run; or all of them, or a site's, for one step.
struct Scope {
  std::function<bool(const CustomerPlan&)> has = [](const CustomerPlan&) { return true; };
  std::optional<uint32_t> step;
  bool splits_groups = false;    // so that pooled histograms cannot be divided; see abridge.h
  std::optional<uint32_t> site;  // if it is just that

  static Scope of_site(uint32_t site, std::optional<uint32_t> step) {
    return {.has = [=](const CustomerPlan& customer) { return customer.name.site == site; },
            .step = step,
            .site = site};
  }
  [[nodiscard]] bool has_node(NodeName node) const { return site.value_or(node.site) == node.site; }
};

// Those of figure_keys(), and the usage by role.
Report figures_of(const Scope& scope, const Plan& plan, const Evidence& evidence,
                  const std::vector<Story>& stories);

}  // namespace perch::lab
