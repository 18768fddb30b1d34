#pragma once

// Keeps each node's Usage, and its set of customers, equal to the sum of the customers' charges.

#include "controller/site/customer.h"

namespace perch::controller {

// Takes the customer off every node, so that placement sees the site without it.
void discharge(Customer& customer);

// Charges its memory to every host that holds a copy or is to get one, and its load to where it is heading.
void recharge(Customer& customer, Fleet& fleet);

}  // namespace perch::controller
