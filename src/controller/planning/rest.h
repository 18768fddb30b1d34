#pragma once

// A customer is at rest if the planner would find nothing to do for it, at any later time, unless a report on
// it or a node changed. See sweep.h.

#include "controller/site/cell.h"

namespace perch::controller {

// Ends each look of the planner. The customer must be discharged.
void note_rest(Cell& cell, Customer& customer);

}  // namespace perch::controller
