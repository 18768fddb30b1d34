#pragma once

// A site's two borders: route reflectors that Perch runs itself, as sandboxes. Every customer's sandbox is a
// client of both, and only they have sessions to the backbone. See docs/backbone.md.

#include "config/customer.h"

namespace perch::config {

enum class BorderId : uint8_t { a, b };
inline constexpr std::array kBorderIds{BorderId::a, BorderId::b};

enum class PeerRole : uint8_t {
  reflector,  // the operator's, or any other PE: VPNv4 and VPNv6
  site,       // a border of another site
  internet,   // a router that has the Internet's table as plain IPv4 and IPv6 unicast
};

// Whose routes a reflector is sent.
enum class Vpns : uint8_t { external, all };

// An iBGP session from the borders to a router outside the site.
struct BorderPeer {
  Ipv4Address address;  // on the core subnet, or beyond its gateways
  PeerRole role = PeerRole::reflector;
  std::optional<BorderId> border;  // the one that has this session; with none, each has one
  // `all` joins sites through a reflector, with no session between their borders. Off, as one full site has
  // as many routes as BIRD can reflect. Turn it on for small sites. See journal/borders-in-a-site.md.
  Vpns vpns = Vpns::external;
  // These three are off as for a Neighbour, which says why.
  std::string md5_password;
  std::optional<Bfd> bfd;  // multihop (RFC 5883) if the peer is beyond the core subnet
  bool shutdown = false;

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
  std::vector<Ipv4Address> addresses;  // by BorderId; the controller fills them in if they are left out
  std::vector<BorderPeer> peers;
  std::optional<InternetTargets> internet_targets;
  uint32_t memory_mb = 1024;  // of each
  // Signs the sessions between sandboxes and borders (RFC 2385), which cross the core circuit. The controller
  // draws it at random if it is left out.
  std::string client_password;

  bool operator==(const Borders&) const = default;
};

// The name of a border's sandbox. No customer's name has a colon.
constexpr std::string_view name_of(BorderId id) { return id == BorderId::a ? "border:a" : "border:b"; }
constexpr bool is_border_name(std::string_view name) {
  return name == name_of(BorderId::a) || name == name_of(BorderId::b);
}

}  // namespace perch::config
