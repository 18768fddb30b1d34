#pragma once

// Takes one customer one step on: notes what has started, repairs what cannot run, and otherwise attends to
// its moves. It may be called at any time and any number of times.

#include "controller/cell.h"

namespace perch::controller {

void plan(Cell& cell, Customer& customer);

}  // namespace perch::controller
