#pragma once

// What a site's shared objects mean for one customer.
//
// Nodes know nothing of sharing. A sandbox is sent its config with the templates filled in and a copy of each
// shared object that it uses, so all of that moves with it. journal/shared-config.md has the reasons.

#include <map>

#include "base/cost.h"
#include "config/problem.h"
#include "config/site.h"

namespace perch::config {

// Gives each neighbour that names a template the template's value for every key that is not its own. That
// replaces whatever an earlier call gave it.
void fill_templates(Customer& customer, const Shared& shared);
[[nodiscard]] bool uses_templates(const Customer& customer);

// The config as nodes are sent it, which has no descriptions. The customer's templates must be filled in.
[[nodiscard]] Router router_of(CustomerId id, Revision revision, const Site& site, Customer customer);

// Checks many customers against one `Shared`, which must outlive it.
class SharedChecker {
 public:
  explicit SharedChecker(const Shared& shared) : shared_(shared) {}

  // For a customer that is valid as written, and whose templates are filled in.
  [[nodiscard]] std::optional<Problem> check(const Customer& customer);

 private:
  const Shared& shared_;
  std::map<const void*, Cost> costs_;  // of the objects seen so far
};

}  // namespace perch::config
