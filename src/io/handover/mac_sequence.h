#pragma once

// The mobility sequence with which a gate announces its sandbox's MAC address to an EVPN fabric.
//
// It is the epoch at which the node became the gate, plus an offset that all of the customer's gates share.
// So the latest gate wins among them. The offset rises in large steps, to get above the routes of others: a
// leaf that has learned the address from a loop, or the lost gate of a deleted customer. The leader passes it
// on, and a gate also reads it from another gate's route.

#include <algorithm>

#include "base/time.h"

namespace perch::io {

struct MacSequence {
  static constexpr uint32_t kStep = 1 << 16;  // far more than the epochs of two running gates differ by

  // A conflict is shown for a while, and may end by itself. A loop that goes on must not make a leaf count
  // five moves in 180 s (RFC 7432, 15.1).
  static constexpr Duration kLeafOutbidAfter = 10s;
  static constexpr Duration kLeafOutbidGap = 60s;

  uint32_t epoch = 0;  // zero while this node does not announce the address
  uint32_t offset = 0;
  Time outbids_leaf_at = kNever;
  Time rests_until{};

  [[nodiscard]] uint32_t value() const {
    return epoch == 0 ? 0 : epoch + std::min(offset, UINT32_MAX - epoch);
  }

  // Does nothing if the numbers have run out.
  void outbid(uint32_t other) {
    if (other < value()) return;
    const uint64_t rise = (uint64_t{other - value()} / kStep + 1) * kStep;
    if (value() + rise < UINT32_MAX) offset += static_cast<uint32_t>(rise);
  }

  // Takes up the offset of another gate, and leaves it to the epochs which of the two wins. A route that is
  // much further ahead is that of a later era.
  void match(uint32_t other) {
    if (other >= value() && other - value() >= kStep / 2 && other - value() < 8 * kStep)
      outbid(other - kStep / 2);
  }
};

}  // namespace perch::io
