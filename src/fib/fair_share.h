#pragma once

// Shares out a core whose receive queue is offered more than it can forward.
//
// A full queue drops blindly, before any program runs. The only way to keep it short is to spend less on the
// packets that fill it. So each customer is then held to one rate on that lane, which only the heaviest
// reach, and its excess is dropped before the route is looked up. offload/share_control.h finds the rate.

#include "fib/fast_path.h"

namespace perch::fib {

// In packets. A large ring holds what a flood queues while it is given that many.
inline constexpr Nanos kShareBurst = 1024;

// For a frame to which admit() has given that verdict.
template <class Memory>
PERCH_FIB_INLINE bool exceeds_share(const Memory& memory, const Packet& p, Verdict verdict) {
  Lane& lane = memory.template at<Lane>(kLanesAt + p.lane * sizeof(Lane));
  count(lane.packets, 1);
  const Nanos cost = once(lane.packet_cost);
  if (cost == 0 || p.vrf == 0 || verdict == Verdict::drop) return false;
  Ref bucket = memory.template at<VrfRecord>(p.vrf).shares + p.lane * kLaneStride;
  if (verdict == Verdict::punt) {
    bucket += memory.template at<CircuitRecord>(p.in).is_core != 0 ? __builtin_offsetof(Shares, core_punts)
                                                                   : __builtin_offsetof(Shares, punts);
  }
  Nanos& paid_until = memory.template at<Bucket>(bucket).paid_until;
  if (p.now < paid_until - kShareBurst * cost) {
    count(lane.shed, 1);
    return true;
  }
  paid_until = (paid_until > p.now ? paid_until : p.now) + cost;
  return false;
}

}  // namespace perch::fib
