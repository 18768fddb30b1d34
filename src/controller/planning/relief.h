#pragma once

// What is done about a member that serves, but reaches no controller and so takes no orders. It is left alone
// until its customer needs orders, and is then replaced by a handover that the other members carry through.

#include "base/result.h"
#include "controller/site/customer.h"

namespace perch::controller {

// Sets the customer's `relief_since`, `unreached` and `relieved`.
void plan_relief(Customer& customer, const Fleet& fleet, Time now);

// For a customer whose gate is relieved, and whose owner takes no orders either. Both must go at once.
Result<Members> members_around_shadow(const Customer& customer, const Fleet& fleet);

// The member for want of whose orders nothing can be moved, if there is one.
const Process* member_beyond_relief(const Customer& customer, const Fleet& fleet, Time now);

}  // namespace perch::controller
