// A leader that is slow or hears badly may cost time, and nothing else.

#include "test_site.h"

namespace perch::controller::test {
namespace {

Names members_of(TestSite& site, const std::string& name) {
  const Json customer = site.customer(name);
  return {customer["gate"], customer["owner"], customer["shadow"]};
}

Names workers_of(const TestSite& site) {
  Names nodes = site.names("io");
  std::ranges::copy(site.names("host"), std::back_inserter(nodes));
  return nodes;
}

bool advises_a_fence(TestSite& site) {
  const std::string status = site.get("/v1/status").dump();
  return status.find("perch fence") != std::string::npos || status.find("fence them") != std::string::npos;
}

TEST(SlowLeader, OneThatHearsNobodyBlamesNobody) {
  TestSite site({.io_nodes = 3});
  site.provision("acme", 1);
  const Json acme = site.customer("acme-0");
  Names others = workers_of(site);
  site.cut(site.names("controller"), others);
  site.run_for(10s);
  EXPECT_FALSE(advises_a_fence(site));

  // The first node that it hears again knows nothing of the customer.
  std::erase_if(others, [&](const std::string& node) {
    return node.starts_with("io") && node != acme["gate"] && node != acme["standby"];
  });
  site.heal();
  site.cut(site.names("controller"), others);
  ASSERT_TRUE(site.within(10s, [&] { return site.get("/v1/status")["io_nodes"]["ready"] == 1; }));
  site.run_for(1s);
  EXPECT_FALSE(advises_a_fence(site));
  site.heal();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.customer("acme-0")["epoch"], 2);
}

TEST(SlowLeader, ANodeThatAnotherHearsIsNotFenced) {
  TestSite site({.io_nodes = 3});
  site.provision("acme", 1);
  const Names members = members_of(site, "acme-0");
  site.cut(site.names("controller"), members);  // the standby still hears them
  site.run_for(10s);
  EXPECT_FALSE(advises_a_fence(site));
  EXPECT_EQ(site.post("fence", {members[1]}).status, 409);
  EXPECT_EQ(site.served(), 1);
}

TEST(SlowLeader, ATermThatItsGateReportsOpenIsNeverOverdue) {
  TestSite site;
  site.stage.hung_targets = {"host-0"};
  ASSERT_EQ(site.apply({customer_config("acme", 1, {{"preferred_host", "host-0"}})}).status, 200);
  site.run_for(100ms);
  site.cut(site.names("controller"), {"host-0"});
  site.stage.hung_targets.clear();
  site.run_for(20s);
  EXPECT_EQ(site.served(), 1);
  site.heal();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.customer("acme")["epoch"], 2);
  EXPECT_EQ(site.get("/v1/moves")["repairs"], 0);
}

TEST(SlowLeader, CallingOffAHandoverIsNoRepair) {
  TestSite site({.hosts = 3});
  site.provision("acme", 1);
  site.stage.hung_targets = {"host-0", "host-1", "host-2"};
  site.move("acme-0", "");
  ASSERT_TRUE(site.within(5s, [&] { return site.get("/v1/moves")["moves_failed"] == 1; }));
  site.stage.hung_targets.clear();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.get("/v1/moves")["repairs"], 0);
}

TEST(SlowLeader, ADrainGoesOnAtItsPace) {
  using Pace = std::pair<Duration, Duration>;
  for (const auto& [stalls, runs] : {Pace{180ms, 1ms}, Pace{900ms, 3ms}, Pace{1400ms, 1ms},
                                     Pace{1400ms, 30ms}, Pace{2500ms, 60ms}, Pace{4s, 150ms}}) {
    SCOPED_TRACE(fmt::format("it stalls for {} ms and runs for {}", stalls / 1ms, runs / 1ms));
    TestSite site({.controllers = 1, .io_nodes = 3, .hosts = 5});
    site.pauses_etcd = runs > 3ms;  // or no write could ever commit
    site.provision("branch", 30);
    ASSERT_EQ(site.post("drain", {"host-0", "io-0"}).status, 200);
    sim::Machine& leader = site.machine("controller-0");
    const auto is_empty = [&](const char* node) { return site.scripted(node)->held().empty(); };
    for (int turns = 0; turns < 200 && !(is_empty("host-0") && is_empty("io-0")); ++turns) {
      leader.pause();
      site.run_for(stalls);
      leader.resume();
      site.run_for(runs);
      ASSERT_EQ(site.served(), 30);
    }
    EXPECT_TRUE(is_empty("host-0") && is_empty("io-0"));
    ASSERT_TRUE(site.settles());
    EXPECT_EQ(site.get("/v1/moves")["repairs"], 0);
    EXPECT_EQ(site.get("/v1/moves")["moves_failed"], 0);
  }
}

}  // namespace
}  // namespace perch::controller::test
