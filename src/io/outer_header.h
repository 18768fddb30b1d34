#pragma once

// What the outer IP and UDP headers of a VXLAN datagram take from its frame.

#include "base/datagram.h"
#include "wire/ecn.h"
#include "wire/ip_frame.h"

namespace perch::io {

// The start of the frame will do. ARP has no class of its own, and every session depends on it.
inline uint8_t outer_traffic_class(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  if (!ethernet || ethernet->payload.size() < sizeof(uint16_t)) return 0;
  if (ethernet->type == wire::EtherType::ipv4 || ethernet->type == wire::EtherType::ipv6)
    return wire::traffic_class_of(ethernet->payload);
  return ethernet->type == wire::EtherType::arp ? wire::kNetworkControl : 0;
}

// For Datagram::flow_port (RFC 7348, 5). A fragment does not show its flow, so it gets zero, and no packet of
// that flow changes places with it.
uint8_t outer_flow_port(Vni vni, Bytes frame);

}  // namespace perch::io
