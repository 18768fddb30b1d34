#pragma once

// Nodes are drained in turn, and switched off as soon as they are called safe. No customer may notice, and
// each drain must end: as done, or as blocked for a true reason.

#include "simulation.h"

namespace perch::sim {

// Customers are close to their limits on packets and memory.
Outcome drain_within_limits(uint64_t seed);

// BFD runs as fast as the config allows, with other timers at each end.
Outcome drain_with_fast_bfd(uint64_t seed);

Outcome drain_behind_slow_switches(uint64_t seed);

// Links that no customer's frames cross are cut for good, mostly in the middle of a move.
Outcome drain_across_cuts(uint64_t seed);

Outcome drain_with_all_hardships(uint64_t seed);

}  // namespace perch::sim
