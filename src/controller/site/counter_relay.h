#pragma once

// Passes a customer's counters from its former gates to its present one; see io/handover/counter_transfer.h.
//
// The leader stores none of them. A former gate reports its counts until it is told to forget them, so an
// election only delays this.

#include "controller/site/cell.h"

namespace perch::controller {

// Call after each report of one of the customer's I/O nodes.
void relay_counters(Cell& cell, const Customer& customer);

// Of the I/O node that counts for the customer's latest term, by its own report. May be null.
const Link* counting_gate(const Customer& customer);

}  // namespace perch::controller
