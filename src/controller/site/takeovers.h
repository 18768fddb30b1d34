#pragma once

// Puts it on record that a shadow or a standby has taken over. Only the gate knows why, and how long that
// took.

#include "controller/site/cell.h"

namespace perch::controller {

void tell_of_promotion(Cell& cell, Customer& customer, const proto::GateReport& report);
// A gate reports its promotion to each new leader, which must not tell of it again.
void recall_promotion(Cell& cell, const Event& earlier);

// Of `Customer::untold_failover`, once the new gate has reported it, or cannot.
void tell_of_failover(Cell& cell, Customer& customer, bool may_wait = true);

}  // namespace perch::controller
