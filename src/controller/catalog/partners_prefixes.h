#pragma once

// A shared service imports the routes of strangers to each other. Unless its import policy says which
// addresses are whose, any of them can draw the service's packets for another.

#include "config/problem.h"
#include "config/site.h"

namespace perch::controller {

// Fails if the customer could take one address from two partners that no term names together.
std::optional<config::Problem> check_partners_prefixes(const config::Customer& customer,
                                                       const config::Shared& shared);

}  // namespace perch::controller
