#pragma once

// Takes one customer one step on: notes what has started, repairs what cannot run, and otherwise attends to
// its moves. It may be called at any time and any number of times.

#include "controller/site/cell.h"

namespace perch::controller {

// New customers are started a few at a time. All at once, they would keep the leader and the nodes from
// hearing each other, and terms that were merely slow would be repaired.
bool may_start_another(const Cell& cell);
void call_next_in_line(Cell& cell);

void plan(Cell& cell, Customer& customer);

}  // namespace perch::controller
