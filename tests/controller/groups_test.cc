// Placement groups bound the peers of each node, and hold nothing up.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

constexpr std::array kMembers{"gate", "standby", "owner", "shadow"};

// The most other nodes with which any shares a customer.
size_t most_peers(const Json& customers) {
  std::map<std::string, std::set<std::string>> peers;
  for (const Json& customer : customers) {
    for (const char* one : kMembers) {
      for (const char* other : kMembers) peers[customer[one]].insert(customer[other]);
    }
  }
  return std::ranges::max_element(peers, {}, [](const auto& each) { return each.second.size(); })
             ->second.size() -
         1;
}

Names group_of(TestSite& site, int group) {
  Names names;
  const Json answer = site.get("/v1/nodes");
  for (const Json& node : answer["nodes"]) {
    if (node.value("group", -1) == group) names.push_back(node["name"]);
  }
  return names;
}

TEST(Groups, EachNodeHasFifteenPeersAlsoAfterADrainAndACrash) {
  TestSite site({.controllers = 1, .io_nodes = 24, .hosts = 24, .racks = 4});
  site.provision("branch", 480);
  EXPECT_LE(most_peers(site.customers()), 15);
  site.post("drain", {"io-0", "host-1"});
  ASSERT_TRUE(site.drain_becomes("done", {"io-0", "host-1"}));
  site.machine("host-2").kill();
  site.run_for(1s);
  ASSERT_TRUE(site.settles());
  EXPECT_LE(most_peers(site.customers()), 15);
}

TEST(Groups, AWholeGroupCanBeDrainedAndIsFilledAgain) {
  TestSite site({.controllers = 1, .io_nodes = 12, .hosts = 18, .racks = 3});
  site.provision("branch", 90);
  Names group = group_of(site, 0);
  ASSERT_EQ(group.size(), 15);
  site.post("drain", group);
  ASSERT_TRUE(site.drain_becomes("done", group));
  site.post("undrain", group);
  std::erase_if(group, [](const std::string& name) { return name.starts_with("io"); });
  site.post("refill", group);
  site.run_for(6s);
  for (const std::string& host : group) EXPECT_GE(site.node(host)["owners"], 3) << host;
  EXPECT_EQ(site.stage.cold_starts, 0);
}

TEST(Groups, TheCustomersOfASwitchShareFewGates) {
  constexpr uint32_t kSwitches = 60;
  TestSite site({.controllers = 1, .io_nodes = 12, .hosts = 18, .racks = 3});
  std::vector<Json> configs;
  std::map<std::string, uint32_t> switch_of;
  Random random{1};
  for (uint32_t n = 0; n < 10 * kSwitches; ++n) {
    const std::string name = fmt::format("branch-{}", n);
    switch_of[name] = static_cast<uint32_t>(random.below(kSwitches));
    configs.push_back(customer_config(name, 1000 + n));
    configs.back()["circuits"][0]["switches"] = {fmt::format("198.51.100.{}", 1 + switch_of[name])};
  }
  ASSERT_EQ(site.apply(configs).status, 200);
  ASSERT_TRUE(site.settles());
  std::set<std::pair<uint32_t, std::string>> pairs;
  for (const Json& customer : site.customers()) pairs.emplace(switch_of[customer["name"]], customer["gate"]);
  RecordProperty("pairs", static_cast<int>(pairs.size()));
  EXPECT_LE(pairs.size(), 4.5 * kSwitches) << "by chance, each switch would have seven gates";
}

}  // namespace
}  // namespace perch::controller::test
