#include <cmath>

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

int rack_of(const Json& node) { return (node.get<std::string>().back() - '0') % 3; }

std::map<std::string, int> count_by(const Json& customers, const char* seat) {
  std::map<std::string, int> counts;
  for (const Json& customer : customers) ++counts[customer[seat]];
  return counts;
}

TEST(Placement, PutsTheThreeSeatsInThreeRacksAndSpreadsThem) {
  TestSite site({.io_nodes = 3, .hosts = 6, .racks = 3});
  site.provision("branch", 120);
  const Json customers = site.customers();
  for (const Json& c : customers) {
    EXPECT_EQ(std::set({rack_of(c["gate"]), rack_of(c["owner"]), rack_of(c["shadow"])}).size(), 3) << c;
  }
  for (const auto& [host, count] : count_by(customers, "owner")) EXPECT_NEAR(count, 20, 4) << host;
  for (const auto& [gate, count] : count_by(customers, "gate")) EXPECT_NEAR(count, 40, 12) << gate;
}

TEST(Placement, GivesEachHostFewGatesAndEachGateItsShare) {
  TestSite site({.io_nodes = 6, .hosts = 20});
  site.provision("branch", 600);
  const Json customers = site.customers();
  std::set<std::pair<std::string, std::string>> pairs;
  for (const Json& customer : customers) pairs.emplace(customer["owner"], customer["gate"]);
  EXPECT_LE(pairs.size(), 2 * 20);
  RecordProperty("host_gate_pairs", static_cast<int>(pairs.size()));
  for (const auto& [gate, count] : count_by(customers, "gate")) EXPECT_NEAR(count, 100, 30) << gate;
}

TEST(Placement, SpreadsTheShadowsOfOneHostOverAllTheOthers) {
  TestSite site({.hosts = 8});
  site.provision("branch", 70, {{"preferred_host", "host-0"}});
  EXPECT_EQ(site.node("host-0")["owners"], 70);
  for (const auto& [host, count] : count_by(site.customers(), "shadow")) EXPECT_NEAR(count, 10, 1) << host;
}

TEST(Placement, KeepsTheShadowsOfAHostInALargeSiteToAFewOthers) {
  TestSite site({.hosts = 24});
  site.provision("branch", 720);
  const Json customers = site.customers();
  std::map<std::string, std::set<std::string>> partners;
  for (const Json& customer : customers) partners[customer["owner"]].insert(customer["shadow"]);
  for (const auto& [owner, shadows] : partners) EXPECT_NEAR(shadows.size(), 9, 1) << owner;
  for (const auto& [host, count] : count_by(customers, "shadow")) EXPECT_NEAR(count, 30, 12) << host;
}

TEST(Placement, ADrainKeepsTheBusiestCustomersApart) {
  TestSite site({.hosts = 6});
  site.provision("quiet", 40);
  site.provision("busy", 4, {{"preferred_host", "host-0"}});
  for (int i = 0; i < 4; ++i) site.stage.packets_per_s[fmt::format("busy-{}", i)] = 100'000;
  site.run_for(2s);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  std::set<std::string> owners;
  for (int i = 0; i < 4; ++i) owners.insert(site.customer(fmt::format("busy-{}", i))["owner"]);
  EXPECT_EQ(owners.size(), 4);
}

// The first two customers that have the same node in that seat.
Names sharing(const Json& customers, const char* seat) {
  std::map<std::string, std::string> first;
  for (const Json& customer : customers) {
    const auto [earlier, fresh] = first.emplace(customer[seat], customer["name"]);
    if (!fresh) return {earlier->second, customer["name"]};
  }
  return {};
}

TEST(Placement, PartsBusyCustomersThatWerePlacedBeforeTheirTrafficWasKnown) {
  for (const char* seat : {"gate", "owner"}) {
    TestSite site({.io_nodes = 4, .hosts = 6});
    site.provision("branch", 60);
    const Names pair = sharing(site.customers(), seat);
    const Json before = site.customer(pair[0])[seat];
    site.stage.packets_per_s[pair[0]] = 200'000;
    site.stage.packets_per_s[pair[1]] = 150'000;
    site.run_for(25s);
    EXPECT_EQ(site.customer(pair[0])[seat], before) << "the busiest stays";
    EXPECT_NE(site.customer(pair[1])[seat], before);
    EXPECT_TRUE(site.settles());
  }
}

