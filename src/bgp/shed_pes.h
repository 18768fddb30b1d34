#pragma once

// The routes of all a customer's partners come over the same sessions, so to close one for the customer's
// limit would let one tenant cut off the others. Instead each PE fares as its own session would: it has the
// limit on routes to itself, and if it breaks a limit, its routes are discarded and asked for again later.
// journal/a-limit-for-each-pe.md has the reasons.

#include "bgp/usage.h"

namespace perch::bgp {

inline constexpr Duration kRetryAfterLimit = 60s;

struct ShedPes {
  // Each costs a walk of the table. If so many do not make room, the limit is too low for all.
  static constexpr size_t kMost = 64;

  std::vector<Ipv4Address> addresses;  // in order
  Time retry_at = kNever;

  // False if it has been shed already, or too many have.
  bool add(Time now, Ipv4Address pe);
};

}  // namespace perch::bgp
