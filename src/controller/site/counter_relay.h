#pragma once

// Passes a customer's counters from its former gates to its present one; see io/counting/counter_transfer.h.
//
// A former gate reports its counts until it is told to forget them, so an
// election only delays this.
//
// A gate that has crashed reports nothing. Its successor is given the last counts that this leader has read,
// and the last copy that it has been sent. Every client's reading passes through here, so none has seen
// higher ones.
//
// A reading that the gate's standby has not acknowledged is stored before it is shown, until the standby has
// caught up. So that copy and what is stored are together no lower than any reading, also for a later leader.

#include "controller/site/cell.h"

namespace perch::controller {

// Call after each report of one of the customer's I/O nodes.
void relay_counters(Cell& cell, const Customer& customer);

// Of the I/O node that counts for the customer's latest term, by its own report. May be null.
const Link* counting_gate(const Customer& customer);

// Call before a reading is shown to anybody. False if it must not be, as `node` is no longer the gate, or the
// customer is deleted. One that `is_unkept` must also wait for the ledger.
[[nodiscard]] bool note_read_counts(Cell& cell, Customer& customer, const std::string& node,
                                    const std::string& counts, bool is_unkept);

}  // namespace perch::controller
