#pragma once

// What `perch show routes` of a border is made from: its routes in the order of RD, family, length and
// address.

#include "border/rib.h"
#include "routing/report.h"

namespace perch::border {

struct RoutePosition {
  config::RouteDistinguisher rd{};
  Prefix prefix;
};

struct RouteListing {
  std::vector<routing::RouteReport> routes;
  std::optional<RoutePosition> next;
};

// One slice, of `most_routes` at most. With `peer`, only the paths that it has sent, or with `as_advertised`
// is sent. Claims lead nowhere, and are left out, as in a sandbox's listing.
RouteListing list_routes(const Rib& rib, RoutePosition from, size_t most_routes,
                         std::optional<IpAddress> peer, bool as_advertised,
                         absl::FunctionRef<bool(const Prefix&)> is_wanted);

// A public prefix that another site has given out, and the bgp::holder_mark() of its tenant.
struct Claim {
  Prefix prefix;
  Ipv4Address next_hop;
  config::ExtendedCommunity holder{};
};

struct ClaimListing {
  std::vector<Claim> claims;
  std::optional<RoutePosition> next;
};

// One slice, of those that overlap `space`.
ClaimListing list_claims(const Rib& rib, RoutePosition from, size_t most_claims, const Prefix& space);

class Border;

// Those that are not in the RIB; see unusable_routes.h. It skips the first `skipped`.
std::vector<routing::RouteReport> list_unusable_routes(const Border& border, size_t skipped,
                                                       size_t most_routes, std::optional<IpAddress> peer,
                                                       absl::FunctionRef<bool(const Prefix&)> is_wanted);

}  // namespace perch::border
