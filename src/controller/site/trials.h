#pragma once

// Nodes watch the members of their terms. Any other link is tested only when the leader asks: before a
// planned term would use it, and for as long as it is cut. So a cut is known until it is mended, whatever
// becomes of the terms. The nodes keep the knowledge, and a new leader has it from their first reports.

#include "controller/site/cell.h"

namespace perch::controller {

// Has `witness` test its link to `peer` for the next seconds, if both are up. Returns for how long it has.
Duration try_link(Cell& cell, const Process& witness, const Process& peer);

// Prolongs the trials of cut links, and ends those that are wanted no longer.
void review_trials(Cell& cell);

// Tells the nodes of changes, and has the customers planned that wait for what the nodes have found.
void run_trials(Cell& cell);

}  // namespace perch::controller
