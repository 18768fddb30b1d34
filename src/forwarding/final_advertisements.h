#pragma once

#include "forwarding/interfaces.h"
#include "wire/router_discovery.h"

namespace perch::forwarding {

// Tells the hosts on each circuit that `after` lacks that we are their router no longer (RFC 4861, 6.2.5).
// It is sent once, since nothing can be sent on such a circuit later.
void send_final_advertisements(const Interfaces& before, const Interfaces& after, wire::FrameSink& out);

}  // namespace perch::forwarding
