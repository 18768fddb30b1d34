#pragma once

#include "routing/policy.h"
#include "routing/route.h"

namespace perch::routing {

// A release that overlooks these keeps such routes for as long as it always has.
struct ExpiredNextHops {
  std::vector<Ipv4Address> addresses;

  bool operator==(const ExpiredNextHops&) const = default;

  template <class Archive>
  void fields(Archive& archive) {
    archive.advisory(addresses);
  }
};

// How our own routes are told when a router sends them back. A release that overlooks it looks only at the AS
// path.
struct LoopMark {
  std::optional<ExtendedCommunity>
      community;          // on those that we send under a `local_as` or with `allowas_in`
  bool discards = false;  // loops are not kept, so that they count toward no `max_prefix`

  bool operator==(const LoopMark&) const = default;

  template <class Archive>
  void fields(Archive& archive) {
    archive.advisory(community, discards);
  }
};

// The Internet's routes name no tenant, and another site's `internet_targets` may be a VPN's in this one. So
// only `internet` lets them in. A release that overlooks this goes by the target alone.
struct PublicRouteRule {
  bool only_from_internet = false;

  bool operator==(const PublicRouteRule&) const = default;

  template <class Archive>
  void fields(Archive& archive) {
    archive.advisory(only_from_internet);
  }
};

// Routes by this next hop are imported only by these targets.
struct AsbrImports {
  Ipv4Address address;
  std::vector<ExtendedCommunity> targets;

  bool operator==(const AsbrImports&) const = default;
};

// How a peer's routes are taken in. Routes that fail are kept, as filtered, so that a change of rules needs
// nothing from the peer. The exceptions are a route of another VPN or tenant, which is discarded (RFC
// 4364, 4.3.2), and a loop from a peer whose prefixes are limited.
struct ImportRules {
  Policy policy;
  std::vector<Asn> own_asns;  // a path that has one of these more than `allowas_in` times is a loop
  uint8_t allowas_in = 0;
  bool graceful_shutdown = false;  // treat every route as if it carried GRACEFUL_SHUTDOWN: local preference 0
  bool blackhole = false;          // discard packets to routes that carry BLACKHOLE, and add NO_EXPORT
  bool bfd_down = false;  // BFD failed during the peer's graceful restart, so its routes are a last resort
  std::optional<ExtendedCommunity> site_of_origin;        // added to every route
  std::optional<std::vector<ExtendedCommunity>> targets;  // a VPN route must carry one of them
  Shared<Tenancy> tenancy;                    // and be of a tenant that this admits by that target
  std::vector<Ipv4Address> silent_next_hops;  // in order; routes by these PEs are a last resort
  std::vector<Ipv4Address> lost_next_hops;    // in order; routes by these are filtered
  // In order. If there are any, the Internet's routes by other PEs are filtered, but for their defaults.
  std::vector<Ipv4Address> preferred_gateways;
  std::optional<Prefix> reachable_pes;  // with no gateway, routes by PEs outside it are filtered
  std::optional<Asn> first_as;          // that every AS path must begin with (RFC 4271, 6.3)
  config::OriginValidation origin_validation{};
  std::vector<Prefix> validated_prefixes;   // if there are any, routes outside them are not validated
  std::optional<Asn> public_origin;         // what the Internet sees in place of a path of private AS numbers
  std::vector<Ipv4Address> shed_next_hops;  // in order; routes by these PEs are discarded too
  ExpiredNextHops expired_next_hops;        // in order; stale routes by these are flushed
  LoopMark loop_mark;
  PublicRouteRule public_routes;
  std::vector<AsbrImports> asbrs;     // all of the site's
  std::vector<Prefix> sandbox_pools;  // only if the policy matches tenants; see claimed_tenant.h

  [[nodiscard]] bool validates_origins() const { return origin_validation != config::OriginValidation::off; }
  [[nodiscard]] bool is_loop(const Attributes& attributes) const;
  // Whether a route that carries these is of the customer's VPN.
  [[nodiscard]] bool imports(std::span<const ExtendedCommunity> carried, const TenantMark& mark) const;
  [[nodiscard]] bool discards(const Via& via, const Attributes& attributes) const;
  bool operator==(const ImportRules&) const = default;
};

}  // namespace perch::routing
