#pragma once

// How the I/O nodes join an EVPN fabric (RFC 7432, RFC 8365), each as a VTEP. See docs/evpn.md.

#include <algorithm>

#include "config/circuit.h"
#include "config/identifiers.h"

namespace perch::config {

// A leaf, or a spine that reflects routes. The I/O nodes connect to it from their own addresses.
struct EvpnPeer {
  Ipv4Address address;
  Asn asn = 0;
  std::string rack;          // only that rack's I/O nodes have this session; with none, all have
  std::string md5_password;  // off as for a Neighbour, which says why

  bool operator==(const EvpnPeer&) const = default;
};

// How a route target is derived from an AS number and a VNI.
enum class TargetForm : uint8_t {
  vni,      // ASN:VNI
  rfc8365,  // RFC 8365, 5.1.2.1, which puts the tunnel's type above the VNI
};

// Adds one route target to the routes of a range of VNIs.
struct EvpnTarget {
  uint32_t first_vni = 1;
  uint32_t last_vni = kMaxVni;
  std::optional<ExtendedCommunity> target;  // with none, it is derived
  std::optional<Asn> asn;                   // with none, the peer's
  TargetForm form = TargetForm::vni;

  bool operator==(const EvpnTarget&) const = default;
};

struct Evpn {
  Asn asn = 0;  // of the I/O nodes
  std::vector<EvpnPeer> peers;
  std::vector<EvpnTarget> route_targets;  // a VNI that none of them covers has EvpnTarget{}
  std::vector<Prefix> learning_switches;  // the switches that are no part of the fabric, and learn from VXLAN
  uint16_t hold_s = 9;

  [[nodiscard]] bool has_leaf(Ipv4Address its_switch) const {
    return std::ranges::none_of(learning_switches, [&](const Prefix& prefix) {
      return prefix.contains(IpAddress::from(its_switch));
    });
  }
  bool operator==(const Evpn&) const = default;
};

}  // namespace perch::config
