#pragma once

// The routes of all a customer's partners come over the same sessions, so to close one for the customer's
// limit would let one tenant cut off the others. Instead the PE with most routes fares as its own session
// would: its routes are discarded, and asked for again later.

#include "bgp/usage.h"

namespace perch::bgp {

inline constexpr Duration kRetryAfterLimit = 60s;

struct ShedPes {
  // Each costs a walk of the table. If so many do not make room, the limit is too low for all.
  static constexpr size_t kMost = 64;

  std::vector<Ipv4Address> addresses;  // in order
  Time retry_at = kNever;

  // Fails unless some PE has more than `routes`.
  bool add_largest(Time now, const routing::RemotePes& pes, uint32_t routes) {
    const auto largest = std::ranges::max_element(pes, {}, [](const auto& pe) { return pe.second.paths; });
    if (largest == pes.end() || largest->second.paths <= routes || addresses.size() == kMost ||
        std::ranges::binary_search(addresses, largest->first))
      return false;
    addresses.insert(std::ranges::lower_bound(addresses, largest->first), largest->first);
    retry_at = now + kRetryAfterLimit;
    return true;
  }
};

}  // namespace perch::bgp
