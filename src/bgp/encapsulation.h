#pragma once

// How a VPN route names the tunnels by which its next hop can be reached (RFC 9012). Perch speaks only MPLS
// in UDP.

#include "base/address.h"
#include "base/ids.h"
#include "config/identifiers.h"

namespace perch::bgp {

inline constexpr uint16_t kMplsInUdpTunnelType = 13;

// RFC 9012, 4.1.
inline constexpr config::ExtendedType kEncapsulationType{0x030c};
inline constexpr config::ExtendedCommunity kMplsInUdpCommunity{uint64_t{raw(kEncapsulationType)} << 48 |
                                                               kMplsInUdpTunnelType};

constexpr bool is_encapsulation(config::ExtendedCommunity community) {
  return config::type_of(community) == kEncapsulationType;
}

// The tunnels that a route names. Of several communities and TLVs, the greatest counts.
enum class NamedTunnels : uint8_t { none, only_unsupported, mpls_in_udp };

NamedTunnels tunnels_in_communities(std::span<const config::ExtendedCommunity> communities);

// For the value of a Tunnel Encapsulation attribute. A malformed one names no tunnel that we could use.
NamedTunnels tunnels_in_attribute(Bytes value, const IpAddress& next_hop);

}  // namespace perch::bgp
