#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

TEST(MultihopChange, HasTheNeighboursRoutesJudgedAgain) {
  constexpr auto kPrefix = "198.51.100.0/24";
  for (const bool can_be_asked : {true, false}) {
    Sim sim;
    sim.config.customer.static_routes = {
        {prefix("10.9.9.9/32"), {sim.config.customer.neighbours[0].address}}};
    sim.ce(0).open.route_refresh = can_be_asked;
    sim.start();
    FakeRouter& router = sim.ce(0);
    router.next_hops.ipv4 = ip("10.9.9.9");
    router.announce(kPrefix);
    sim.settle();
    for (const uint8_t hops : {2, 0}) {
      const auto sessions = router.sessions;
      router.refreshes.clear();
      config::Neighbour& neighbour = sim.config.customer.neighbours[0];
      neighbour.multihop = hops;
      neighbour.local_address.reset();
      if (hops != 0) neighbour.local_address = sim.config.customer.circuits[0].addresses[0].address;
      sim.reconfigure();
      sim.run_for(10s);
      if (!router.refreshes.empty() || router.sessions > sessions) router.announce(kPrefix);
      sim.settle();
      EXPECT_EQ(sim.routes("198.51.100.1"), hops != 0);
    }
  }
}

}  // namespace
}  // namespace perch::bgp::testing
