#pragma once

// Folds the nodes' reports into the leader's picture.

#include "controller/site/cell.h"

namespace perch::controller {

void take_report(Cell& cell, Node& node, const proto::Report& report);

// Takes the nodes' latest word on the customer again. Nodes do not repeat themselves, and one's report may
// have meant nothing before another's had come.
void reread_reports(Cell& cell, Customer& customer);

// Adds what the host has copied to the totals. A learner's copy is counted only when it joins a term or is
// dropped, so that a new leader can tell what its predecessor has counted.
void count_bytes(Cell& cell, Link& link);

}  // namespace perch::controller
