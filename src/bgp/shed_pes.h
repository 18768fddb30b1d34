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

  std::vector<uint32_t> paths;  // that each of those had then
  // An excess that would fit with one session less stands until then, as the rest of a leak may be on its
  // way.
  Time excess_stands_until = kNever;

  // For a session to the backbone that has gone over, and has so many routes.
  enum class Remedy : uint8_t { shed, wait, close };
  Remedy answer(Time now, const routing::Table& table, const Budget& budget, uint32_t routes_of_session);

  // True once after a PE has left `addresses` early. That is within one slice of work, so it is not saved.
  bool take_pardon() { return std::exchange(has_pardoned_, false); }

 private:
  bool add(Time now, const routing::RemotePes::value_type& pe, uint64_t all_paths);

  bool has_pardoned_ = false;
};

}  // namespace perch::bgp