TEST(Placement, JudgesABusyHostAfreshOnceOtherCopiesAreOver) {
  TestSite site({.io_nodes = 4, .hosts = 6});
  site.provision("branch", 60);
  const Names pair = sharing(site.customers(), "owner");
  const Json owner = site.customer(pair[1])["owner"];
  site.stage.packets_per_s = {{pair[0], 200'000}, {pair[1], 150'000}};
  site.run_for(10s);
  for (const std::string& host : site.names("host")) site.stage.stuck_copies.insert(host);
  const std::string drained = owner == "host-0" ? "host-1" : "host-0";
  site.post("drain", {drained});
  site.run_for(10s);
  site.stage.stuck_copies.clear();
  ASSERT_TRUE(site.drain_becomes("done", {drained}));

  const auto has_left = [&] { return site.customer(pair[1])["owner"] != owner; };
  EXPECT_FALSE(site.within(14s, has_left));
  EXPECT_TRUE(site.within(5s, has_left));
}

TEST(Placement, MovesNobodyForABurstOrForALoadThatAnyMachineCarries) {
  TestSite site({.io_nodes = 4, .hosts = 6});
  site.provision("branch", 60);
  const Names pair = sharing(site.customers(), "gate");
  for (const std::string& name : pair) site.stage.packets_per_s[name] = 200'000;
  site.run_for(1500ms);
  for (const std::string& name : pair) site.stage.packets_per_s[name] = 20'000;
  site.run_for(60s);
  EXPECT_EQ(site.get("/v1/moves")["moves"], 0);
}

TEST(Placement, DoesNotHurryCustomersOffAGateThatOnlyLooksTheBusiest) {
  TestSite site({.io_nodes = 4, .hosts = 6});
  site.provision("branch", 60);
  const Names pair = sharing(site.customers(), "gate");
  const std::string gate = site.customer(pair[0])["gate"];
  site.stage.measured_capacity_pps[gate] = 400'000;
  site.stage.measured_under_load.insert(gate);
  site.run_for(5s);
  site.stage.packets_per_s = {{pair[0], 200'000}, {pair[1], 150'000}};
  const auto has_moved = [&] { return site.customer(pair[1])["gate"] != gate; };
  EXPECT_FALSE(site.within(1500ms, has_moved));
  EXPECT_TRUE(site.within(1min, has_moved)) << "a load that lasts is balanced all the same";
}

TEST(Placement, RelievesAGateAsSoonAsItSaysThatItIsBehind) {
  TestSite site({.io_nodes = 4, .hosts = 6});
  site.provision("branch", 60);
  const Names pair = sharing(site.customers(), "gate");
  const std::string gate = site.customer(pair[0])["gate"];
  site.run_for(5s);  // nothing moves to a node that has only just come up
  site.stage.packets_per_s = {{pair[0], 200'000}, {pair[1], 150'000}};
  site.stage.behind.insert(gate);
  EXPECT_TRUE(site.within(1500ms, [&] { return site.customer(pair[1])["gate"] != gate; }));
  EXPECT_EQ(site.customer(pair[0])["gate"], gate);
}

TEST(Placement, EvensOutSkewedTrafficAndThenRests) {
  TestSite site({.io_nodes = 8, .hosts = 10});
  site.provision("branch", 400);
  uint32_t total = 0;
  for (uint32_t rank = 1; rank <= 400; ++rank) {
    total += site.stage.packets_per_s[fmt::format("branch-{}", rank * 7 % 400)] =
        100'000 / std::pow(rank, 0.8);
  }
  const auto busiest = [&](const char* seat) {
    std::map<std::string, uint32_t> loads;
    for (const Json& customer : site.customers())
      loads[customer[seat]] += site.stage.packets_per_s[customer["name"]];
    return std::ranges::max_element(loads, {}, [](const auto& entry) { return entry.second; })->second;
  };
  ASSERT_GT(busiest("gate"), total / 8 * 1.3);
  site.run_for(40s);
  EXPECT_LT(busiest("gate"), total / 8 * 1.2);
  EXPECT_LT(busiest("owner"), total / 10 * 1.2);

  const Json moves = site.get("/v1/moves")["moves"];
  RecordProperty("moves", moves.get<int>());
  site.run_for(60s);
  EXPECT_EQ(site.get("/v1/moves")["moves"], moves);
}

