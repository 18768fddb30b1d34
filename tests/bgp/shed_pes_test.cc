// One partner's routes take a shared service over its limit.

#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr auto kBank = "100.64.9.1";
constexpr auto kFlorist = "100.64.9.2";
constexpr auto kBanksPrefix = "198.51.100.0/24";

class SharedService : public ::testing::Test, protected Sim {
 protected:
  SharedService() {
    config.customer.limits.routes = 100;
    config.customer.vpn.shared_targets = {{target(), {"*"}}};
    const config::Term no_leak{.match = {.as_path = "65666"}, .action = config::Action::reject};
    config.customer.policies.push_back({.name = "partners", .terms = {no_leak, {}}});
    config.customer.vpn.import_policy = "partners";
    start();
    announce_from(kBank, {prefix(kBanksPrefix)});
  }

  config::ExtendedCommunity target() { return config.customer.vpn.import_targets.front(); }

  void announce_from(const char* pe, const std::vector<Prefix>& prefixes, bool are_filtered = false,
                     std::initializer_list<int> reflectors = {0, 1}) {
    routing::Attributes attributes = via_ases({are_filtered ? 65666U : 65100U});
    attributes.add(target());
    for (const int index : reflectors) {
      reflector(index).next_hops.ipv4 = *IpAddress::parse(pe);
      reflector(index).announce(prefixes, attributes);
    }
    run_for(1s);
  }

  void expect_only_the_florist_to_pay() {
    EXPECT_TRUE(ce(0).has(kBanksPrefix));
    EXPECT_EQ(table().remote_pes().size(), 1U);
    EXPECT_EQ(speaker().session_states().refused.value_or(RefusedRoute{}).next_hop,
              IpAddress::parse(kFlorist));
  }
};

TEST_F(SharedService, DiscardsAFilteredLeakThoughAnotherPartnerHasMoreRoutes) {
  const std::vector<Prefix> prefixes = many_prefixes(55);
  announce_from(kBank, {prefixes.begin(), prefixes.begin() + 30});
  announce_from(kFlorist, {prefixes.begin() + 30, prefixes.end()}, /*are_filtered=*/true);
  expect_only_the_florist_to_pay();
  EXPECT_EQ(speaker().resets(), 0U);
}

TEST_F(SharedService, KeepsItsLastSessionThroughALeakThatItAccepts) {
  announce_from(kFlorist, many_prefixes(150));
  expect_only_the_florist_to_pay();
  EXPECT_EQ(speaker().resets(), 0U);
}

TEST_F(SharedService, KeepsASmallPartnerThatIsMostlyFiltered) {
  announce_from(kBank, {prefix("203.0.113.0/25"), prefix("203.0.113.128/25")}, /*are_filtered=*/true);
  announce_from(kFlorist, many_prefixes(150));
  expect_only_the_florist_to_pay();
}

TEST_F(SharedService, KeepsItsOwnRouterThoughAPartnerHasFilledTheTable) {
  announce_from(kFlorist, many_prefixes(49));
  ce(1).announce("203.0.113.0/24");
  run_for(1s);
  EXPECT_EQ(speaker().resets(), 0U);
}

TEST_F(SharedService, ClosesItsOwnRouterIfThatLeaks) {
  announce_from(kBank, many_prefixes(40));
  ce(1).announce(many_prefixes(100), via_ases({ce(1).open.asn}));
  run_for(3s);
  EXPECT_EQ(speaker().resets(), 0U);
  ce(1).announce("203.0.113.0/24");
  run_for(1s);
  EXPECT_EQ(peer(ce(1))["resets"], 1);
  EXPECT_TRUE(ce(0).has(kBanksPrefix));
}

TEST_F(SharedService, AsksForThemAgainAfterAMinute) {
  announce_from(kFlorist, many_prefixes(98), /*are_filtered=*/true);
  run_for(55s);
  EXPECT_TRUE(reflector(0).refreshes.empty());
  run_for(5s);
  ASSERT_FALSE(reflector(0).refreshes.empty());
  announce_from(kFlorist, many_prefixes(10));
  EXPECT_EQ(table().routes(), 22U);
  EXPECT_FALSE(speaker().session_states().refused);
}

TEST_F(SharedService, GivesUpTheSessionThatIsBehindIfTheOtherHasRoomForAll) {
  const std::vector<Prefix> prefixes = many_prefixes(75);
  announce_from(kFlorist, {prefixes.begin(), prefixes.begin() + 30});
  announce_from(kFlorist, {prefixes.begin() + 30, prefixes.end()}, /*are_filtered=*/false, {0});
  run_for(3s);
  EXPECT_EQ(table().routes(), 76U);
  EXPECT_EQ(speaker().resets(), 1U);
}

TEST_F(SharedService, KeepsTheWantedRoutesOfAMostlyFilteredPeIfOneSessionHasRoom) {
  announce_from(kBank, many_prefixes(75), /*are_filtered=*/true);
  ce(1).announce("203.0.113.0/24");
  run_for(3s);
  EXPECT_TRUE(ce(0).has(kBanksPrefix));
  EXPECT_EQ(table().routes(), 77U);
}

TEST_F(SharedService, AsksAgainForAPartnerThatWasDiscardedBeforeALeakHadOutgrownIt) {
  const std::vector<Prefix> prefixes = many_prefixes(200);
  announce_from(kBank, {prefixes.begin(), prefixes.begin() + 45});
  announce_from(kFlorist, {prefixes.begin() + 45, prefixes.begin() + 105}, /*are_filtered=*/false, {0});
  announce_from(kFlorist, {prefixes.begin() + 105, prefixes.end()}, /*are_filtered=*/false, {0});
  ASSERT_FALSE(reflector(0).refreshes.empty());
  announce_from(kBank, {prefix(kBanksPrefix)});
  expect_only_the_florist_to_pay();
}

TEST_F(SharedService, AsksForThemAgainWhenItsLimitIsRaised) {
  announce_from(kFlorist, many_prefixes(150));
  config.customer.limits.routes = 1000;
  reconfigure();
  run_for(1s);
  ASSERT_FALSE(reflector(0).refreshes.empty());
  announce_from(kFlorist, many_prefixes(150));
  EXPECT_EQ(table().routes(), 302U);
}

}  // namespace
}  // namespace perch::bgp::testing
