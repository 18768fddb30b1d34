#pragma once

// Answers ARP and neighbour discovery in a sandbox's name, from the gate's own config. It learns nothing.

#include "io/datapath/egress.h"
#include "io/datapath/forwarding_state.h"

namespace perch::io {

// Does nothing unless the frame asks for one of the sandbox's addresses on that circuit.
void answer_neighbour_request(Time now, Egress& egress, ForwardingState& customer, const Circuit& circuit,
                              const wire::Frame& frame);

}  // namespace perch::io
