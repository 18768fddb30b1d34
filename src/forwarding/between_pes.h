#pragma once

// When a packet from one PE may go on to another. The sandbox's two paths, the gate's table and traces all go
// by this.

#include "config/asbrs.h"
#include "config/packed.h"
#include "fib/way_back.h"
#include "routing/table.h"

namespace perch::forwarding {

inline bool may_know_strangers(const config::Packed& config) {
  return fib::may_know_strangers(config.outline().customer);
}

inline bool allows_transit(const routing::Table& table, const config::Packed& config) {
  return table.allows_transit() && !may_know_strangers(config);
}

inline routing::Match lookup_from_backbone(const routing::Table& table, const config::Packed& config,
                                           const IpAddress& destination, Ipv4Address sender) {
  // The table sends nothing on for a sender that it does not know.
  const bool ends_here =
      may_know_strangers(config) || config::asbr_at(config.outline().site, sender) != nullptr;
  return table.lookup_from_backbone(destination, ends_here ? Ipv4Address{} : sender, config.route_targets());
}

}  // namespace perch::forwarding
