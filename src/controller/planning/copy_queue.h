#pragma once

// Decides which queued moves may begin, and where their copies come from.
//
// Hosts pace the bytes; this bounds how many copies share that pace. Each host has two lanes each way: a wide
// one for small sandboxes, whose cost is round trips, and a narrow one for large tables, whose cost is
// bandwidth. So neither kind waits for the other. Unprotected customers go first, then the smallest.

#include "controller/site/cell.h"

namespace perch::controller {

void admit_moves(Cell& cell);

}  // namespace perch::controller
