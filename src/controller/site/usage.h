#pragma once

// Keeps each node's Usage, and its set of customers, equal to the sum of the customers' charges.

#include "controller/site/customer.h"

namespace perch::controller {

// Takes the customer off every node, so that placement sees the site without it.
void discharge(Customer& customer);

// Charges its memory to every host that holds a copy or is to get one, and its load to where it is heading.
void recharge(Customer& customer, Fleet& fleet);

// The addresses of the switches of its circuits, each once.
std::vector<uint32_t> switches_of(const config::Customer& config);

// Keeps the gates' `switches` right. It costs nothing unless the customer's gate or config has changed.
void charge_switches(Customer& customer, Fleet& fleet);

// Sets the customer's `traffic` and CPU time from the reports. A new owner or gate has measured nothing at
// first, so until is_traffic_measured() the figures only rise. Otherwise a drain would take a node that it
// has just filled for idle.
void measure_traffic(Customer& customer, Time now);
bool is_traffic_measured(const Customer& customer, Time now);

}  // namespace perch::controller
