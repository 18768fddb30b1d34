#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr uint32_t kRouters = 20;

std::string nth_prefix(int n) { return fmt::format("198.{}.{}.0/24", 18 + n / 256, n % 256); }

TEST(SharedPull, EachRouterGetsItsOwnNextHopsAndNoneItsOwnRoutes) {
  Sim sim(default_config(kRouters));
  sim.neighbour(5).as_override = true;
  sim.start();
  sim.ce(1).announce("198.51.100.0/24");
  sim.ce(2).announce("2001:db8:aa::/48");
  sim.reflector(0).announce("203.0.113.0/24", from_backbone({65006}));
  sim.settle();
  for (uint32_t n = 0; n < kRouters; ++n) {
    SCOPED_TRACE(n);
    FakeRouter& router = sim.ce(n);
    ASSERT_EQ(router.has("198.51.100.0/24"), n != 1);
    ASSERT_EQ(router.has("2001:db8:aa::/48"), n != 2);
    EXPECT_EQ(router.route("203.0.113.0/24").path(), n == 5 ? "64500 64500" : "64500 65006");
    for (const auto& [each, route] : router.routes) {
      EXPECT_EQ(route.next_hop, ip(each.family() == Family::ipv4 ? fmt::format("10.0.{}.1", n)
                                                                 : fmt::format("2001:db8:{}::1", n)));
    }
    EXPECT_EQ(sim.peer(router)["advertised"], router.routes.size());
  }
}

TEST(SharedPull, TwentyRoutersCostLessThanTwiceAsMuchAsTwo) {
  const auto cost_with = [](uint32_t routers) {
    Sim sim(default_config(routers));
    sim.start();
    const Cost before = sim.table().spent();
    for (int n = 0; n < 200; ++n) sim.ce(0).announce(nth_prefix(n), via_ases({65001, 1000U + n}));
    sim.settle();
    EXPECT_EQ(sim.ce(routers - 1).routes.size(), 200);
    return sim.table().spent() - before;
  };
  EXPECT_LT(cost_with(kRouters), 2 * cost_with(2));
}

TEST(SharedPull, ARouterThatDoesNotReadHoldsUpNobodyAndCatchesUp) {
  constexpr int kRoutes = 8000;
  Sim sim(default_config(4));
  sim.start();
  sim.ce(2).reads = false;
  for (int n = 0; n < kRoutes; ++n) sim.ce(0).announce(nth_prefix(n), via_ases({65001, 1000U + n}));
  sim.run_for(2s);
  EXPECT_EQ(sim.ce(1).routes.size(), kRoutes);
  EXPECT_EQ(sim.ce(3).routes.size(), kRoutes);
  EXPECT_NE(sim.table().queued_bytes(), 0);

  sim.ce(2).reads = true;
  sim.run_for(2s);
  EXPECT_EQ(sim.ce(2).routes.size(), kRoutes);
  EXPECT_EQ(sim.ce(2).redundant, 0);
  EXPECT_EQ(sim.ce(2).route(nth_prefix(kRoutes - 1)).next_hop, ip("10.0.2.1"));
}

}  // namespace
}  // namespace perch::bgp::testing
