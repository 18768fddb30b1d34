#pragma once

// The sender address of the ARP requests by which I/O nodes test their paths. It cannot be 0.0.0.0, because a
// host that is checking its own address takes such a request for a conflict (RFC 5227, 2.1.1). Nor can it be
// any station's, because the router binds it to the probe's MAC address.

#include "base/address.h"

namespace perch::wire {

inline constexpr Ipv4Address kDummyAddress{0xc0000008};  // 192.0.0.8, which is nobody's (RFC 7600)

// No station may have host number zero (RFC 1122, 3.2.1.3), and yet that address is on the subnet, so it
// passes a router's check of the reverse path. A /31 has no such address (RFC 3021).
inline Ipv4Address arp_sender_on(const Prefix& subnet) {
  if (subnet.family() != Family::ipv4) return {};
  const Ipv4Address zero = subnet.network().address.v4();
  return subnet.length < 31 && zero != Ipv4Address{} ? zero : kDummyAddress;
}

}  // namespace perch::wire
