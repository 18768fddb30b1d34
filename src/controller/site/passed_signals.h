#pragma once

// The leader carries the signals of fencing between members that do not hear each other; see
// node/fabric_detour.cc. It only vouches for the sender. The next gate still judges the evidence itself.

#include "controller/site/cell.h"

namespace perch::controller {

void pass_signals_on(Cell& cell, const Node& from, const proto::Report& report);

}  // namespace perch::controller
