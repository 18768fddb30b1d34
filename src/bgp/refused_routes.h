#pragma once

// A few of the routes that a reflector offers with an imported target, and that are refused for their tenant.
// The table does not keep such routes: the customer could list them, and they would use up its limits.

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"
#include "config/identifiers.h"

namespace perch::bgp {

struct RefusedRoute {
  config::RouteDistinguisher rd{};
  Prefix prefix;
  IpAddress next_hop;
  std::string tenant;
  config::ExtendedCommunity target{};
};

class RefusedRoutes {
 public:
  // `route` stands for each of the prefixes, which must have been removed.
  void add(RefusedRoute route, std::span<const Prefix> prefixes) {
    for (const Prefix& prefix : prefixes) {
      if (routes_.size() >= kMaxKept) return;
      route.prefix = prefix;
      routes_.push_back(route);
    }
  }

  void remove(config::RouteDistinguisher rd, std::span<const Prefix> prefixes) {
    std::erase_if(routes_, [&](const RefusedRoute& route) {
      return route.rd == rd && std::ranges::find(prefixes, route.prefix) != prefixes.end();
    });
  }

  [[nodiscard]] const RefusedRoute* oldest() const { return routes_.empty() ? nullptr : &routes_.front(); }

  template <class Archive>
  void fields(Archive& archive) {
    archive(routes_);
  }

 private:
  static constexpr size_t kMaxKept = 16;

  std::vector<RefusedRoute> routes_;
};

}  // namespace perch::bgp
