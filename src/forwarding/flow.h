#pragma once

// What filters and ECMP read in a packet.

#include "base/random.h"
#include "forwarding/interfaces.h"
#include "routing/route.h"
#include "wire/icmp.h"

namespace perch::forwarding {

// An address that no router forwards from or to (RFC 1812, 5.3.7; RFC 3927, 7; RFC 4291, 2.5).
inline bool is_martian(const IpAddress& address) {
  if (address.is_multicast() || address.is_link_local()) return true;
  if (address.family == Family::ipv4) {
    return address.octets[0] == 0 || address.octets[0] == 127 || address.v4().value == UINT32_MAX;
  }
  return load_be<uint64_t>(address.octets.data()) == 0;  // unspecified, loopback, and mapped IPv4
}

// `way_back` is the route to the packet's source.
bool passes_urpf(const Interface& in, std::span<const routing::NextHop> way_back);

inline bool is_whole_udp(const wire::IpPacket& packet) {
  return packet.protocol == wire::Protocol::udp &&
         (packet.fragmentation & (wire::kMoreFragments | wire::kFragmentOffsetMask)) == 0;
}

constexpr bool has_ports(wire::Protocol protocol) {
  return protocol == wire::Protocol::tcp || protocol == wire::Protocol::udp ||
         protocol == wire::Protocol::sctp;
}

inline uint64_t hash_of(const IpAddress& source, const IpAddress& destination, uint32_t ports,
                        uint64_t salt) {
  const auto fold = [](const IpAddress& address) {
    return load_be<uint64_t>(&address.octets[0]) * 0x9e3779b97f4a7c15 + load_be<uint64_t>(&address.octets[8]);
  };
  return mix(mix(mix(fold(source) + salt) + fold(destination)) + ports);
}

// For an ICMP error with that body: the hash of the packets that answer the quoted one. Over equal-cost paths
// those lead to the machine that sent it (RFC 7690). Nothing if too little is quoted.
std::optional<uint64_t> quoted_flow_hash(Family family, Bytes quoted, uint64_t salt);

// The same for a whole ICMP message. Nothing unless it is an error.
std::optional<uint64_t> icmp_error_hash(Family family, Bytes message, uint64_t salt);

// The same for all packets of a flow. Fragments go by their addresses alone, so that they stay together.
inline uint64_t flow_hash(const wire::IpPacket& packet, uint64_t salt) {
  const auto transport = wire::find_transport(packet);
  const bool is_whole = transport && !transport->fragment;
  if (is_whole && transport->protocol == wire::icmp_protocol(packet.family())) [[unlikely]] {
    if (const auto hash = icmp_error_hash(packet.family(), transport->bytes, salt)) return *hash;
  }
  const uint32_t ports = is_whole && has_ports(transport->protocol) ? Reader(transport->bytes).u32() : 0;
  return hash_of(packet.source, packet.destination, ports, salt);
}

// Null if none does, and the packet is denied.
const config::AclRule* deciding_rule(const config::Acl& acl, const wire::IpPacket& packet);

inline bool permits(const config::Acl& acl, const wire::IpPacket& packet) {
  const config::AclRule* rule = deciding_rule(acl, packet);
  return rule != nullptr && rule->action == config::AclAction::permit;
}

}  // namespace perch::forwarding
