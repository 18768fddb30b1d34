#pragma once

#include "config/site.h"

namespace perch::config {

// The site has a way to a backbone, and does not say where the other PEs are. Any IPv4 address may then be
// one that ends tunnels.
inline bool may_have_pes_anywhere(const Site& site) {
  return !site.core.gateways.empty() && site.core.remote_subnets.empty();
}

// Whether it admits other tenants' PEs.
inline bool has_partners(const Vpn& vpn) {
  return !vpn.shared_targets.empty() || (vpn.extranet_targets && !vpn.extranet_targets->empty());
}

}  // namespace perch::config
