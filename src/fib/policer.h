#pragma once

// Holds one direction of a circuit to the rate that was sold. It agrees with forwarding/policer.h.
//
// A packet within the priority class's share always passes, and is charged to the circuit's rate even if that
// is used up. So ordinary packets get what the class leaves, and together they keep to the rate. A packet
// beyond the share loses its DSCP and is ordinary from here on, so it cannot use up the share at the far PE.

#include "fib/filters.h"

namespace perch::fib {

// A TCP sender that has emptied the bucket often loses a whole window, and is then silent for one or two of
// its shortest timeouts, which are 200 ms. A bucket that fills sooner wastes the rest of that time. See
// journal/rates-and-priority.md.
inline constexpr Nanos kRateBurst = kNanosPerSecond / 2;

constexpr u64 bytes_per_s(u32 kbps) { return u64{kbps} * 1000 / 8; }

// What a packet has paid to each of a Policer's buckets.
struct Charge {
  Nanos all;
  Nanos priority;
};

PERCH_FIB_INLINE bool police(Policer& policer, Packet& p, u32 frame_bytes, Charge& charge) {
  charge = {cost_of(p, frame_bytes, once(policer.bytes_per_s)), 0};
  const u64 dscps = once(policer.priority_dscps);
  p.service = dscps != 0 ? Service::ordinary : Service::as_marked;
  if ((dscps >> (p.traffic_class >> 2) & 1) != 0) {
    const u64 share = once(policer.priority_bytes_per_s);
    const Nanos cost = cost_of(p, frame_bytes, share);
    if (share != 0 && take(policer.priority, p.now, cost, kRateBurst)) {
      charge.priority = cost;
      p.service = Service::priority;
      pay(policer.all, once(policer.all.paid_until), p.now, charge.all);
      return true;
    }
    p.traffic_class &= kEcnBits;
  }
  return take(policer.all, p.now, charge.all, kRateBurst);
}

PERCH_FIB_INLINE void refund(Policer& policer, Charge charge) {
  refund(policer.all, charge.all);
  refund(policer.priority, charge.priority);
}

}  // namespace perch::fib
