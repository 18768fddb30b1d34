#pragma once

// When a packet from one PE may go on to another. The sandbox's two paths, the gate's table and traces all go
// by this.

#include "config/packed.h"
#include "routing/table.h"

namespace perch::forwarding {

// Tenants admit each other in pairs, so two PEs that such a customer admits may be strangers, even if they
// use the same targets.
inline bool has_partners(const config::Packed& config) {
  const config::Customer& customer = config.outline().customer;
  const config::Vpn& vpn = customer.vpn;
  return customer.internet != config::Internet::gateway &&
         (!vpn.shared_targets.empty() || (vpn.extranet_targets && !vpn.extranet_targets->empty()));
}

inline bool allows_transit(const routing::Table& table, const config::Packed& config) {
  return table.allows_transit() && !has_partners(config);
}

inline routing::Match lookup_from_backbone(const routing::Table& table, const config::Packed& config,
                                           const IpAddress& destination, Ipv4Address sender) {
  // The table sends nothing on for a sender that it does not know.
  return table.lookup_from_backbone(destination, has_partners(config) ? Ipv4Address{} : sender,
                                    config.route_targets());
}

}  // namespace perch::forwarding
