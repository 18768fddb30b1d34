#pragma once

// Chooses the standby gate of a term. A standby holds only config, so it needs no move: the leader chooses
// one whenever it makes a term, and makes a term for nothing else if the present standby will not do.

#include "controller/site/customer.h"

namespace perch::controller {

// For a term with these members. The standby of the customer's latest term stays while it will do.
std::optional<Process> choose_standby(const Customer& customer, const Members& members, const Fleet& fleet);

// Sets `next_standby`, if the customer has been asked to relieve its standby and a lighter one will do.
void review_standby(Customer& customer, const Fleet& fleet);

// No change of another node could be a reason to replace it.
bool has_ideal_standby(const Customer& customer, const Fleet& fleet);

// The running term should be replaced by one with the same gate and hosts.
bool needs_new_standby(const Customer& customer, const Fleet& fleet);

bool could_have_standby(const Customer& customer, const Members& members, const Fleet& fleet);

// An I/O node lacks only the customer's answer to its probes. That must not let it hold up any drain.
bool turns_a_standby_down(const Customer& customer, const Members& members, const Fleet& fleet);

// Fails if the standby for `members` would have to be a node that is being drained.
Result<> check_drain_of_standby(const Customer& customer, const Members& members, const Fleet& fleet);

// The longest silence between the standby and any of the others. Within `kStrandedAfter`, a member has begun
// to move if that would help.
Duration cut_off_for(const Process& standby, const Members& members, const Fleet& fleet);
inline constexpr Duration kStrandedAfter = 4500ms;

// That of the running term, unless it is being drained or no one move would make it of use. Then the best
// other, or null.
const Process* lasting_standby(const Customer& customer, const Fleet& fleet);

}  // namespace perch::controller
