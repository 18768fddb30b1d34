#pragma once

// Who may send into a VPN. A label is easily guessed, so a tunnel is trusted for its source address, and
// customers are kept from forging one. Both the fast path and the slow path go by this.

#include "config/internet.h"
#include "config/remote_pes.h"
#include "forwarding/interfaces.h"
#include "routing/table.h"
#include "wire/mpls.h"

namespace perch::forwarding {

// An ASBR is no end of a tunnel, whatever routes lead to it.
inline bool is_known_pe(Time now, Ipv4Address source, const Interfaces& interfaces,
                        const routing::Table& table) {
  return interfaces.is_configured_pe(source) ||
         (table.known_pes().contains(now, source) && !interfaces.is_asbr(source));
}

// The config vouches for it, and no route leads to it.
inline bool is_one_way_pe(Time now, Ipv4Address source, const Interfaces& interfaces,
                          const routing::Table& table) {
  return interfaces.is_configured_pe(source) && !table.known_pes().contains(now, source);
}

// Whether the address may be reached from the Internet, and may send to it (RFC 2827).
inline bool is_public(const IpAddress& address, const Interfaces& interfaces) {
  return config::is_public(interfaces.config().outline().customer, address);
}

// Whether a customer's packet would be a tunnel to a PE, with any source that the customer likes, if a router
// further on passed it to the backbone, as an Internet gateway does. Later fragments are useless without the
// first, which holds the ports.
inline bool is_for_tunnel_port(const wire::IpPacket& packet, const Interfaces& interfaces) {
  if (packet.protocol != wire::Protocol::udp || (packet.fragmentation & wire::kFragmentOffsetMask) != 0)
    return false;
  if (static_cast<uint16_t>(Reader(packet.payload).u32()) != wire::kMplsInUdpPort) [[likely]]
    return false;
  const config::Site& site = interfaces.config().outline().site;
  if (packet.family() == Family::ipv4 && config::may_have_pes_anywhere(site)) return true;
  const config::Core& core = site.core;
  const auto holds_it = [to = packet.destination](const Prefix& subnet) { return subnet.contains(to); };
  return holds_it(core.subnet) || std::ranges::any_of(core.remote_subnets, holds_it);
}

}  // namespace perch::forwarding
