#pragma once

// A router's replies to ARP requests and neighbour solicitations. The caller has checked that the target is
// one of the router's addresses.

#include "wire/arp.h"
#include "wire/nd.h"

namespace perch::wire {

inline void add_arp_reply(FrameSink& out, Port port, const MacAddress& own, const Arp& request) {
  Writer frame(out.add_frame(port, kArpFrameBytes));
  write_arp_frame(frame, request.sender_mac,
                  {ArpOperation::reply, own, request.target, request.sender_mac, request.sender});
}

// RFC 4861, 7.2.4. A solicitation from the unspecified address asks whether the target is free.
inline void add_nd_reply(FrameSink& out, const Hop& back, const IpAddress& asker, const IpAddress& target) {
  NdMessage reply{NdType::advertisement, kNdRouter | kNdOverride, target, back.from};
  if (asker.is_unspecified())
    return add_nd_frame(out, {back.port, back.from, multicast_mac(kAllNodes)}, target, kAllNodes, reply);
  reply.flags |= kNdSolicited;
  add_nd_frame(out, back, target, asker, reply);
}

}  // namespace perch::wire
