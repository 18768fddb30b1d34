#pragma once

// Chains of policies. Nodes are given each written out as one policy, which has the chain for its name.

#include "config/site.h"

namespace perch::config {

// Of a chain, a single policy, or none.
std::vector<std::string_view> policies_in(std::string_view chain);

// The terms of those of them that exist.
std::vector<const Term*> terms_of(std::string_view chain, const std::vector<Policy>& own,
                                  const std::vector<Policy>& shared);

// Adds a policy for each chain that it names. It must have its copies of the
// site's policies.
void write_out_chains(Customer& customer);

}  // namespace perch::config
