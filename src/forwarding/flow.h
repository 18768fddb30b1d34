#pragma once

// What ACLs and ECMP read in a packet.

#include "base/random.h"
#include "config/circuit.h"
#include "wire/ip.h"

namespace perch::forwarding {

constexpr bool has_ports(wire::Protocol protocol) {
  return protocol == wire::Protocol::tcp || protocol == wire::Protocol::udp ||
         protocol == wire::Protocol::sctp;
}

// The same for all packets of a flow. Fragments go by their addresses alone, so that they stay together.
inline uint64_t flow_hash(const wire::IpPacket& packet, uint64_t salt) {
  const auto fold = [](const IpAddress& address) {
    return load_be<uint64_t>(&address.octets[0]) * 0x9e3779b97f4a7c15 + load_be<uint64_t>(&address.octets[8]);
  };
  const auto transport = wire::find_transport(packet);
  const bool ports = transport && !transport->fragment && has_ports(transport->protocol);
  const uint64_t hash = mix(mix(fold(packet.source) + salt) + fold(packet.destination));
  return mix(hash + (ports ? Reader(transport->bytes).u32() : 0));
}

// Null if none does, and the packet is denied.
const config::AclRule* deciding_rule(const config::Acl& acl, const wire::IpPacket& packet);

inline bool permits(const config::Acl& acl, const wire::IpPacket& packet) {
  const config::AclRule* rule = deciding_rule(acl, packet);
  return rule != nullptr && rule->action == config::AclAction::permit;
}

}  // namespace perch::forwarding
