#pragma once

// With no host, the gate itself takes a dead router out of the last routes. A timeout is not proof: a router
// may drop BFD with a BGP session that no host is left to keep, and go on forwarding. So the gate asks it by
// ARP or neighbour discovery from then on.

#include "io/customer.h"
#include "io/datapath/egress.h"

namespace perch::io {

// Call it about twice a second while any session has ended. The gate must have its lease.
void mind_dead_next_hops(Time now, Egress& egress, Customer& customer);

// For each control frame while `has_doubts`.
void note_sign_of_life(Customer& customer, const wire::Frame& frame);

}  // namespace perch::io
