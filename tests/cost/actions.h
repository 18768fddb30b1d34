#pragma once

#include "stopwatch.h"

namespace perch::cost_fuzz {

// Plays what a hostile customer and its operator might do. Throws a Violation. With `verbose`, says each
// action.
void play(uint64_t seed, Stopwatch& watch, bool verbose);

}  // namespace perch::cost_fuzz
