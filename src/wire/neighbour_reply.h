#pragma once

#include "wire/arp.h"
#include "wire/nd.h"

namespace perch::wire {

// The neighbour that sent this ARP reply or neighbour advertisement. Nothing for any other frame.
inline std::optional<IpAddress> sender_of_reply(const EthernetFrame& frame) {
  if (frame.type == EtherType::arp) {
    const auto arp = parse_arp(frame.payload);
    if (!arp || arp->operation != ArpOperation::reply) return std::nullopt;
    return IpAddress::from(arp->sender);
  }
  const auto packet = parse_ip(frame);
  const auto message = packet ? parse_nd(*packet) : std::nullopt;
  if (!message || message->type != NdType::advertisement) return std::nullopt;
  return message->target;
}

// The neighbour that this ARP request or neighbour solicitation asks for. A gratuitous ARP asks for none.
inline std::optional<IpAddress> target_of_request(const EthernetFrame& frame) {
  if (frame.type == EtherType::arp) {
    const auto arp = parse_arp(frame.payload);
    if (!arp || arp->operation != ArpOperation::request || arp->sender == arp->target) return std::nullopt;
    return IpAddress::from(arp->target);
  }
  const auto packet = frame.type == EtherType::ipv6 ? parse_ip(frame) : std::nullopt;
  const auto message = packet ? parse_nd(*packet) : std::nullopt;
  if (!message || message->type != NdType::solicitation) return std::nullopt;
  return message->target;
}

}  // namespace perch::wire
