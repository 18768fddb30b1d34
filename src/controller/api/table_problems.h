#pragma once

#include "controller/api/views.h"
#include "controller/site/well_customers.h"

namespace perch::controller {

// Whether the customer's gate has said that it forwards by a table of its own.
bool is_forwarded_at_gate(const Customer& customer);

// The customers for whose forwarding tables each I/O node has no room, by its name.
std::map<std::string, std::vector<std::string>> find_refused_tables(const Cell& cell,
                                                                    const WellCustomers& well);

}  // namespace perch::controller
