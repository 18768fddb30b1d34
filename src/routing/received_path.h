#pragma once

#include "routing/attributes.h"
#include "routing/route.h"

namespace perch::routing {

// One path of a peer's Adj-RIB-In, before policy.
struct ReceivedPath {
  IpAddress peer;
  Protocol protocol = Protocol::ebgp;
  Via via;
  Attributes attributes;
  PeerId peer_id = kNoPeer;
};

}  // namespace perch::routing
