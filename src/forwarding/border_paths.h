#pragma once

// The way of the sessions that end at a border.
//
// A sandbox and a border reach each other through a gateway, as the packets between two sandboxes do. So
// their session depends on no link inside the site, and is up exactly while the backbone can reach the
// sandbox. See journal/borders-in-a-site.md.

#include "forwarding/detour.h"
#include "forwarding/neighbours.h"

namespace perch::forwarding {

// The routers outside the site with which it has sessions. A customer's sandbox has none.
std::vector<config::BorderPeer> border_peers(const config::Router& router);

// Whether a border sends to the peer's own MAC. Another site's border may share the core subnet, but is a
// sandbox too.
inline bool is_adjacent(const config::BorderPeer& peer, const config::Core& core) {
  return peer.role != config::PeerRole::site && core.subnet.contains(IpAddress::from(peer.address));
}

// Whether a session between this sandbox and that address on the core has a border at one end.
inline bool ends_at_border(const config::Router& router, const IpAddress& remote) {
  return router.site.borders && (router.border() || router.site.border_at(remote.v4()));
}

// Who on the core circuit is handed the packets of such a session.
IpAddress next_hop_of_border_session(const Interfaces& interfaces, const Neighbours& neighbours,
                                     const IpAddress& remote, Detour detour = {});

}  // namespace perch::forwarding
