#pragma once

#include "config/site.h"

namespace perch::config {

// The site has a way to a backbone, and does not say where the other PEs are. Any IPv4 address may then be
// one that ends tunnels.
inline bool may_have_pes_anywhere(const Site& site) {
  return !site.core.gateways.empty() && site.core.remote_subnets.empty();
}

// A next hop in one of these is a sandbox.
inline std::vector<Prefix> sandbox_pools(const Core& core) {
  std::vector<Prefix> pools = core.other_sandboxes;
  pools.push_back(core.sandbox_addresses);
  return pools;
}

inline bool matches_tenants(const Term& term) { return !term.match.tenants.empty(); }

// Whether it admits other tenants' PEs.
inline bool has_partners(const Vpn& vpn) {
  return !vpn.shared_targets.empty() || (vpn.extranet_targets && !vpn.extranet_targets->empty());
}

}  // namespace perch::config
