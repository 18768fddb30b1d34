#include <gtest/gtest.h>

#include "net/vpn.h"
#include "wire/nd.h"

namespace perch::test {
namespace {

TEST(LastWords, OnARemovedCircuitOutlastALoss) {
  Vpn vpn;
  vpn.west.configure(
      vpn.now, [](config::Customer& customer) { customer.circuits[1].router_advertisements.emplace(); });
  vpn.run_for(10s);
  ASSERT_EQ(vpn.branch(2).owner().summary().established, 2);
  vpn.drops = [](const Sent& frame) { return frame.port.vni == Vni{102}; };
  vpn.west.configure(vpn.now, [](config::Customer& customer) {
    customer.circuits.pop_back();
    customer.neighbours.resize(2);
  });
  vpn.west.start_shadow(4096);
  vpn.run_for(250ms);
  vpn.west.hand_over(vpn.now);
  vpn.drops = {};
  int advertisements = 0;
  vpn.tap = [&](const Sent& frame) {
    if (frame.port.vni == Vni{102} && frame.ethernet().destination == wire::multicast_mac(wire::kAllNodes))
      ++advertisements;
  };
  vpn.run_for(250ms);
  EXPECT_EQ(vpn.branch(2).owner().summary().established, 0);
  vpn.run_for(5s);
  EXPECT_EQ(advertisements, 2);
}

}  // namespace
}  // namespace perch::test
