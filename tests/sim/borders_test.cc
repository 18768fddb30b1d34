// What the backbone sees of a site with borders, through each kind of failure.

#include "lab/scenario/parse.h"
#include "operations_fixture.h"
#include "play.h"

namespace perch::sim {
namespace {

class BehindBorders : public OperationsTest {
 protected:
  explicit BehindBorders(uint32_t customers = 1, uint32_t pairs = 1)
      : OperationsTest(with_borders(equal_customers(customers, 500), pairs), {.io_nodes = 4, .hosts = 8}) {}

  static lab::Scenario with_borders(lab::Scenario scenario, uint32_t pairs = 1) {
    scenario.fleet.backbone = lab::Backbone::borders;
    scenario.fleet.border_pairs = pairs;
    return scenario;
  }

  void SetUp() override {
    start_customers();
    timeline.run_for(2s);
  }

  Names nodes_of(const std::string& sandbox, const Names& seats = {"owner", "shadow"}) {
    const Json placed = call("GET", "customers/" + sandbox);
    Names nodes;
    for (const std::string& seat : seats) nodes.push_back(placed.at(seat));
    return nodes;
  }

  // Each is back at once, and so proves that its copy is gone.
  void reboot(const Names& nodes) {
    for (const std::string& node : nodes) machine(node).power_off();
    timeline.run_for(1s);
    for (const std::string& node : nodes) machine(node).start();
    timeline.run_for(3s);
    ASSERT_TRUE(settles()) << admin.complaint();
  }

