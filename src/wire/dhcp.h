#pragma once

// What a relay agent reads and writes of DHCP (RFC 1542, 2131 and 3046) and DHCPv6 (RFC 8415, 9 and 19).

#include "base/address.h"

namespace perch::wire {

constexpr uint16_t dhcp_server_port(Family family) {
  return family == Family::ipv4 ? 67 : 547;
}  // and relays'
constexpr uint16_t dhcp_client_port(Family family) { return family == Family::ipv4 ? 68 : 546; }

inline constexpr IpAddress kLimitedBroadcast{Family::ipv4, {255, 255, 255, 255}};
inline constexpr IpAddress kAllDhcpAgents{Family::ipv6, {0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 2}};

// Whether the message claims to be a server's answer to a relay.
bool is_dhcp_reply(Family family, Bytes message);

struct DhcpRequestOrigin {
  IpAddress relay;   // ours on the client's circuit, by which the server chooses a pool
  IpAddress client;  // the source of its packet
  std::string_view circuit;
};

// The message for the servers. Nothing if the request is malformed, or has passed too many relays.
std::optional<Buffer> relay_dhcp_request(Bytes request, const DhcpRequestOrigin& origin);

// Our address that a reply names as the relay's. Nothing if the reply is too short.
std::optional<IpAddress> relay_address_in(Family family, Bytes reply);

struct RelayedDhcpReply {
  Buffer message;
  IpAddress to;
  uint16_t port = 0;
  std::optional<MacAddress> mac;  // in IPv4, as a client cannot answer ARP before it has its address
};

// Nothing if the reply is malformed.
std::optional<RelayedDhcpReply> relay_dhcp_reply(Family family, Bytes reply, std::string_view circuit);

}  // namespace perch::wire
