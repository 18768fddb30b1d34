#pragma once

// Keeps the Internet's routes out of a VPN's addresses. Both share one table, in which the longest match
// wins, so an upstream's more specific route would otherwise draw the VPN's packets. Such a route is filtered
// for as long as a route of the customer or its VPN covers it. See
// journal/bugs/internet-route-inside-a-vpn.md.

#include "routing/state.h"

namespace perch::routing {

// Whether the entry forwards, and not to the Internet.
inline bool is_vpn_route(const Paths& paths, Entry entry) {
  return !entry.hops().empty() && !paths.hops(entry.hops()).front().is_internet;
}

// Whether it has a static route that works, and that a route from the Internet would beat by its distance.
bool has_floating_route(const Paths& paths, Entry entry);

// Whether the prefix overlaps private addresses (RFC 6890), is more specific than a VPN route, or has a
// floating route. Default routes count on neither side.
bool is_inside_vpn(TableState& table, const Prefix& prefix);

// The prefix has gained or lost its VPN route, or its floating one.
void request_recheck(TableState& table, const Prefix& prefix);

}  // namespace perch::routing
