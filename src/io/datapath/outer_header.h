#pragma once

// What the outer IP and UDP headers of a VXLAN datagram take from its frame.

#include "base/datagram.h"
#include "wire/ecn.h"
#include "wire/ip_frame.h"

namespace perch::io {

uint8_t outer_class_of_labelled(Bytes labelled);

// The start of the frame will do. ARP has no class of its own, and every session depends on it.
inline uint8_t outer_traffic_class(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  constexpr size_t kIpv4TtlAt = 8;
  constexpr size_t kIpv6HopLimitAt = 7;
  if (!ethernet || ethernet->payload.size() <= kIpv4TtlAt) return 0;
  if (ethernet->type == wire::EtherType::mpls) return outer_class_of_labelled(ethernet->payload);
  const bool is_ipv4 = ethernet->type == wire::EtherType::ipv4;
  if (!is_ipv4 && ethernet->type != wire::EtherType::ipv6)
    return ethernet->type == wire::EtherType::arp ? wire::kNetworkControl : 0;
  // Only the sandbox's own packets can have the highest TTL (RFC 5082).
  const bool is_local = ethernet->payload[is_ipv4 ? kIpv4TtlAt : kIpv6HopLimitAt] == UINT8_MAX;
  const uint8_t inner = wire::traffic_class_of(ethernet->payload);
  return is_local ? inner : wire::transit_class(inner);
}

// For Datagram::flow_port (RFC 7348, 5). A fragment does not show its flow, so it has none, and no packet of
// that flow changes places with it.
std::optional<uint64_t> outer_flow_hash(Vni vni, Bytes frame);

}  // namespace perch::io
