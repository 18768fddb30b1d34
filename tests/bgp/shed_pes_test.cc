// One partner's routes take a shared service over its limit.

#include <gtest/gtest.h>

#include "../known_bug.h"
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

// Whoever came first, and whichever is larger.
TEST_F(SharedService, KeepsEveryPartnerThatIsWithinTheLimitByItself) {
  const std::vector<Prefix> prefixes = many_prefixes(105);
  announce_from(kBank, {prefixes.begin(), prefixes.begin() + 60});
  announce_from(kFlorist, {prefixes.begin() + 60, prefixes.end()});
  run_for(3s);
  EXPECT_EQ(ce(0).routes.size(), 106U);
  EXPECT_EQ(speaker().resets(), 0U);
}

TEST_F(SharedService, DiscardsAFilteredLeak) {
  const std::vector<Prefix> prefixes = many_prefixes(200);
  announce_from(kBank, {prefixes.begin(), prefixes.begin() + 99});
  announce_from(kFlorist, {prefixes.begin() + 99, prefixes.end()}, /*are_filtered=*/true);
  expect_only_the_florist_to_pay();
  EXPECT_EQ(ce(0).withdrawn, 0U);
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
  announce_from(kFlorist, many_prefixes(101), /*are_filtered=*/true);
  run_for(55s);
  EXPECT_TRUE(reflector(0).refreshes.empty());
  run_for(5s);
  ASSERT_FALSE(reflector(0).refreshes.empty());
  announce_from(kFlorist, many_prefixes(10));
  EXPECT_EQ(table().routes(), 22U);
  EXPECT_FALSE(speaker().session_states().refused);
}

TEST_F(SharedService, KeepsTheWantedRoutesOfAMostlyFilteredPe) {
  announce_from(kBank, many_prefixes(75), /*are_filtered=*/true);
  ce(1).announce("203.0.113.0/24");
  run_for(3s);
  EXPECT_TRUE(ce(0).has(kBanksPrefix));
  EXPECT_EQ(speaker().resets(), 0U);
}

TEST_F(SharedService, NeverDiscardsAPartnerThatALeakHasYetToOutgrow) {
  const std::vector<Prefix> prefixes = many_prefixes(200);
  announce_from(kBank, {prefixes.begin(), prefixes.begin() + 45});
  announce_from(kFlorist, {prefixes.begin() + 45, prefixes.begin() + 105});
  announce_from(kFlorist, {prefixes.begin() + 105, prefixes.end()});
  expect_only_the_florist_to_pay();
  EXPECT_EQ(ce(0).routes.size(), 46U);
  EXPECT_TRUE(reflector(0).refreshes.empty());
}

TEST_F(SharedService, DiscardsALeakThatEndsWhileAConfigIsWorkedThrough) {
  constexpr uint32_t kLimit = 20'000;
  config.customer.limits.routes = kLimit;
  reconfigure();
  announce_from(kFlorist, many_prefixes(kLimit));
  config.customer.policies.back().terms.back().set.local_pref = 50;
  configure(now);
  ASSERT_TRUE(table().is_taking_away());
  announce_from(kFlorist, many_prefixes(100, kLimit));
  run_for(3s);
  expect_only_the_florist_to_pay();
  EXPECT_EQ(speaker().resets(), 0U);
}

TEST_F(SharedService, DiscardsOnlyThePeThatALoweredLimitLeavesOverIt) {
  announce_from(kFlorist, many_prefixes(50));
  config.customer.limits.routes = 40;
  reconfigure();
  run_for(1s);
  expect_only_the_florist_to_pay();
  EXPECT_EQ(speaker().resets(), 0U);
}

class SharedMemory : public SharedService {
 protected:
  // The bank's routes take about two thirds of the memory.
  SharedMemory() {
    config.customer.limits = {.routes = 1'000'000, .memory_mb = 1};
    reconfigure();
    announce_from(kBank, many_prefixes(40'000));
    run_for(2s);
  }
};

TEST_F(SharedMemory, IsGivenBackByThePeThatOverfillsIt) {
  announce_from(kFlorist, many_prefixes(35'000, 100'000));
  run_for(2s);
  expect_only_the_florist_to_pay();
  EXPECT_EQ(ce(0).routes.size(), 40'001U);
}

TEST_F(SharedMemory, CostsNoPartnerItsRoutesIfALeakStopsJustShortOfIt) {
  const KnownBug bug("SX8b", "the bank pays");
  for (uint32_t first = 100'000; table().memory_bytes() < (1 << 20) - 8'000; first += 200)
    announce_from(kFlorist, many_prefixes(200, first));
  announce_from(kBank, many_prefixes(1000, 40'000));
  run_for(2s);
  EXPECT_TRUE(ce(0).has(kBanksPrefix)) << "the bank pays";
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
