#pragma once

// The routes of all a customer's partners come over the same sessions, so to close one for the customer's
// limit would let one tenant cut off the others. Instead one PE fares as its own session
// would: its routes are discarded, and asked for again later.

#include "bgp/usage.h"

namespace perch::bgp {

inline constexpr Duration kRetryAfterLimit = 60s;

struct ShedPes {
  // Each costs a walk of the table. If so many do not make room, the limit is too low for all.
  static constexpr size_t kMost = 64;

  std::vector<Ipv4Address> addresses;  // in order
  Time retry_at = kNever;

  // Fails if the session that went over, which has so many routes, had better be closed.
  bool add_one(Time now, const routing::RemotePes& pes, uint32_t routes_of_session);
};

}  // namespace perch::bgp
