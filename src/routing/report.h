#pragma once

// What `perch show routes` and `perch show fib` are made from.

#include "base/cost.h"
#include "routing/export_view.h"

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
  PeerId peer_id = kNoPeer;
  std::optional<config::Validity> validity;  // if its peer's routes are validated
  std::optional<uint8_t> distance;           // of a static route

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

// Where a listing stands among the paths of a route. It takes the best one first and the others in the order
// of their names, so a path that stays is listed once however the others change.
struct PathCursor {
  PathName first;
  PathName next;
};

// Which paths of a route to report. One route can have megabytes of attributes.
struct PathSelection {
  std::optional<PathCursor> from;
  std::optional<IpAddress> peer;  // only those from this peer
  size_t bytes = SIZE_MAX;        // ends the selection once it has so many, counted as RoutePart::bytes
};

struct RoutePart {
  RouteReport route;
  std::optional<PathCursor> next_path;  // the first that did not fit
  std::optional<Prefix> next;           // the route after this one
  size_t bytes = 0;  // a measure of the work: the lists of the reported paths, and a little for every path
};

// Whether a peer is due a prefix, as far as the table decides that.
struct ExportReport {
  struct Accepted {
    Rewrite rewrite;
    Protocol learned_by;
    Attributes attributes;
    config::Set edit;
  };

  std::string reason;
  std::vector<std::string> terms;  // of the export policy that match, by name or else by number
  std::optional<Accepted> offer;   // BGP has the last word on it
  Cost cost = 0;                   // of running the policy
};

std::string why_unusable(const Via& via);

}  // namespace perch::routing
