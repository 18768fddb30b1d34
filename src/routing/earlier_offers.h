#pragma once

// Adj-RIB-Out is computed from the best paths, which a copy chooses anew. Release 0.2.0 let a floating static
// route win in some cases where it now loses, so the peers of a table from there may hold a route that would
// otherwise never be withdrawn.

#include "routing/state.h"

namespace perch::routing {

// Logs those differences, once. It must come before the table's first change.
void correct_earlier_offers(TableState& table);

}  // namespace perch::routing
