#pragma once

#include "base/time.h"
#include "forwarding/policer.h"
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
  std::optional<Policer::Verdict> admitted_as;  // unless it comes from a release that kept none

  template <class Archive>
  void fields(Archive& a) {
    a(since, circuit, neighbour, port, frame, original, granted);
    a.advisory(admitted_as);
  }
};

}  // namespace perch::forwarding
