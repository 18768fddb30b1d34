// A router sends our own routes back, as FRR does unless it is told not to.

#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

class Echoes : public ::testing::Test, protected Sim {
 protected:
  // Router 1 echoes what router 0 announces.
  void echo(uint32_t routes) {
    const std::vector<Prefix> prefixes = many_prefixes(routes);
    ce(0).announce(prefixes, via_ases({65001}));
    run_for(1s);
    routing::Attributes attributes = ce(1).routes.at(prefixes.front()).attributes;
    attributes.as_path.prepend(65002);
    ce(1).announce(prefixes, attributes);
    run_for(1s);
  }

  // From another VRF, so it has our AS and no mark of ours.
  static routing::Attributes through_a_hub() { return via_ases({65002, kSiteAsn, 65001}); }
};

TEST_F(Echoes, CountTowardNoPrefixLimitAndTakeNoRoom) {
  for (const uint8_t allowas_in : {0, 1}) {
    neighbour(1).max_prefix = {.limit = 100};
    neighbour(1).allowas_in = allowas_in;
    allowas_in == 0 ? start() : reconfigure();
    echo(300);
    EXPECT_EQ(speaker().resets(), 0U);
    EXPECT_EQ(table().routes(), 300U);
  }
}

TEST_F(Echoes, DoNotBreakAPrefixLimitThatComesLater) {
  start();
  echo(3000);
  ASSERT_EQ(table().routes(), 6000U);
  neighbour(1).max_prefix = {.limit = 100};
  reconfigure();
  run_for(1s);
  EXPECT_EQ(speaker().resets(), 0U);
  EXPECT_EQ(table().routes(), 3000U);
}

TEST_F(Echoes, AreAskedForAgainAndMeetTheLimitIfTheyCeaseToBeLoops) {
  neighbour(1).max_prefix = {.limit = 100};
  start();
  ce(1).announce(many_prefixes(300), through_a_hub());
  run_for(1s);
  neighbour(1).allowas_in = 1;
  reconfigure();
  ASSERT_FALSE(ce(1).refreshes.empty());
  ce(1).announce(many_prefixes(300), through_a_hub());
  run_for(1s);
  EXPECT_EQ(ce(1).last_notification(), "maximum number of prefixes reached");
  EXPECT_LE(ce(0).announced, 101U);
}

class FormerLoops : public Echoes {
 protected:
  static constexpr auto kPrefix = "20.0.0.0/24";

  void discard_one() {
    neighbour(1).max_prefix = {.limit = 100};
    start();
    ce(1).announce(kPrefix, through_a_hub());
    settle();
    ASSERT_EQ(table().routes(), 0U);
  }

  void reconfigure_and_answer() {
    reconfigure();
    settle();
    if (!std::exchange(ce(1).refreshes, {}).empty()) ce(1).announce(kPrefix, through_a_hub());
    settle();
  }

  void lift_the_limit_and_then_allow_it() {
    neighbour(1).max_prefix.reset();
    reconfigure_and_answer();
    neighbour(1).allowas_in = 1;
    reconfigure_and_answer();
  }
};

TEST_F(FormerLoops, ComeBackThoughTheLimitWentBeforeTheyWereAllowed) {
  discard_one();
  lift_the_limit_and_then_allow_it();
  EXPECT_TRUE(routes("20.0.0.1"));
  EXPECT_EQ(speaker().resets(), 0U);
}

TEST_F(FormerLoops, ComeBackWhenTheSiteHasAnotherAs) {
  neighbour(1).local_as = 64999;
  discard_one();
  config.site.asn = kSiteAsn + 1;
  reconfigure_and_answer();
  EXPECT_TRUE(routes("20.0.0.1"));
}

TEST_F(FormerLoops, ComeBackFromARouterThatCannotBeAsked) {
  ce(1).open.route_refresh = false;
  discard_one();
  lift_the_limit_and_then_allow_it();
  EXPECT_TRUE(routes("20.0.0.1") || speaker().resets() > 0) << "the route is missing";
}

TEST_F(Echoes, AreNotTheRoutesThatAPolicyRejects) {
  config.customer.policies.push_back({"none", {}});
  neighbour(1).import_policy = "none";
  start();
  ce(1).announce(many_prefixes(3000), via_ases({65002}));
  run_for(1s);
  neighbour(1).max_prefix = {.limit = 100};
  reconfigure();
  run_for(1s);
  EXPECT_EQ(ce(1).last_notification(), "maximum number of prefixes reached");
}

TEST_F(Echoes, FromBeforeARouteLostItsPreferenceDoNotDisplaceIt) {
  constexpr auto kPrefix = "20.0.0.0/24";
  neighbour(1).allowas_in = 1;
  start();
  routing::Attributes original = from_backbone();
  reflector(0).announce(kPrefix, original);
  settle();
  routing::Attributes echoed = ce(1).route(kPrefix).attributes;
  echoed.as_path.prepend(65002);
  ce(1).announce(kPrefix, echoed);
  original.add(routing::kGracefulShutdown);
  settle();
  reflector(0).announce(kPrefix, original);
  settle();
  EXPECT_EQ(ce(1).withdrawn, 0U);
  EXPECT_EQ(reflector(0).announced, 0U);

  ce(1).announce(kPrefix, through_a_hub());
  settle();
  EXPECT_EQ(lookup("20.0.0.1").at(0).address, neighbour(1).address) << "a hub's own way is no echo";
}

TEST_F(Echoes, AreNotTheAggregatesThatInheritOurMark) {
  neighbour(1).allowas_in = 1;
  start();
  ce(0).announce("20.0.0.0/24");
  settle();
  routing::Attributes aggregate = ce(1).route("20.0.0.0/24").attributes;
  aggregate.as_path.prepend(65002);
  aggregate.aggregator = {65002, neighbour(1).address.v4()};
  ce(1).announce("20.0.0.0/8", aggregate);
  settle();
  EXPECT_TRUE(routes("20.9.9.9"));
}

}  // namespace
}  // namespace perch::bgp::testing
