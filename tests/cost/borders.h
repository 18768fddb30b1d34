#pragma once

// Stories of a border among reflectors and clients.

#include "stopwatch.h"

namespace perch::cost_fuzz {

// A site and a backbone of sizes that the seed draws, and events in an order that it draws.
void play_border(uint64_t seed, Stopwatch& watch, bool verbose);

// Each event, with 300,000 RDs and 2,500 clients.
void play_largest_border(Stopwatch& watch, bool verbose);

}  // namespace perch::cost_fuzz