  lab::Figures finish() {
    outside.shard().stop_load(timeline.now());
    timeline.run_until(1min, [&] { return outside.shard().progress().quiet(); });
    lab::Figures total = outside.shard().finish(timeline.now()).total();
    EXPECT_EQ(total.wrong_routes + total.packets_misdelivered + total.stale_accepted, 0U);
    return total;
  }
};

class BehindThreePairs : public BehindBorders {
 protected:
  BehindThreePairs() : BehindBorders(2, 3) {}  // the third has no customer
};

TEST_F(BehindThreePairs, PatchingEveryHostTellsNobodyAnything) {
  for (Machine* node : site.hosts()) {
    drain({node->name()});
    ASSERT_TRUE(becomes("nodes/" + node->name(), "/drain/state", "done"));
    reboot({node->name()});
  }
  expect_that_nobody_noticed();
}

TEST_F(BehindThreePairs, ABorderThatHasLostBothHostsWaitsOnlyForItsOwnClients) {
  reboot(nodes_of("border:2a"));
  EXPECT_EQ(call("GET", "customers/border:2a")["state"], "serving");
  EXPECT_EQ(finish().packets_lost, 0U);
}

TEST_F(BehindBorders, PatchingEveryNodeTellsNobodyAnything) {
  for (const Site::Machines* role : {&site.hosts(), &site.io_nodes()}) {
    for (Machine* node : *role) {
      drain({node->name()});
      ASSERT_TRUE(becomes("nodes/" + node->name(), "/drain/state", "done"));
      reboot({node->name()});
    }
  }
  expect_that_nobody_noticed();
}

class SlowCopyOfABorder : public OperationsTest {
 protected:
  SlowCopyOfABorder() : OperationsTest(scenario(), {.io_nodes = 2, .hosts = 6, .copy_bytes_per_s = 10'000}) {}

  static lab::Scenario scenario() {
    lab::Scenario scenario = equal_customers(1, 20'000);
    scenario.fleet.backbone = lab::Backbone::borders;
    scenario.load = {.pps = 100, .size_bytes = 128, .churn_per_s = 20};
    return scenario;
  }
};

TEST_F(SlowCopyOfABorder, EndsInAMove) {
  start_customers();
  const std::string owner = call("GET", "customers/border:a").at("owner");
  const Time began = timeline.now();
  drain({owner});
  EXPECT_TRUE(timeline.run_until(
      200s, [&] { return call("GET", "nodes/" + owner)["drain"]["state"] == "done"; }, 1s));
  EXPECT_GT(timeline.now() - began, 30s) << "the copy is too quick to show anything";
  EXPECT_EQ(call("GET", "moves").at("moves_failed"), 0);
  EXPECT_EQ(outside.shard().progress().session_resets, 0U);
}

TEST(TheLab, WaitsForADrainWhoseOnlyCopyIsSlow) {
  const Result<lab::Scenario> scenario = lab::parse_scenario(R"(
name: slow-copy
seed: 1
fleet: {controllers: 1, io_nodes: 2, hosts: 6, backbone: borders}
customers: [{group: c, count: 1, routes: 28000, sessions: 3}]
load: {pps: 100}
steps: [{at_s: 5, drain: [host-0]}]
run_s: 10
expect_at_least: {drain_s: 38}
)",
                                                             "slow-copy.yaml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Result<lab::Report> report = play(*scenario, {.copy_bytes_per_s = 10'000});
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(violations_of(*report), std::vector<std::string>{});
}

TEST_F(BehindBorders, ABorderWithNoPeerOutsideIsNotReplacedWhileItsHostsStall) {
  Json config = call("GET", "site").at("config");
  config["borders"].erase("peers");
  ASSERT_TRUE(call("POST", "apply", {{"site", config}}).contains("revision"));
  timeline.run_for(5s);
  const Names hosts = nodes_of("border:a");
  for (const std::string& host : hosts) machine(host).pause();
  timeline.run_for(3s);
  for (const std::string& host : hosts) machine(host).resume();
  timeline.run_for(20s);
  EXPECT_EQ(call("GET", "customers/c-0").at("resets"), 0);
}

TEST_F(BehindBorders, TheCrashOfAnyOneNodeOfABorderTellsNobodyAnything) {
  for (const char* seat : {"owner", "shadow", "gate", "standby"}) reboot(nodes_of("border:a", {seat}));
  const lab::Figures total = finish();
  EXPECT_EQ(total.session_resets + total.backbone_updates + total.customer_updates, 0U);
}

TEST_F(BehindBorders, ACustomerThatLosesBothHostsTellsTheBackboneNothing) {
  reboot(nodes_of("c-0"));
  const lab::Figures total = finish();
  EXPECT_GT(total.session_resets, 0U);
  EXPECT_EQ(total.backbone_updates, 0U);
}

TEST_F(BehindBorders, ACustomerWhoseGateAndOwnerStaySilentIsWithdrawnByTheDeadline) {
  const Names lost = nodes_of("c-0", {"gate", "owner"});
  for (const std::string& node : lost) machine(node).power_off();
  timeline.run_for(118s);
  ASSERT_NE(call("GET", customer).at("state"), "serving");
  outside.shard().stop_load(timeline.now());
  const lab::Figures total = outside.shard().finish(timeline.now()).total();
  EXPECT_GT(total.backbone_withdrawals, 0U);
  EXPECT_GT(total.longest_stale, 0s);
  EXPECT_LT(total.longest_stale, 110s) << "until the reflectors held none of its routes";
}

TEST_F(BehindBorders, BordersThatLoseBothHostsCostNoRouteAndNoPacket) {
  reboot(nodes_of("border:a"));
  Names all = nodes_of("border:a");
  std::ranges::copy(nodes_of("border:b"), std::back_inserter(all));
  reboot(all);
  const lab::Figures total = finish();
  EXPECT_GT(total.backbone_updates, 0U);
  EXPECT_EQ(total.backbone_withdrawals + total.customer_updates + total.packets_lost, 0U);
}

// The sessions cross the core circuit, which both sides still reach.
TEST_F(BehindBorders, APartitionBetweenASandboxAndBothBordersResetsNothing) {
  const Names side = nodes_of("c-0", {"owner", "shadow", "gate", "standby"});
  empty(nodes_of("c-0", {"gate", "standby"}));
  call("POST", customer + "/move", {{"to", side[2]}});
  ASSERT_TRUE(settles());
  Names rest;
  for (const Machine* node : site.all()) {
    if (std::ranges::count(side, node->name()) == 0) rest.push_back(node->name());
  }
  cut(side, rest);
  timeline.run_for(90s);
  expect_that_nobody_noticed();
}

class TwoBehindBorders : public BehindBorders {
 protected:
  TwoBehindBorders() : BehindBorders(2) {}

  void lose_power(const Names& nodes) {
    for (const std::string& node : nodes) machine(node).power_off();
    timeline.run_for(1s);
    for (const std::string& node : nodes) machine(node).start();
  }
};

// A neighbour that is always away keeps the customer recovering from its first crash.
TEST_F(TwoBehindBorders, ARestartedBorderDatesItsEndOfRibByACustomersSecondCrash) {
  outside.shard().stop_load(timeline.now());
  Json config = call("GET", "customers/c-0").at("config");
  Json absent = config["neighbours"][0];
  absent["address"] = "192.168.77.2";
  config["circuits"][0]["addresses"].push_back("192.168.77.1/24");
  config["neighbours"].push_back(absent);
  const Json applied = call("POST", "apply", {{"customers", Json::array({config})}});
  ASSERT_TRUE(applied.contains("revision")) << applied;
  timeline.run_for(2s);
  ASSERT_FALSE(std::ranges::is_permutation(nodes_of("c-0"), nodes_of("border:a")));
  lose_power(nodes_of("c-0"));
  timeline.run_for(80s);

  outside.shard().set_running(timeline.now(), {.role = lab::Role::customers}, lab::Running::killed);
  ASSERT_FALSE(std::ranges::is_permutation(nodes_of("c-0"), nodes_of("border:a")));
  lose_power(nodes_of("c-0"));
  timeline.run_for(55s);
  Names hosts;
  for (const Machine* host : site.hosts()) hosts.push_back(host->name());
  lose_power(hosts);
  const auto has_ended_table = [&] {
    return call("GET", "customers/border:a/show/peers")["peers"][0]["session"]["end_of_rib_sent"];
  };
  timeline.run_for(10s);
  EXPECT_EQ(has_ended_table(), false);
  timeline.run_for(15s);
  EXPECT_EQ(has_ended_table(), true);
}

}  // namespace
}  // namespace perch::sim