TEST(Placement, StartsNewCustomersAFewAtATime) {
  TestSite site;
  for (const std::string& host : site.names("host")) site.machine(host).pause();
  std::vector<Json> configs;
  for (uint32_t n = 0; n < 300; ++n)
    configs.push_back(customer_config(fmt::format("branch-{}", n), 1000 + n));
  ASSERT_EQ(site.apply(configs).status, 200);
  site.run_for(200ms);
  EXPECT_EQ(count_by(site.customers(), "state")["unplaced"], 300 - 96);
  for (const std::string& host : site.names("host")) site.machine(host).resume();
  EXPECT_TRUE(site.settles(3s));
}

TEST(Placement, NewCustomersThatWaitForAFenceHoldUpNoOthers) {
  TestSite site({.hosts = 2});
  ASSERT_TRUE(site.settles());
  site.isolate({"io-0", "host-0"});
  std::vector<Json> configs;
  for (uint32_t n = 0; n < 400; ++n)
    configs.push_back(customer_config(fmt::format("branch-{}", n), 1000 + n));
  ASSERT_EQ(site.apply(configs).status, 200);
  site.run_for(10s);
  auto states = count_by(site.customers(), "state");
  EXPECT_GE(states["waiting"], 96);
  EXPECT_EQ(states["waiting"] + states["serving"], 400);
}

// With three racks, a gate that is relieved can only go to its shadow's.
TEST(Placement, AGateThatLeftForItsLoadIsNotSentBackForItsRack) {
  TestSite site({.io_nodes = 3, .hosts = 6, .racks = 3});
  site.provision("acme", 30);
  site.run_for(30s);
  for (const Json& customer : site.customers())
    site.stage.packets_per_s[customer["name"]] = customer["gate"] == "io-2" ? 20'000 : 2'000;
  site.run_for(60s);
  std::map<std::string, int> moves;
  const Json events = site.get("/v1/events?kind=moved")["events"];
  for (const Json& event : events) moves[event["customer"]] += event["what"] == "gate" ? 1 : 0;
  EXPECT_THAT(moves, testing::Contains(testing::Pair(testing::_, 1)));
  EXPECT_THAT(moves, testing::Each(testing::Pair(testing::_, testing::Le(1))));
  for (const Json& customer : site.customers()) {
    std::set<Json> racks;
    for (const char* seat : {"gate", "owner", "shadow"}) racks.insert(site.node(customer[seat])["rack"]);
    EXPECT_EQ(racks.size(), 3u) << customer["name"];
  }
}

TEST(Placement, PutsNoNewCustomersOnTheFewNodesThatABusyLeaderStillHears) {
  TestSite site({.hosts = 6});
  const Names unheard{"host-2", "host-3", "host-4", "host-5"};
  for (const std::string& host : unheard) site.machine(host).pause();
  site.run_for(700ms);
  std::vector<Json> configs;
  for (uint32_t n = 0; n < 60; ++n) configs.push_back(customer_config(fmt::format("branch-{}", n), 1000 + n));
  ASSERT_EQ(site.apply(configs).status, 200);
  site.run_for(1s);
  for (const std::string& host : unheard) site.machine(host).resume();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(count_by(site.customers(), "owner").size(), 6);
}

