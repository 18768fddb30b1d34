#pragma once

#include "forwarding/interfaces.h"
#include "wire/router_discovery.h"

namespace perch::forwarding {

// Tells the hosts on each circuit that `after` lacks that we are their router no longer (RFC 4861, 6.2.5).
// The caller repeats it, as the links know such a circuit no more.
void send_final_advertisements(const Interfaces& before, const Interfaces& after, wire::FrameSink& out);

}  // namespace perch::forwarding
