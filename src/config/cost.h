#pragma once

// What a customer's config costs the hosts that run it. docs/isolation.md has the limits.

#include <optional>
#include <span>

#include "base/cost.h"
#include "config/problem.h"
#include "config/site.h"

namespace perch::config {

// What decides how long a policy takes for one route.
struct PolicySize {
  size_t patterns = 0;
  size_t matched_communities = 0;
  size_t edits = 0;  // the most communities and prepends that the terms can set on one route
};
PolicySize size_of(std::span<const Term> terms);

// Refuses a valid customer if a host would take too long to apply its config, or to run one route through one
// of its policies. A host does each of those in one step, while its other customers wait.
// `shared` is the apply_cost() of the site's objects that it uses.
[[nodiscard]] std::optional<Problem> check_cost(const Customer& customer, Cost shared = 0);
[[nodiscard]] std::optional<Problem> check_cost(const Shared& shared);
[[nodiscard]] std::optional<Problem> check_cost_of_chain(std::span<const Term* const> terms);

[[nodiscard]] Cost apply_cost(const PrefixList& list);
[[nodiscard]] Cost apply_cost(const Policy& policy);
[[nodiscard]] Cost apply_cost(const Acl& acl);
// Of finding each neighbour's policies among so many.
[[nodiscard]] Cost search_cost(const Customer& customer, size_t policies);

// What they hold on the heap.
size_t allocated_bytes(const Set& set);
size_t allocated_bytes(const std::vector<Term>& terms);

}  // namespace perch::config
