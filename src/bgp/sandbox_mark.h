#pragma once

// The extended community by which a sandbox tells the other PEs that a route's next hop answers probes
// (forwarding/pe_watch.h). Its type is experimental and not transitive (RFC 7153, 2.1), so it ends with the
// provider's AS. It holds the next hop, and so is void once some router has put itself in that place.

#include "base/address.h"
#include "config/identifiers.h"

namespace perch::bgp {

constexpr config::ExtendedCommunity sandbox_mark(Ipv4Address next_hop) {
  return config::ExtendedCommunity{uint64_t{0xc050} << 48 | uint64_t{next_hop.value} << 16};
}

// The mark of a customer with `vpn.external`, toward a border. The border passes on the plain mark.
constexpr config::ExtendedCommunity external_sandbox_mark(Ipv4Address next_hop) {
  return config::ExtendedCommunity{static_cast<uint64_t>(sandbox_mark(next_hop)) | 1};
}

}  // namespace perch::bgp