TEST(Placement, LeavesACustomerOutRatherThanOverfillAHost) {
  TestSite site({.hosts = 2, .host_memory_mb = 256});
  site.provision("fits", 1, {{"expected_routes", 900'000}});
  ASSERT_EQ(site.apply({customer_config("huge", 1, {{"expected_routes", 2'000'000}})}).status, 200);
  site.run_for(20s);
  EXPECT_EQ(site.customer("huge")["state"], "unplaced");
  EXPECT_THAT(site.get("/v1/status")["problems"][0]["message"],
              testing::HasSubstr("no host has 191 MB free"));
}

TEST(Placement, RefillsAGateThatComesBackEmptyButMovesNoneForAFlood) {
  TestSite site;
  site.provision("branch", 200);
  site.stage.packets_per_s["branch-0"] = 1'000'000;
  site.run_for(10s);
  EXPECT_EQ(site.get("/v1/moves")["moves"], 0);

  site.machine("io-0").kill();
  site.run_for(2s);
  site.start("io-0");
  site.run_for(10s);
  EXPECT_GE(site.node("io-0")["gates"], 60);
  EXPECT_EQ(site.get("/v1/moves")["moves"], site.node("io-0")["gates"]);
}

TEST(Placement, AHostThatOutgrowsItsMemoryShedsShadows) {
  TestSite site({.hosts = 4, .host_memory_mb = 160});
  site.provision("branch", 8, {{"preferred_host", "host-0"}});
  const std::string shadow = site.customer("branch-0")["shadow"];
  site.provision("grower", 1, {{"preferred_host", shadow}});
  site.run_for(3s);
  ASSERT_EQ(site.apply({customer_config("grower-0", 10'008,
                                        {{"preferred_host", shadow}, {"expected_routes", 2'400'000}})})
                .status,
            200);
  site.run_for(5s);
  EXPECT_EQ(site.node(shadow)["shadows"], 0);
  EXPECT_EQ(site.with_second_copy(), 9);
}

TEST(Placement, GivesUpAShadowThatWouldBurstItsHostAndHasNowhereToGo) {
  TestSite site({.hosts = 2, .host_memory_mb = 160});
  site.provision("near", 1, {{"preferred_host", "host-0"}});
  site.provision("far", 1, {{"preferred_host", "host-1"}});
  ASSERT_EQ(site.apply({customer_config("near-0", 10'000,
                                        {{"preferred_host", "host-0"}, {"expected_routes", 2'400'000}}),
                        customer_config("far-0", 10'001,
                                        {{"preferred_host", "host-1"}, {"expected_routes", 2'400'000}})})
                .status,
            200);
  site.run_for(10s);
  EXPECT_EQ(site.served(), 2);
  EXPECT_EQ(site.with_second_copy(), 0);
}

TEST(Placement, GivesNoSeatToANodeOfAFormatThatTheSiteCannotUse) {
  TestSite site({.hosts = 5, .newer_format = {"host-4"}});
  site.provision("branch", 20);
  EXPECT_EQ(site.node("host-4")["holds"], 0);
  EXPECT_THAT(site.move("branch-0", "host-4").message(), testing::HasSubstr("speaks formats 8-8"));
}

TEST(Placement, GivesShadowsAsSoonAsThereIsASecondHost) {
  TestSite site({.hosts = 2});
  site.machine("host-1").kill();
  ASSERT_EQ(site.apply({customer_config("acme", 1)}).status, 200);
  ASSERT_TRUE(site.within(5s, [&] { return site.customer("acme")["state"] == "serving"; }));
  site.start("host-1");
  EXPECT_TRUE(site.settles(3s));
}

TEST(Placement, APreferredHostGetsItsCustomerBackOnlyAfterAFalseAlarm) {
  TestSite site;
  site.provision("acme", 1, {{"preferred_host", "host-2"}});
  site.machine("host-2").pause();
  site.run_for(3s);
  EXPECT_NE(site.customer("acme-0")["owner"], "host-2");
  site.machine("host-2").resume();
  EXPECT_TRUE(site.within(5s, [&] { return site.customer("acme-0")["owner"] == "host-2"; }));

  site.post("drain", {"host-2"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-2"}));
  site.post("undrain", {"host-2"});
  site.run_for(10s);
  EXPECT_NE(site.customer("acme-0")["owner"], "host-2");
}

}  // namespace
}  // namespace perch::controller::test
