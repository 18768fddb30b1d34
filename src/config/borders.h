#pragma once

// A site's borders: route reflectors that Perch runs itself, as sandboxes, in pairs. Every customer's sandbox
// is a client of both of one pair, and only they have sessions to the backbone. See docs/backbone.md.

#include "config/customer.h"

namespace perch::config {

enum class BorderId : uint8_t { a, b };  // within its pair
inline constexpr std::array kBorderIds{BorderId::a, BorderId::b};

inline constexpr PairNumber kMostPairs = 16;

enum class PeerRole : uint8_t {
  reflector,  // the operator's, or any other PE: VPNv4 and VPNv6
  site,       // a border of another site
  internet,   // a router that has the Internet's table as plain IPv4 and IPv6 unicast
  asbr,       // the edge of an MPLS core in another AS: inter-AS option B (RFC 4364, 10b); see asbrs.h
};

// Whose routes a reflector is sent.
enum class Vpns : uint8_t { external, all };

// A session from the borders to a router outside the site. It is iBGP, but to an ASBR.
struct BorderPeer {
  Ipv4Address address;  // on the core subnet, or beyond its gateways
  PeerRole role = PeerRole::reflector;
  std::optional<BorderId> border;  // the one of each pair that has this session; with none, each has one
  // `all` joins sites through a reflector, with no session between their borders. Off, as one full site has
  // as many routes as BIRD can reflect. Turn it on for small sites. See journal/borders-in-a-site.md.
  Vpns vpns = Vpns::external;
  // These three are off as for a Neighbour, which says why.
  std::string md5_password;
  std::optional<Bfd> bfd;  // multihop (RFC 5883) if the peer is beyond the core subnet
  bool shutdown = false;

  // The rest is an ASBR's. Only routes with one of its `targets` go to it or come from it.
  Asn asn = 0;
  std::vector<TargetRange> targets;
  // These two are off as for a Neighbour.
  std::optional<MaxPrefix> max_prefix;
  bool graceful_shutdown = false;

  [[nodiscard]] Format since(const void* field) const { return field >= &asn ? kAsbrFormat : Format{}; }
  [[nodiscard]] bool is_peer_of(BorderId id) const { return border.value_or(id) == id; }
  bool operator==(const BorderPeer&) const = default;
};

// The route targets of the VPN that is the Internet.
struct InternetTargets {
  ExtendedCommunity table{};      // of the full table
  ExtendedCommunity defaults{};   // of the default routes
  ExtendedCommunity customers{};  // of customers' public prefixes; only Internet gateways import it

  bool operator==(const InternetTargets&) const = default;
};

struct Borders {
  std::vector<Ipv4Address> addresses;  // by pair and BorderId; the controller adds those that are left out
  std::vector<BorderPeer> peers;
  std::optional<InternetTargets> internet_targets;
  uint32_t memory_mb = 1024;  // of each
  // Signs the sessions between sandboxes and borders (RFC 2385), which cross the core circuit. The controller
  // draws it at random if it is left out.
  std::string client_password;
  // Divides the site's routes among so many threads. One if it is left out, as each pair costs every peer two
  // more sessions. Raise it when `perch status` says so. See journal/pairs-of-borders.md.
  std::optional<PairNumber> pairs;

  [[nodiscard]] PairNumber pair_count() const { return pairs.value_or(1); }
  [[nodiscard]] size_t count() const { return kBorderIds.size() * pair_count(); }
  // By BorderId. Empty if there is no such pair, or its addresses have yet to be filled in.
  [[nodiscard]] std::span<const Ipv4Address> addresses_of(PairNumber pair) const;
  // Of the sandbox at that place in `addresses`.
  [[nodiscard]] static std::string name_at(size_t index);
  // `peers`, and the borders of the other pairs, which it joins as it does another site's.
  [[nodiscard]] std::vector<BorderPeer> peers_of(PairNumber pair) const;

  [[nodiscard]] Format since(const void* field) const { return field == &pairs ? kPairsFormat : Format{}; }
  bool operator==(const Borders&) const = default;
};

// The name of a border's sandbox: border:a and border:b, then border:2a and so on. No customer's has a colon.
std::string name_of(BorderId id, PairNumber pair = 1);
constexpr bool is_border_name(std::string_view name) { return name.starts_with("border:"); }

}  // namespace perch::config
