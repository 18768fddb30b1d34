#pragma once

#include "base/address.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/reader.h"

namespace perch::wire {

// Names one of a sandbox's TCP connections in a `sessions` record. A collision only gives a packet the rate
// limit of a session.
inline uint32_t session_digest(Vni circuit, const IpAddress& peer, uint16_t peer_port, uint16_t own_port) {
  uint64_t digest = mix(mix(raw(circuit)) ^ (uint32_t{peer_port} << 16 | own_port));
  for (Reader in(peer.bytes()); !in.empty();) digest = mix(digest ^ in.u32());
  return static_cast<uint32_t>(digest);
}

}  // namespace perch::wire
