#pragma once

// The mobility sequence with which a gate announces its sandbox's MAC address to an EVPN fabric.
//
// It is always the epoch of a term that the gate has started, so the latest gate wins, of whatever release.
// The routes of others may be higher: those of a leaf that has learned the address from a loop, or of a
// deleted customer's lost gate. The gate then reports a floor, and the leader makes a term that reaches it.

#include "base/time.h"

namespace perch::io {

struct MacSequence {
  // A conflict is shown for a while, and may end by itself. A loop that goes on must not make a leaf count
  // five moves in 180 s (RFC 7432, 15.1).
  static constexpr Duration kOutbidAfter = 10s;
  static constexpr Duration kOutbidGap = 60s;

  uint32_t value = 0;  // zero while this node does not announce the address
  uint32_t floor = 0;
  Time outbids_at = kNever;
  Time rests_until{};
};

}  // namespace perch::io
