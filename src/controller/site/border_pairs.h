#pragma once

// What the leader knows of the site's pairs of borders. See "Pairs" in src/border/rules.md.

#include "base/result.h"
#include "controller/site/cell.h"

namespace perch::controller {

using config::PairNumber;

// The work that a customer makes for its borders, in routes. `routes` is what its owner has, if it runs.
uint64_t weight_at_borders(const config::Customer& customer, uint64_t routes);
uint64_t weight_at_borders(const Customer& customer);

PairNumber pair_count(const config::Site* site);  // one, with no borders

// As many as keep each to the routes that a restart can take in with time to spare.
PairNumber pairs_needed(const Cell& cell);

// The pairs that the customer has been moved from, and has yet to leave.
std::set<PairNumber> former_pairs(const Customer& customer, const Cell& cell);

// Fails unless `to` reaches every peer outside the site that `from` does.
Result<> check_reach(const Cell& cell, PairNumber from, PairNumber to);

// Fails unless a customer can go from one to the other and lose no route.
Result<> check_way(const Cell& cell, PairNumber from, PairNumber to);

}  // namespace perch::controller
