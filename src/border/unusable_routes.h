#pragma once

// The routes of one session that a border cannot pass on, as its paths have one label and an IPv4 next hop.
// They are kept only so that `perch show routes` can say why nobody has them.

#include <map>

#include "bgp/nlri.h"
#include "routing/report.h"

namespace perch::border {

class UnusableRoutes {
 public:
  // A peer is copied whole, so it must stay small.
  static constexpr size_t kMostKept = 256;

  void add(const bgp::VpnTag& tag, const IpAddress& next_hop, std::span<const Prefix> prefixes);
  void remove(config::RouteDistinguisher rd, std::span<const Prefix> prefixes);

  [[nodiscard]] bool empty() const { return routes_.empty(); }
  void visit(const auto& visitor) const {
    for (const auto& [key, route] : routes_) visitor(key.second, via_of(key.first, route));
  }

  template <class Archive>
  void fields(Archive& archive) {
    archive(routes_);
  }

 private:
  struct Route {
    IpAddress next_hop;
    config::Label label{};
    bool is_third_party = false;  // an ASBR has named another router as the next hop
  };

  static routing::Via via_of(config::RouteDistinguisher rd, const Route& route);

  std::map<std::pair<config::RouteDistinguisher, Prefix>, Route> routes_;
};

}  // namespace perch::border
