#pragma once

// What the API shows of the I/O nodes' part in an EVPN fabric.

#include "controller/api/views.h"

namespace perch::controller {

// Null unless it is an I/O node of a site with `evpn`, and is up.
Json vtep_view(const Cell& cell, const Node& node);

// Why the node is not wholly in the fabric, as the rest of a sentence that begins with its name. Empty if it
// is.
std::string evpn_fault_of(const Cell& cell, const Node& node);

// The names of the sandboxes whose MAC addresses each foreign VTEP has taken from their gates.
std::map<Ipv4Address, std::vector<std::string>> find_mac_conflicts(const Cell& cell);

// Puts the packet's way through the fabric before the steps of a sandbox's trace.
Reply adding_evpn_step(const Cell& cell, const Customer& customer, const std::string& circuit, Reply reply);

}  // namespace perch::controller
