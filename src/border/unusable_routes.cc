#include "border/unusable_routes.h"

namespace perch::border {

void UnusableRoutes::add(const bgp::VpnTag& tag, const IpAddress& next_hop,
                         std::span<const Prefix> prefixes) {
  for (const Prefix& prefix : prefixes) {
    if (routes_.size() < kMostKept || routes_.contains({tag.rd, prefix}))
      routes_[{tag.rd, prefix}] = {next_hop, tag.label,
                                   next_hop.family == Family::ipv4 && !tag.has_label_stack};
  }
}

void UnusableRoutes::remove(config::RouteDistinguisher rd, std::span<const Prefix> prefixes) {
  if (routes_.empty()) return;
  for (const Prefix& prefix : prefixes) routes_.erase({rd, prefix});
}

routing::Via UnusableRoutes::via_of(config::RouteDistinguisher rd, const Route& route) {
  using routing::Unusable;
  return {.rd = rd,
          .next_hop = {routing::NextHop::Kind::backbone, route.next_hop, {}, route.label},
          .unusable = route.next_hop.family == Family::ipv4 && !route.is_third_party
                          ? Unusable::label_stack
                          : Unusable::invalid_next_hop};
}

}  // namespace perch::border
