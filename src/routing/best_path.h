#pragma once

// The choice among the paths of one prefix. It depends on which paths there are, never on their order or age.

#include "routing/paths.h"

namespace perch::routing {

// The steps, in order. Paths that are level up to and including `external` may share the traffic.
enum class Step : uint8_t {
  filtered,
  protocol,
  distance,
  internet,
  silent_next_hop,
  long_lived_stale,
  local_pref,
  as_path_length,
  origin,
  med,
  external,
  router_id,
  cluster_list_length,
  peer_address,
  route_distinguisher,
  won,
};

struct Choice {
  PathId best = kNoPath;                   // none if all are filtered
  Hops hops;                               // the best path's first, and any backup last
  absl::InlinedVector<Step, 16> lost_at;   // for each path, as they were given
  absl::InlinedVector<bool, 16> forwards;  // likewise: it gave one of the hops
};

Choice choose(const Paths& paths, std::span<const PathId> ids, uint8_t max_paths);

// A static route that gives way to other PEs' routes must lose at those PEs too. So it is sent to them with
// this local preference less its distance, and they turn that back into a distance.
inline constexpr uint32_t kLastResortDistance = 256;

}  // namespace perch::routing
