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
  std::optional<wire::Original>
      granted;  // from then on; whichever owner sends it thereby ends the gate's copy

  template <class Archive>
  void fields(Archive& a) {
    a(since, circuit, neighbour, port, frame, original, granted);
  }
};

}  // namespace perch::forwarding
