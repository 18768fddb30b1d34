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
  std::optional<Policer::Verdict> admitted_as;  // unless it comes from a release that kept none

  template <class Archive>
  void fields(Archive& a) {
    struct Parked {
      Incarnation gate{};
      wire::Ticket ticket{};
    };
    std::optional<Parked> original;  // only release 0.2.1 has a use for these two
    std::optional<Parked> granted;
    a(since, circuit, neighbour, port, frame, original, granted);
    a.advisory(admitted_as);
  }
};

}  // namespace perch::forwarding
