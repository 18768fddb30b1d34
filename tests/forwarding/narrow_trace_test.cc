#include <gtest/gtest.h>

#include "edge.h"

namespace perch::test {
namespace {

TEST(Trace, ShowsTheMtuOfANarrowPath) {
  Edge edge;
  wire::SwitchMtus mtus;
  mtus.set(kSwitch, 1350);
  const Sent frame = frame_of(Edge::hop_on(kWest), udp({.from = "10.1.0.1", .to = "10.2.0.1", .size = 1400}));
  edge.send(frame);
  EXPECT_EQ(edge.forwarder.trace(edge.now, {frame.port, frame.bytes}, mtus).mtu, 1350);
}

}  // namespace
}  // namespace perch::test
