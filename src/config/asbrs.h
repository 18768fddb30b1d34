#pragma once

// What may cross between a customer and an ASBR, in routes and in packets. It follows from the config alone,
// so borders, sandboxes and gates agree. The rules are in src/border/rules.md.

#include "config/site.h"

namespace perch::config {

inline constexpr size_t kMostAsbrs = 8;

// Null if no ASBR has that address.
[[nodiscard]] const BorderPeer* asbr_at(const Site& site, Ipv4Address address);

// These three are in the order of the config. The first has even those that are shut down.
[[nodiscard]] std::vector<Ipv4Address> asbrs_of(const Site& site);
// Those that are sent the customer's routes.
[[nodiscard]] std::vector<Ipv4Address> asbrs_that_may_send(const Router& router);
// Those by which it may import routes, and so to which it may send.
[[nodiscard]] std::vector<Ipv4Address> asbrs_that_may_receive(const Router& router);

[[nodiscard]] bool covers(std::span<const TargetRange> ranges, ExtendedCommunity target);
// Those by which the customer imports that ASBR's routes.
[[nodiscard]] std::vector<ExtendedCommunity> targets_imported_from(const BorderPeer& asbr,
                                                                   const Customer& customer);

// Leaves of `borders.peers` what a customer's sandbox and gate need: the ASBRs, without their sessions'
// settings.
void keep_only_asbrs(Borders& borders);

// A border passes on one route for each RD and prefix. So that a sandbox has the path of every ASBR, each
// one's routes have RDs of their own inside the site: the type, which needs two bits, also holds the end of
// its address.
inline constexpr uint32_t kAsbrAddressesInAnRd = 1 << 13;

constexpr bool has_known_type(RouteDistinguisher rd) { return raw(rd) >> 48 <= 2; }
constexpr bool is_from_asbr(RouteDistinguisher rd) { return raw(rd) >> 63 != 0; }
constexpr RouteDistinguisher as_announced(RouteDistinguisher rd) {
  return is_from_asbr(rd) ? RouteDistinguisher{raw(rd) & UINT64_MAX >> 14} : rd;
}
constexpr RouteDistinguisher rd_by_way_of(Ipv4Address asbr, RouteDistinguisher rd) {
  const uint64_t tag = kAsbrAddressesInAnRd + asbr.value % kAsbrAddressesInAnRd;
  return RouteDistinguisher{tag << 50 | raw(as_announced(rd))};
}

}  // namespace perch::config
