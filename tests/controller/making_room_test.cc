// Drains in a site that is nearly full.

#include <gmock/gmock.h>

#include "controller/planning/packing.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

constexpr uint64_t kHostMb = 160;
constexpr int64_t kHostCapacity = 112 << 20;  // what placement may fill of that
constexpr int kTables = 12;
constexpr int kBranches = 20;
constexpr double kBrim = 0.98;

// Five hosts, of which four would be `fill` full. The seed draws the tables' sizes, the largest up to twice
// the smallest.
class FullSite : public TestSite {
 public:
  FullSite(uint64_t seed, double fill) : TestSite({.seed = seed, .hosts = 5, .host_memory_mb = kHostMb}) {
    Random random{seed};
    std::vector<double> weights(kTables);
    for (double& weight : weights) weight = 1 + random.unit();
    const double branch_bytes = kBranches * (64'000 + 10'000 * ScriptedNode::kBytesPerRoute);
    const double routes = (fill * 4 * kHostCapacity / 2 - branch_bytes) / ScriptedNode::kBytesPerRoute;
    // A new table is planned at twice its real size, so they come at half and then grow.
    for (const double share : {0.5, 1.0}) {
      std::vector<Json> tables;
      for (uint32_t n = 0; n < kTables; ++n) {
        const auto size =
            static_cast<int>(share * routes * weights[n] / std::reduce(weights.begin(), weights.end()));
        tables.push_back(customer_config(fmt::format("table-{}", n), 1000 + n, {{"expected_routes", size}}));
      }
      EXPECT_EQ(apply(tables).status, 200);
      EXPECT_TRUE(settles());
    }
    provision("branch", kBranches, {{"expected_routes", 10'000}});
    run_for(2s);
    insist_on_safety();
  }

  Json dry_run(const Names& nodes) {
    return call("POST", "/v1/drain?dry_run=true", {{"nodes", nodes}}).body["drains"][0];
  }

  int moves_to_make_room() {
    const Json events = get("/v1/events")["events"];
    return static_cast<int>(std::count_if(events.begin(), events.end(), [](const Json& event) {
      return event["kind"] == "moved" && event["cause"] == "room";
    }));
  }

 private:
  // From now on, everyone has two copies and no host holds more than it may.
  void insist_on_safety() {
    timeline.after(20ms, [this] {
      ASSERT_EQ(with_second_copy(), kTables + kBranches);
      for (const std::string& host : names("host")) {
        uint64_t bytes = 0;
        for (const auto& [id, holding] : scripted(host)->held())
          bytes += holding.config.customer.expected_routes * ScriptedNode::kBytesPerRoute;
        ASSERT_LE(bytes, kHostCapacity) << host;
      }
      insist_on_safety();
    });
  }
};

uint64_t seed_that_needs_room() {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    if (FullSite(seed, kBrim).dry_run({"host-0"}).contains("moved_aside")) return seed;
  }
  ADD_FAILURE() << "no drain would move anybody aside";
  return 1;
}

TEST(MakingRoom, ADrainFillsTheOtherHostsToTheBrimAsItsDryRunSaid) {
  int moved_aside = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    FullSite site(seed, kBrim);
    const Json forecast = site.dry_run({"host-0"});
    EXPECT_EQ(forecast["state"], "draining");
    site.post("drain", {"host-0"});
    EXPECT_TRUE(site.drain_becomes("done", {"host-0"}));
    EXPECT_EQ(site.moves_to_make_room(), forecast.value("moved_aside", 0));
    moved_aside += site.moves_to_make_room();
  }
  EXPECT_GT(moved_aside, 0);
}

TEST(MakingRoom, NobodyIsMovedAsideForADrainThatCannotFinish) {
  FullSite site(1, 1.02);
  EXPECT_EQ(site.dry_run({"host-0"})["state"], "blocked");
  site.post("drain", {"host-0"});
  site.run_for(10s);
  EXPECT_TRUE(site.drain_becomes("blocked", {"host-0"}, 0s));
  EXPECT_EQ(site.moves_to_make_room(), 0);
}

TEST(MakingRoom, GoesOnUnderANewLeader) {
  FullSite site(seed_that_needs_room(), kBrim);
  site.post("drain", {"host-0"});
  site.run_for(200ms);
  site.power_off(site.leader());
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}, 15s));
}

TEST(MakingRoom, IsCalledOffByUndrain) {
  FullSite site(seed_that_needs_room(), kBrim);
  site.stage.stuck_copies = {"host-1", "host-2", "host-3", "host-4"};
  site.post("drain", {"host-0"});
  site.run_for(1s);
  site.post("undrain", {"host-0"});
  EXPECT_TRUE(site.settles(1s));
  EXPECT_EQ(site.moves_to_make_room(), 0);
}

TEST(MakingRoom, OutlastsATargetWhoseCopiesStand) {
  FullSite site(seed_that_needs_room(), kBrim);
  site.stage.stuck_copies = {"host-2"};
  site.post("drain", {"host-0"});
  site.run_for(17s);
  site.stage.stuck_copies.clear();
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}, 30s));
}

// Four hosts with 112 MB each, of which small tables take about 80.
class CrumbledSite : public TestSite {
 public:
  CrumbledSite() : TestSite({.hosts = 4, .host_memory_mb = kHostMb}) {
    for (int round = 0; round < 8; ++round)
      provision(fmt::format("table-{}", round), 4, {{"expected_routes", 100'000}});
    run_for(2s);
  }
};

TEST(MakingRoom, ANewCustomerGetsItsOwnerAndThenItsShadow) {
  CrumbledSite site;
  ASSERT_EQ(site.apply({customer_config("large", 9, {{"expected_routes", 800'000}})}).status, 200);
  EXPECT_TRUE(site.settles(30s));
  EXPECT_EQ(site.with_second_copy(), 33);
}

TEST(MakingRoom, NobodyIsMovedAsideForACustomerThatCannotFit) {
  CrumbledSite site;
  const int copies = site.stage.copies;
  ASSERT_EQ(site.apply({customer_config("large", 9, {{"expected_routes", 1'300'000}})}).status, 200);
  site.run_for(10s);
  EXPECT_EQ(site.stage.copies, copies);
}

TEST(Packing, MovesAThirdCopyWhenTheOnlyRoomIsBesideTheTwin) {
  const PackingProblem problem{.free_bytes = {10, 0},
                               .copies = {{.bytes = 10, .twin = 1},
                                          {.bytes = 10, .host = 0, .twin = 0, .price = 10},
                                          {.bytes = 3, .host = 1, .price = 3},
                                          {.bytes = 10, .host = 1, .price = 10}},
                               .surcharge = [](size_t, size_t) { return 0; }};
  EXPECT_THAT(pack(problem).value(),
              testing::ElementsAre(testing::FieldsAre(3, 0), testing::FieldsAre(0, 1)));
}

TEST(Packing, GivesUpOnALargeSiteWhoseRoomIsAllInCrumbs) {
  PackingProblem problem{.free_bytes = std::vector<int64_t>(100, 9),
                         .copies = {{.bytes = 500}},
                         .surcharge = [](size_t, size_t) { return 0; }};
  for (size_t n = 0; n < 15'000; ++n) problem.copies.push_back({.bytes = 10, .host = n % 100});
  EXPECT_FALSE(pack(problem));
}

}  // namespace
}  // namespace perch::controller::test
