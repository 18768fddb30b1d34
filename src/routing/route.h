#pragma once

// Where routes come from and where they lead.

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "config/identifiers.h"
#include "routing/shared.h"
#include "routing/tenancy.h"

namespace perch::routing {

// A BGP peer, for as long as it is configured. Handed out by the table, and the same in every copy.
enum class PeerId : uint16_t {};
inline constexpr PeerId kNoPeer{0xffff};

// For one prefix, a connected route beats all others. Static routes and BGP compete by distance.
enum class Protocol : uint8_t { connected, static_route, ebgp, ibgp };

struct NextHop {
  enum class Kind : uint8_t {
    discard,    // a static route with no `via`, or a blackhole
    connected,  // the destination itself is on `circuit`
    neighbour,  // `address` is a router on `circuit`
    backbone,   // `address` is another PE, as IPv4, that expects `label`
  };

  Kind kind = Kind::discard;
  IpAddress address;
  Vni circuit{};
  config::Label label{};
  bool is_internet = false;  // the PE is an Internet gateway, and takes packets only from public prefixes
  bool is_backup = false;  // another ASBR, last in a list, for when the one that all the rest lead to is lost

  bool operator==(const NextHop&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const NextHop& n) {
    return H::combine(std::move(h), n.kind, n.address, n.circuit, n.label, n.is_internet, n.is_backup);
  }
};

// Whether packets can be sent to a next hop on a circuit that has these addresses of ours (RFC 4271, 6.3).
inline bool is_on_circuit(std::span<const Prefix> addresses, const IpAddress& next_hop) {
  if (std::ranges::count(addresses, next_hop, &Prefix::address) != 0) return false;
  return std::ranges::any_of(addresses, [&](const Prefix& own) { return own.contains(next_hop); }) ||
         (next_hop.family == Family::ipv6 && next_hop.is_link_local());
}

// Why no packet can be sent by a route, whatever the policy says. The route is kept as filtered.
enum class Unusable : uint8_t {
  no,
  label_stack,
  reserved_label,
  unsupported_tunnel,
  invalid_next_hop,
  unresolved
};

// What the prefixes of one UPDATE have in common, beside their attributes.
struct Via {
  config::RouteDistinguisher rd{};  // zero outside a VPN; a peer has one path for each prefix and RD
  NextHop next_hop;
  Ipv4Address router_id;  // ORIGINATOR_ID if there is one (RFC 4456, 9), else the peer's BGP identifier
  uint16_t cluster_list_length = 0;
  bool is_sandbox = false;  // the next hop says that it is one
  Unusable unusable = Unusable::no;
  Shared<TenantMark> tenant_mark;
  // The next hop as a multihop peer gave it. The table keeps `next_hop` at the adjacency that leads there.
  std::optional<IpAddress> indirect;

  bool operator==(const Via&) const = default;
};

template <class T>
struct ByFamily {
  T ipv4{};
  T ipv6{};

  T& operator[](Family family) { return family == Family::ipv4 ? ipv4 : ipv6; }
  const T& operator[](Family family) const { return family == Family::ipv4 ? ipv4 : ipv6; }
  bool operator==(const ByFamily&) const = default;
};

// A place in the order of all paths: by prefix, then by peer and RD.
struct PathPosition {
  Prefix prefix;
  PeerId peer{};
  config::RouteDistinguisher rd{};

  auto operator<=>(const PathPosition&) const = default;
};

// A prefix has one path of each name at most.
struct PathName {
  PeerId peer;
  config::RouteDistinguisher rd;  // numbers the local routes

  auto operator<=>(const PathName&) const = default;
};

// An address on one of the customer's circuits.
struct Adjacency {
  Vni circuit{};
  IpAddress address;

  auto operator<=>(const Adjacency&) const = default;
};

// A next hop that has stopped answering ARP or neighbour discovery.
struct DeadNextHop {
  Adjacency adjacency;
  IpAddress router;  // the address by which the config names the same MAC, or else the next hop itself

  bool operator==(const DeadNextHop&) const = default;
};

// Another PE that ought to answer our probes, and does not.
struct SilentPe {
  Ipv4Address address;
  Time since{};           // its last answer, or else our first probe
  bool was_heard = true;  // otherwise it may have died long before that
};

// Another sandbox that answers, but has lately restarted its sessions after faults between these times.
struct RestartedPe {
  Ipv4Address address;
  Time first_fault{};
  Time last_fault{};
};

struct PeerCounts {
  uint32_t received = 0;  // stale ones included, flushed ones not
  uint32_t accepted = 0;
  uint32_t stale = 0;
  uint32_t advertised = 0;

  bool operator==(const PeerCounts&) const = default;
};

}  // namespace perch::routing
