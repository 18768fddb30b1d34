#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/format.h"
#include "base/ids.h"

namespace perch::config {

inline constexpr uint16_t kVxlanPort = 4789;  // RFC 7348
inline constexpr uint32_t kMaxVni = (1 << 24) - 1;
inline constexpr uint16_t kMaxVlan = 4094;
inline constexpr uint8_t kMaxDscp = 63;
inline constexpr uint8_t kEfDscp = 46;  // RFC 3246

enum class Framing : uint8_t { plain, bundled };
enum class Urpf : uint8_t { off, loose, strict };

// Written 179 or "1024-65535".
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 65535;

  bool operator==(const PortRange&) const = default;
};

enum class AclAction : uint8_t { permit, deny };

struct AclRule {
  AclAction action = AclAction::permit;
  std::optional<Prefix> source;
  std::optional<Prefix> destination;
  std::optional<uint8_t> protocol;  // written as a number, or tcp, udp, icmp or icmpv6
  std::optional<PortRange> source_port;
  std::optional<PortRange> destination_port;

  bool operator==(const AclRule&) const = default;
};

// The first rule that matches decides; a packet that matches none is denied.
struct Acl {
  std::string name;
  std::vector<AclRule> rules;
  std::string description;

  [[nodiscard]] Format since(const void* field) const {
    return field >= &description ? kTenantFormat : Format{};
  }
  bool operator==(const Acl&) const = default;
};

// RFC 4861, 6.2.1. Each IPv6 subnet of the circuit is advertised, and a /64 also for autoconfiguration.
struct RouterAdvertisements {
  uint16_t interval_s = 600;  // the longest; the router's lifetime is three of them
  bool default_router = true;
  bool managed = false;                // the M flag: hosts take their addresses from DHCPv6 alone
  bool other_config = false;           // the O flag
  std::vector<IpAddress> dns_servers;  // RFC 8106

  bool operator==(const RouterAdvertisements&) const = default;
};

// A circuit's class for voice. In each direction, its packets pass whatever else is offered, up to their
// share.
struct Priority {
  std::vector<uint8_t> dscp{kEfDscp};
  uint32_t rate_kbps = 0;  // the share, which is part of the circuit's rate; zero is none

  [[nodiscard]] uint64_t dscp_bits() const {
    uint64_t bits = 0;
    for (const uint8_t each : dscp) bits |= uint64_t{1} << (each & kMaxDscp);
    return bits;
  }
  bool operator==(const Priority&) const = default;
};

// An Ethernet segment that reaches the site as one VXLAN network, or as a VLAN in one.
struct Circuit {
  std::string name;
  CircuitKey vni{};                // written as `vni`, `vlan`, `inner_vlan` and `vlan_protocol`
  std::vector<Endpoint> switches;  // frames are taken from these addresses only, and sent to these ports
  // With `bundled`, an I/O node held 1.8 to 2.0 million packets a second, against 250,000 to 300,000 (at
  // 2886437). Off, as no switch that we know of speaks it. Turn it on only toward one that does, such as the
  // lab's. See journal/bundles.md.
  Framing framing = Framing::plain;
  std::vector<Prefix> addresses;  // ours, with the length of their subnet
  uint16_t mtu = 1500;
  std::string acl_in;  // by name; for forwarded packets
  std::string acl_out;
  // Drops packets with forged sources. Off, as it also drops honest ones from sources that have no route, or
  // with `strict` another way back. Turn it on if the customer announces all its sources. Not measured; no
  // journal entry.
  Urpf urpf = Urpf::off;
  // Polices what the circuit sends us. Off (zero), as only the operator knows the rate that was sold. Set it
  // to hold a customer to that. The gain was not measured; journal/bugs/raised-policer.md has what a change
  // does.
  uint32_t rate_kbps = 0;
  // Takes the circuit out of service, with its neighbours, and keeps its config and its VNI. Off, as a
  // circuit is there to carry traffic. Turn it on for as long as one must carry none. See
  // journal/operator-commands.md.
  bool shutdown = false;
  std::string description;
  std::vector<IpAddress> dhcp_relay;  // the servers, of either family, anywhere in the customer's network
  // Lets hosts find their IPv6 router and addresses. Off, as they would then send us traffic that another
  // router may be meant to carry. Turn it on for a circuit with hosts. See journal/hosts-on-circuits.md.
  std::optional<RouterAdvertisements> router_advertisements;
  // As `rate_kbps` for what we send the circuit, and a class that neither rate drops. Both are off for the
  // same reason. See journal/rates-and-priority.md.
  uint32_t rate_out_kbps = 0;
  std::optional<Priority> priority;

  [[nodiscard]] Format since(const void* field) const {
    return field >= &shutdown ? kTenantFormat : Format{};
  }
  bool operator==(const Circuit&) const = default;
};

}  // namespace perch::config
