#pragma once

// Evens out the pairs of borders by moving tenants, a step at a time.

#include "controller/catalog/catalog.h"
#include "controller/site/border_pairs.h"

namespace perch::controller {

// The next step toward having all customers evenly on the first `pairs`. It changes nothing once they are.
// Two pairs hold a moving customer's routes, and each other's copies. So a step is as small as fits their
// memory, and this fails while one is under way.
Result<Edit> next_step_of_spreading(const Cell& cell, PairNumber pairs);

}  // namespace perch::controller
