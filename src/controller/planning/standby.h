#pragma once

// Chooses the standby gate of a term. A standby holds only config, so it needs no move: the leader chooses
// one whenever it makes a term, and makes a term for nothing else if the present standby will not do.

#include "controller/site/customer.h"

namespace perch::controller {

// For a term with these members. The standby of the customer's latest term stays while it will do.
std::optional<Process> choose_standby(const Customer& customer, const Members& members, const Fleet& fleet);

// The running term should be replaced by one with the same gate and hosts.
bool needs_new_standby(const Customer& customer, const Fleet& fleet);

// The gate takes no orders, and the customer needs some. Without the next term a gate leaves only for its
// standby.
bool needs_relief(const Customer& customer, const Fleet& fleet, Time now);

// Fails if the standby for `members` would have to be a node that is being drained.
Result<> check_drain_of_standby(const Customer& customer, const Members& members, const Fleet& fleet);

// Remembers a standby that does not reach the rest of the running term, so that it is not chosen again at
// once.
void note_cut_standby(Customer& customer, const Fleet& fleet, Time now);

}  // namespace perch::controller
