#pragma once

// EVPN routes on the wire (RFC 7432, 7), for VXLAN with one VNI to an EVPN instance (RFC 8365).

#include "bgp/message.h"
#include "config/evpn.h"

namespace perch::evpn {

// One of this VTEP's routes. They sort in the order in which they are announced.
struct Route {
  enum class Kind : uint8_t {
    flood,   // type 3: send this VTEP the VNI's broadcasts
    mac,     // type 2
    mac_ip,  // type 2 with an address, by which a leaf answers ARP and neighbour discovery itself
  };

  Kind kind{};
  uint32_t vni = 0;
  MacAddress mac;
  IpAddress ip;

  auto operator<=>(const Route&) const = default;
};

// What the UPDATEs of one session have in common.
struct Origin {
  Ipv4Address vtep;
  config::Asn asn = 0;
  config::Asn peer_asn = 0;
  bool four_byte_as = true;
  std::span<const config::EvpnTarget> targets;
};

// So many fit an UPDATE beside the most route targets that a config can have.
inline constexpr size_t kMaxRoutesInUpdate = 32;

// Whether the two can be announced in one UPDATE, if their sequence numbers are equal.
constexpr bool share_attributes(const Route& a, const Route& b) {
  return a.kind == b.kind && a.vni == b.vni && a.ip.family == b.ip.family;
}

// `sequence` is that of MAC mobility (RFC 7432, 15), and zero for an address that never moves.
void encode_announcement(Buffer& out, const Origin& origin, std::span<const Route> routes, uint32_t sequence);
void encode_withdrawal(Buffer& out, Ipv4Address vtep, std::span<const Route> routes);

std::vector<config::ExtendedCommunity> route_targets_of(const Origin& origin, uint32_t vni);

// A type 2 route of another VTEP.
struct MacRoute {
  config::RouteDistinguisher rd{};
  MacAddress mac;
  std::optional<IpAddress> ip;
  uint32_t vni = 0;  // means nothing in a withdrawal

  bool operator==(const MacRoute&) const = default;
};

// The little that a VTEP of Perch's needs from an UPDATE.
struct Update {
  std::vector<MacRoute> announced;
  std::vector<MacRoute> withdrawn;
  Ipv4Address vtep;
  uint32_t sequence = 0;  // the highest possible for a static address, which no move can take away
};

// Routes whose attributes are unusable count as withdrawn (RFC 7606). Other route types are skipped.
bgp::Decoded<Update> decode_update(Bytes body);

}  // namespace perch::evpn
