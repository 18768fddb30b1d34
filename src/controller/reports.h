#pragma once

// Folds the nodes' reports into the leader's picture.

#include "controller/cell.h"

namespace perch::controller {

void take_report(Cell& cell, Node& node, const proto::Report& report);

}  // namespace perch::controller
