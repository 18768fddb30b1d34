#pragma once

// What `perch show routes` and `perch show fib` are made from.

#include "routing/attributes.h"
#include "routing/route.h"

namespace perch::routing {

struct PathReport {
  enum class Status : uint8_t { best, multipath, candidate, filtered };

  Status status = Status::candidate;
  std::string reason;  // why it won, lost or was filtered
  Protocol protocol = Protocol::ebgp;
  std::optional<IpAddress> peer;
  Via via;
  bool stale = false;
  Attributes received;
  Attributes attributes;  // after import

  bool operator==(const PathReport&) const = default;
};

struct RouteReport {
  Prefix prefix;
  std::vector<PathReport> paths;   // the best first, the filtered last
  std::vector<NextHop> next_hops;  // in the forwarding table; none if every path is filtered

  bool operator==(const RouteReport&) const = default;
};

struct RoutePage {
  std::vector<RouteReport> routes;
  std::optional<Prefix> next;  // where the next page starts
};

}  // namespace perch::routing
