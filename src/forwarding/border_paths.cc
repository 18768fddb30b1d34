#include "forwarding/border_paths.h"

#include "forwarding/exit.h"

namespace perch::forwarding {

std::vector<config::BorderPeer> border_peers(const config::Router& router) {
  std::vector<config::BorderPeer> peers;
  const std::optional<config::BorderId> border = router.border();
  if (!border || !router.site.borders) return peers;
  std::ranges::copy_if(router.site.borders->peers, std::back_inserter(peers),
                       [&](const config::BorderPeer& peer) { return peer.is_peer_of(*border); });
  return peers;
}

// Both ends of a session start with the same gateway, and a router's two sessions with different ones. Each
// end goes on to the next whenever its TCP asks for a detour.
IpAddress next_hop_of_border_session(const Interfaces& interfaces, const Neighbours& neighbours,
                                     const IpAddress& remote, Detour detour) {
  const Neighbour* known = neighbours.find(interfaces.core(), remote);
  if (known != nullptr && known->configured) return remote;
  const config::Router& router = interfaces.config().outline();
  const std::optional<config::BorderId> own = router.border();
  const Ipv4Address other_end = own ? remote.v4() : interfaces.core_address();
  const bool is_second = (own ? own : router.site.border_at(remote.v4())) == config::BorderId::b;
  const uint32_t flow = static_cast<uint32_t>(mix(other_end.value)) ^ (is_second ? 1U << 31 : 0);
  return IpAddress::from(choose_gateway(interfaces, neighbours, flow, detour));
}

}  // namespace perch::forwarding
