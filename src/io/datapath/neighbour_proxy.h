#pragma once

// Speaks ARP and neighbour discovery in the name of a sandbox that is absent, by the gate's own config.

#include "io/customer.h"
#include "io/datapath/egress.h"

namespace perch::io {

// Does nothing if the customer lacks the frame's circuit or its switch. The gate must have its lease.
void send_for_sandbox(Time now, Egress& egress, ForwardingState& customer, const wire::Frame& frame);

// Does nothing unless the frame asks for one of the sandbox's addresses on that circuit, or is another
// PE's question whether the sandbox forwards.
void answer_neighbour_request(Time now, Egress& egress, ForwardingState& customer, const Circuit& circuit,
                              const wire::Frame& frame);

// These two are only for a table that the gate may amend; see io/tables/orphaned_table.h.

// False if it is too soon.
bool ask_for_neighbour(Time now, Egress& egress, Customer& customer, const Circuit& circuit,
                       const IpAddress& address);

// Does nothing unless the frame gives the MAC of a neighbour that the table has, or that was asked for.
void learn_neighbour(Time now, Customer& customer, const wire::Frame& frame);

}  // namespace perch::io
