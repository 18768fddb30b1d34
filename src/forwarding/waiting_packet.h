#pragma once

#include "base/time.h"
#include "wire/frame.h"

namespace perch::forwarding {

// A frame, as it came in, whose neighbour is being asked for.
struct WaitingPacket {
  Time since{};
  Vni circuit{};
  IpAddress neighbour;
  wire::Port port;
  Buffer frame;
  std::optional<wire::Original> original;  // until its gate has granted it
};

}  // namespace perch::forwarding
