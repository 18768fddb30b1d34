#pragma once

#include "base/address.h"
#include "lab/fleet/workspace.h"

namespace perch::lab {

// Moves this process to a network of its own, where it may change the firewall without being root. It comes
// before any thread.
Result<> enter_own_network();

// Makes a network namespace that has `address`, and routes between it and ours.
//
// etcd cannot be told which address to connect from. On a shared loopback all members would seem to be
// 127.0.0.1, and a firewall could not part them.
Result<runtime::Descriptor> make_network_for(Ipv4Address address, const Workspace& workspace);

}  // namespace perch::lab
