#pragma once

// A planned term uses no link that has not been tested: its members must have met, and the link between its
// gate and its owner must have been graded. A target that fails is dropped by review_moves().

#include "controller/site/cell.h"

namespace perch::controller {

// Begins the tests for the customer's moves, so that they run beside the copies.
void try_links_of_moves(Cell& cell, const Customer& customer);

// Whether `next`, standby and all, must wait for a test.
bool awaits_trials(Cell& cell, const Customer& customer, const Members& next);

}  // namespace perch::controller
