// What long attributes, costly policies and slow readers may cost.

#include <gmock/gmock.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

routing::Attributes with_long_path(uint32_t variant) {
  std::vector<config::Asn> path(970, 4'111'111'111);
  path[0] = 65001;
  path[1] = 4'200'000'000 + variant;
  return via_ases(path);
}

void announce_long_paths(FakeRouter& router, uint32_t routes) {
  for (uint32_t i = 0; i < routes; ++i) router.announce(many_prefixes(1, i), with_long_path(i));
}

void add_costly_policy(config::Router& config) {
  config::Policy& policy = config.customer.policies.emplace_back(config::Policy{"costly"});
  for (int asn = 100; asn < 140; ++asn)
    policy.terms.push_back(
        {.match = {.as_path = fmt::format("_{}_", asn)}, .action = config::Action::reject});
  policy.terms.emplace_back();
}

// Keeps the largest growth of a counter in one step.
void watch_steps(Sim& sim, uint64_t& most, std::function<uint64_t()> counter) {
  auto before = std::make_shared<uint64_t>();
  sim.before_step = [=] { *before = counter(); };
  sim.after_step = [=, &most](const std::vector<Packet>&) { most = std::max(most, counter() - *before); };
}

TEST(Slices, EveryPeerThatHasInputIsReadInEach) {
  Sim sim;
  sim.start();
  sim.works = false;
  for (FakeRouter& router : sim.routers) {
    for (uint32_t i = 0; i < 300; ++i) router.announce(many_prefixes(1, i), from_backbone({router.open.asn}));
  }
  sim.settle();
  const auto updates = [&](const FakeRouter& router) -> uint64_t {
    return sim.peer(router)["counters"]["updates_received"];
  };
  std::vector<uint64_t> before;
  for (const FakeRouter& router : sim.routers) before.push_back(updates(router));
  sim.works = true;
  sim.step(sim.now, {});
  for (size_t i = 0; i < before.size(); ++i) EXPECT_GT(updates(sim.routers[i]), before[i]) << i;
}

TEST(Slices, ASlowReaderOfLongAttributesCostsOnlyItsSendBuffer) {
  Sim sim;
  sim.ce(1).silent = true;
  sim.start();
  announce_long_paths(sim.ce(0), 1024);
  sim.run_for(2s);
  sim.ce(1).silent = false;
  for (int i = 0; i < 10'000 && !sim.ce(1).established; ++i) sim.run_for(1ms);
  sim.ce(1).reads = false;
  sim.run_for(1s);
  EXPECT_LT(sim.speaker().summary().memory_bytes, 256 << 10);

  sim.ce(1).reads = true;
  sim.run_for(5s);
  EXPECT_EQ(sim.ce(1).routes.size(), 1024);
  EXPECT_EQ(sim.ce(1).redundant, 0);
}

TEST(Slices, EndOfRibFollowsEveryRouteOfAFeedOfLongAttributes) {
  Sim sim;
  sim.start();
  announce_long_paths(sim.ce(0), 1024);
  sim.run_for(5s);
  ASSERT_EQ(sim.ce(1).routes.size(), 1024);
  sim.ce(1).connect();
  sim.run_for(5s);
  EXPECT_EQ(sim.ce(1).sessions, 2);
  EXPECT_TRUE(sim.ce(1).has_end_of_rib(AfiSafi::ipv4));
  EXPECT_EQ(sim.ce(1).withdrawn, 0) << "it drops what is still stale at End-of-RIB";
}

TEST(Slices, ACostlyExportPolicyTakesAFewLongPathsAtATime) {
  Sim sim;
  add_costly_policy(sim.config);
  sim.start();
  announce_long_paths(sim.ce(0), 600);
  sim.run_for(2s);
  uint64_t most = 0;
  sim.neighbour(1).export_policy = "costly";
  sim.neighbour(1).shutdown = true;
  sim.reconfigure();
  sim.neighbour(1).shutdown = false;
  watch_steps(sim, most, [&] { return sim.peer(sim.ce(1))["advertised"].get<uint64_t>(); });
  sim.reconfigure();
  sim.run_for(5s);
  EXPECT_EQ(sim.ce(1).routes.size(), 600);
  EXPECT_THAT(most, ::testing::AllOf(::testing::Gt(0), ::testing::Le(4)));
}

TEST(Slices, ANewImportPolicyTakesAFewLongPathsAtATime) {
  Sim sim;
  add_costly_policy(sim.config);
  sim.config.customer.policies.back().terms.back().action = config::Action::reject;
  sim.start();
  announce_long_paths(sim.ce(0), 300);
  sim.run_for(2s);
  uint64_t most = 0;
  watch_steps(sim, most, [&] { return 300 - sim.peer(sim.ce(0))["accepted"].get<uint64_t>(); });
  sim.neighbour(0).import_policy = "costly";
  sim.reconfigure();
  sim.run_for(2s);
  EXPECT_TRUE(sim.ce(1).routes.empty());
  EXPECT_THAT(most, ::testing::AllOf(::testing::Gt(0), ::testing::Le(4)));
}

TEST(Slices, OneUpdateIsReadOverSeveralAndSurvivesAMoveInBetween) {
  Sim sim;
  config::Policy& policy = sim.config.customer.policies.emplace_back(config::Policy{"lists"});
  const config::Term misses{.match = {.prefixes = {{prefix("9.0.0.0/8"), 8, 32}}},
                            .action = config::Action::reject};
  policy.terms.assign(1000, misses);
  policy.terms.emplace_back();
  sim.neighbour(0).import_policy = "lists";
  sim.start();
  const int updates_before = sim.peer(sim.ce(0))["counters"]["updates_received"];
  sim.ce(0).announce(many_prefixes(900), via_ases({65001}));
  for (int i = 0; i < 100 && sim.table().routes() == 0; ++i) sim.run_for(1ms);
  EXPECT_THAT(sim.table().routes(), ::testing::AllOf(::testing::Gt(0), ::testing::Lt(100)));

  sim.move();
  sim.run_for(1s);
  EXPECT_EQ(sim.ce(1).routes.size(), 900);
  EXPECT_EQ(sim.ce(1).redundant, 0);
  EXPECT_EQ(sim.peer(sim.ce(0))["counters"]["updates_received"], updates_before + 1);
}

TEST(Slices, SlowReadersWhoseBacklogsPassTheMemoryLimitAreClosedAndNotTheSender) {
  Sim sim(default_config(20));
  sim.config.customer.limits.memory_mb = 4;
  sim.start();
  for (size_t n = 2; n < 20; ++n) sim.ce(n).reads = false;
  uint64_t most = 0;
  sim.after_step = [&](const std::vector<Packet>&) { most = std::max(most, sim.table().memory_bytes()); };
  const std::vector<Prefix> prefixes = many_prefixes(30'000);
  for (const config::Asn round : {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    sim.ce(0).announce(prefixes, via_ases({65001, round}));
  sim.run_for(8s);
  EXPECT_LT(most, 5 << 20);
  EXPECT_EQ(sim.peer(sim.ce(0))["resets"], 0);
  EXPECT_EQ(sim.ce(1).routes.size(), 30'000) << sim.peer(sim.ce(1))["last_error"];
}

}  // namespace
}  // namespace perch::bgp::testing
