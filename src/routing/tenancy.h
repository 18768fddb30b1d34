#pragma once

// Whose VPN routes a sandbox imports. Route targets alone cannot say: two sites can be given the same one by
// mistake, and a restore can return one that has passed to another customer. So each sandbox's routes name
// its tenant, and the importer judges. bgp/tenant_mark.h has the encoding; journal/tenant-marks.md, the
// reasons.

#include <span>

#include "config/customer.h"

namespace perch::routing {

// What a VPN route says of the sandbox that it comes from.
struct TenantMark {
  // How that sandbox shares one of the route's targets with other tenants.
  struct Sharing {
    uint64_t digest = 0;         // of the target, and of a partner's name or pattern unless that is "*"
    bool with_partners = false;  // vpn.shared_targets
    bool as_extranet = false;    // vpn.extranet_targets

    bool operator==(const Sharing&) const = default;
  };
  static constexpr int kDigestBits = 40;
  // In place of a name, on a route that any tenant may import. Release 0.2.0 discards it as a stranger's.
  static constexpr const char* kAnyTenant = "*";

  std::string tenant;  // empty from another vendor's PE, or a sandbox of format 4
  std::vector<Sharing> sharings;

  bool operator==(const TenantMark&) const = default;
};

// A customer's tenant, and those that it shares targets with.
struct Tenancy {
  std::string tenant;
  std::vector<config::SharedTarget> shared_targets;
  std::vector<config::ExtendedCommunity> extranet_targets;  // in order

  static Tenancy of(const config::Customer& customer);

  // What a route of ours says, if it has these communities.
  [[nodiscard]] std::vector<TenantMark::Sharing> sharings_of(
      std::span<const config::ExtendedCommunity> communities, const config::BackboneFilter& filter) const;

  // Whether a route with `mark` may be imported by `target`, which it carries.
  [[nodiscard]] bool admits(const TenantMark& mark, config::ExtendedCommunity target) const;

  bool operator==(const Tenancy&) const = default;
};

}  // namespace perch::routing
