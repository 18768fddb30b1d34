// All hosts are paused, so that nobody takes over, for longer than any route may be kept.

#include "seated_site_fixture.h"

namespace perch::sim {
namespace {

class LongPauseOfAllHosts : public SeatedSiteTest {
 protected:
  LongPauseOfAllHosts() : SeatedSiteTest(one_customer({.name = "c", .routes = {20, 20}}), {.io_nodes = 2}) {}

  int routes_received() {
    int routes = 0;
    const Json page = call("GET", "customers/c-0/show/peers");
    for (const Json& peer : page.at("peers")) {
      if (peer.at("role") != "reflector") routes += peer.at("received").get<int>();
    }
    return routes;
  }
};

TEST_F(LongPauseOfAllHosts, LeavesNoRouteOfPeersThatDiedAsItBegan) {
  start_customers();
  ASSERT_GT(routes_received(), 0);
  for (Machine* each : site.hosts()) each->pause();
  timeline.run_for(4s);
  underlay.set_filter([](Ipv4Address from, const Datagram& /*datagram*/) {
    return from == switch_address(lab::SwitchRole::customers);
  });
  timeline.run_for(130s);
  for (Machine* each : site.hosts()) each->resume();
  timeline.run_for(5s);
  EXPECT_EQ(routes_received(), 0);
}

}  // namespace
}  // namespace perch::sim
