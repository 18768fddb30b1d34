// Placement plans for the loss of a node or a rack, and the site says what it would be short of.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kHeavy = 12;
constexpr uint32_t kHeavyPps = 100'000;

int rack_of(const Json& node, int racks) {
  const std::string name = node;
  return std::stoi(name.substr(name.find('-') + 1)) % racks;
}

// The most that any node would carry, with any one rack lost.
uint32_t worst_load(TestSite& site, const char* seat, const char* backup, int racks) {
  const Json customers = site.customers();
  uint32_t worst = 0;
  for (int lost = 0; lost < racks; ++lost) {
    std::map<std::string, uint32_t> loads;
    for (const Json& customer : customers) {
      uint32_t& load = loads[customer[rack_of(customer[seat], racks) == lost ? backup : seat]];
      load += site.stage.packets_per_s[customer["name"]];
      worst = std::max(worst, load);
    }
  }
  return worst;
}

// Three on each of the four nodes, and as far as possible with one backup for the three.
void make_heavy_with_shared_backups(TestSite& site, const char* seat, const char* backup) {
  std::map<std::string, std::map<std::string, Names>> by_nodes;
  for (const Json& customer : site.customers())
    by_nodes[customer[seat]][customer[backup]].push_back(customer["name"]);
  for (const auto& [node, by_backup] : by_nodes) {
    const Names names =
        std::ranges::max_element(by_backup, {}, [](const auto& each) { return each.second.size(); })->second;
    for (size_t i = 0; i < kHeavy / 4; ++i) site.stage.packets_per_s[names.at(i)] = kHeavyPps;
  }
}

void set_traffic(TestSite& site, uint32_t packets_per_s) {
  for (const Json& customer : site.customers()) site.stage.packets_per_s[customer["name"]] = packets_per_s;
  site.run_for(5s);
}

Json dry_run(TestSite& site, const Names& nodes) {
  return site.call("POST", "/v1/drain?dry_run=true", {{"nodes", nodes}}).body;
}

TEST(Headroom, TheStandbysOfHeavyCustomersAreSpreadAndThenRest) {
  TestSite site({.io_nodes = 4, .hosts = 4});
  site.provision("branch", 60);
  make_heavy_with_shared_backups(site, "gate", "standby");
  ASSERT_EQ(worst_load(site, "gate", "standby", 4), 6 * kHeavyPps);
  site.run_for(15s);
  EXPECT_EQ(worst_load(site, "gate", "standby", 4), 4 * kHeavyPps);
  site.run_for(60s);
  const Json before = site.get("/v1/events")["last"];
  site.run_for(30s);
  EXPECT_EQ(site.get("/v1/events")["last"], before);
}

TEST(Headroom, SoAreTheirShadows) {
  TestSite site({.io_nodes = 4, .hosts = 4});
  site.provision("branch", 60);
  make_heavy_with_shared_backups(site, "owner", "shadow");
  ASSERT_EQ(worst_load(site, "owner", "shadow", 4), 6 * kHeavyPps);
  site.run_for(30s);
  EXPECT_EQ(worst_load(site, "owner", "shadow", 4), 4 * kHeavyPps);
}

TEST(Headroom, ADrainDoesNotLeaveAllItsLoadToTheOtherGateOfItsRack) {
  TestSite site({.io_nodes = 6, .hosts = 6, .racks = 3});
  site.provision("branch", 120);
  set_traffic(site, 10'000);
  site.post("drain", {"io-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"io-0"}));
  for (const std::string& name : site.names("io"))
    EXPECT_LE(site.node(name)["gates"], 1.25 * 120 / 5) << name;
}

TEST(Headroom, ASmallNodeIsGivenNoMoreThanItCanCarry) {
  TestSite site({.io_nodes = 4, .hosts = 4, .capacity_pps = {{"io", 1'000'000}, {"io-3", 200'000}}});
  site.provision("branch", 80);
  set_traffic(site, 10'000);
  site.run_for(15s);
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy") << site.get("/v1/status");
  site.post("drain", {"io-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"io-0"}));
  EXPECT_THAT(dry_run(site, {"io-0"})["short"], IsEmpty());
}

TEST(Headroom, TheStatusGoesByThePresentLoadAndADryRunByThePeak) {
  TestSite site({.io_nodes = 4, .hosts = 4, .racks = 4, .capacity_pps = {{"io", 500'000}}});
  site.provision("branch", 80);
  set_traffic(site, 10'000);
  EXPECT_THAT(dry_run(site, {"io-0", "host-0"})["short"], IsEmpty());

  set_traffic(site, 20'000);
  const Json problems = site.get("/v1/status")["problems"];
  ASSERT_EQ(problems.size(), 1) << problems;
  EXPECT_EQ(problems[0]["kind"], "no_headroom");
  EXPECT_THAT(problems[0]["message"], HasSubstr("packets/s, and can carry 500000"));

  set_traffic(site, 100);
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
  const Json answer = dry_run(site, {"io-0", "host-0"});
  ASSERT_EQ(answer["short"].size(), 1) << answer;
  EXPECT_EQ(answer["short"][0]["resource"], "packets");
  EXPECT_GE(answer["short"][0]["needed"], 80 * 20'000 / 2);
  EXPECT_EQ(answer["unrated"], Json({"host-1", "host-2", "host-3"}));
  EXPECT_EQ(site.post("drain", {"io-0", "host-0"}).body["short"], answer["short"]);
  EXPECT_TRUE(site.drain_becomes("done", {"io-0", "host-0"})) << "the operator decides";
}

TEST(Headroom, ADryRunNamesMemoryTablesAndNodes) {
  TestSite site({.io_nodes = 4, .hosts = 4, .host_memory_mb = 256});
  site.stage.table_capacity_bytes = 160 << 20;
  site.provision("large", 16, {{"expected_routes", 280'000}});
  EXPECT_THAT(site.get("/v1/status").value("lacks", ""), testing::Not(HasSubstr("spare memory")));
  const auto resources = [&](const Names& nodes) {
    Names found;
    const Json answer = dry_run(site, nodes);
    for (const Json& shortage : answer["short"]) found.push_back(shortage["resource"]);
    return found;
  };
  EXPECT_EQ(resources({"host-0"}), Names{"memory"});
  EXPECT_EQ(resources({"io-0"}), Names{"tables"});
  EXPECT_EQ(resources({"io-0", "io-1", "io-2"}), Names{"nodes"});

  site.stage.table_capacity_bytes = 120 << 20;
  site.run_for(1s);
  EXPECT_THAT(site.get("/v1/status").value("lacks", ""),
              HasSubstr("MB for tables to protect every customer again"));
}

}  // namespace
}  // namespace perch::controller::test
