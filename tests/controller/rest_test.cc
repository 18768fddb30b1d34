// The leader's work follows what has changed. chaos_test.cc holds that it misses nothing under faults.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(Rest, AQuietSiteUnderTrafficIsPlannedOnceAMinuteAndSendsNoEntry) {
  constexpr int kCustomers = 120;
  TestSite site({.io_nodes = 3, .hosts = 6, .racks = 3});
  site.provision("branch", kCustomers);
  const std::string leader = site.leader();
  site.run_for(10s);
  const int64_t plans = site.metric(leader, "plans_total");
  const int entries = site.stage.entries_reported;
  for (uint32_t second = 1; second <= 20; ++second) {
    for (int i = 0; i < kCustomers; ++i) site.stage.packets_per_s[fmt::format("branch-{}", i)] = 500 + second;
    site.run_for(1s);
  }
  EXPECT_LE(site.metric(leader, "plans_total") - plans, kCustomers / 2);
  EXPECT_EQ(site.stage.entries_reported, entries);
  site.run_for(1s);
  EXPECT_EQ(site.customer("branch-7")["packets_per_s"], 520);
}

TEST(Rest, AMoveHasOnlyItsOwnCustomerPlanned) {
  TestSite site({.io_nodes = 3, .hosts = 6});
  site.provision("branch", 240);
  const std::string leader = site.leader();
  site.run_for(10s);
  const int64_t plans = site.metric(leader, "plans_total");
  ASSERT_EQ(site.move("branch-0", "").status, 200);
  site.run_for(6s);
  EXPECT_EQ(site.get("/v1/moves")["moves"], 1);
  EXPECT_LE(site.metric(leader, "plans_total") - plans, 60);
  EXPECT_EQ(site.metric(leader, "customers_unsettled"), 0);
}

TEST(Rest, AFullSweepFindsNothingWhileARackLeavesReturnsAndIsRefilled) {
  TestSite site({.io_nodes = 3, .hosts = 6, .racks = 3, .resync_s = 1});
  site.provision("branch", 60);
  const Names rack{"io-0", "host-0", "host-3"};
  const std::vector<std::function<void()>> steps{[] {},
                                                 [&] { site.post("drain", rack); },
                                                 [&] { site.post("undrain", rack); },
                                                 [&] {
                                                   site.post("refill", {"host-0", "host-3"});
                                                 },
                                                 [&] { site.machine("io-1").kill(); },
                                                 [&] { site.start("io-1"); }};
  for (const auto& step : steps) {
    step();
    site.run_for(10s);
    EXPECT_EQ(site.metric(site.leader(), "customers_unsettled"), 0);
    EXPECT_EQ(site.metric(site.leader(), "found_by_resync_total"), 0);
  }
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
}

}  // namespace
}  // namespace perch::controller::test
