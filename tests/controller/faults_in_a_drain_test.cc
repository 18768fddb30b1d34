// What the leader says of a drain and its customers stays true when other nodes fail meanwhile.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(FaultInADrain, TheLossOfTheNewStandbyBlocksItUntilThereIsAnother) {
  for (const bool is_fenced : {false, true}) {
    TestSite site({.io_nodes = 3});
    site.provision("c", 1);
    const std::string gate = site.customer("c-0")["gate"];
    site.post("drain", {gate});
    ASSERT_TRUE(site.within(10s, [&] { return site.customer("c-0")["gate"] != gate; }));
    const std::string standby = site.customer("c-0")["standby"];
    site.power_off(standby);
    site.run_for(5s);
    if (is_fenced) site.post("fence", {standby});
    site.run_for(5s);
    EXPECT_EQ(site.node(gate)["drain"]["state"], "blocked");
    site.replace_leader();
    site.run_for(5s);
    EXPECT_THAT(site.node(gate)["drain"]["blocked"].dump(), testing::HasSubstr("standby"));

    site.start(standby);
    EXPECT_TRUE(site.drain_becomes("done", {gate}));
  }
}

TEST(FaultInADrain, TheLossOfAHostThatTookACopyBlocksItUntilThereIsAnother) {
  for (const char* seat : {"owner", "shadow"}) {
    for (const bool has_new_leader : {false, true}) {
      TestSite site({.hosts = 3});
      site.provision("c", 1);
      const std::string host = site.customer("c-0")["owner"];
      site.post("drain", {host});
      ASSERT_TRUE(site.drain_becomes("done", {host}));
      site.run_for(1s);
      if (has_new_leader) site.replace_leader();
      site.run_for(5s);
      const std::string lost = site.customer("c-0")[seat];
      site.power_off(lost);
      site.run_for(1s);
      EXPECT_NE(site.node(host)["drain"]["state"], "done");
      site.run_for(10s);
      EXPECT_THAT(site.node(host)["drain"]["blocked"].dump(), testing::HasSubstr("shadow"));

      site.start(lost);
      EXPECT_TRUE(site.drain_becomes("done", {host}));
      EXPECT_EQ(site.customer("c-0")["shadow_in_step"], true);
    }
  }
}

TEST(FaultInADrain, OfANodeThatDoesNotReportSaysSo) {
  for (const char* seat : {"owner", "shadow", "gate", "standby"}) {
    SCOPED_TRACE(seat);
    TestSite site({.io_nodes = 3, .hosts = 3});
    site.provision("c", 1);
    const std::string node = site.customer("c-0")[seat];
    site.power_off(node);
    site.run_for(10s);
    const Json request{{"nodes", {node}}};
    EXPECT_EQ(site.call("POST", "/v1/drain?dry_run=true", request).body["drains"][0]["state"], "blocked");
    site.call("POST", "/v1/drain", request);
    EXPECT_TRUE(site.drain_becomes("blocked", {node}));
    EXPECT_THAT(site.node(node)["drain"].dump(), testing::HasSubstr("does not report"));

    site.start(node);
    EXPECT_TRUE(site.drain_becomes("done", {node}));
  }
}

TEST(FaultInADrain, ItIsNotDoneAgainBeforeTheNodeThatHasReturnedIsTheStandby) {
  TestSite site({.io_nodes = 3});
  site.provision("c", 1);
  const std::string gate = site.customer("c-0")["gate"];
  site.post("drain", {gate});
  ASSERT_TRUE(site.drain_becomes("done", {gate}));
  const std::string standby = site.customer("c-0")["standby"];
  site.machine(standby).kill();
  ASSERT_TRUE(site.drain_becomes("blocked", {gate}));
  site.run_for(2s);

  site.start(standby);
  ASSERT_TRUE(site.drain_becomes("done", {gate}));
  EXPECT_EQ(site.customer("c-0")["standby"], standby);
}

// The only standby that is left misses the owner. The owner's move would mend that, but its copy is stuck.
TEST(FaultInADrain, ACustomerWithNoShadowWaitsForNoOtherMove) {
  for (const size_t stuck : {0, 1}) {
    TestSite site({.io_nodes = 3});
    site.provision("c", 1);
    const Json before = site.customer("c-0");
    Names hosts = site.names("host");
    Names io_nodes = site.names("io");
    for (const char* seat : {"owner", "shadow"}) std::erase(hosts, before[seat]);
    for (const char* seat : {"gate", "standby"}) std::erase(io_nodes, before[seat]);
    site.cut(io_nodes, {before["owner"]});
    site.stage.stuck_copies = {hosts[stuck]};
    for (const char* seat : {"shadow", "standby"}) site.machine(before[seat]).kill();
    site.run_for(200ms);
    site.post("drain", {before["owner"]});
    site.run_for(3s);
    EXPECT_EQ(site.customer("c-0")["shadow_in_step"], true);
  }
}

TEST(FaultInADrain, SoDoesANewStandbyThatStopsOnSigterm) {
  TestSite site({.io_nodes = 3});
  site.provision("c", 1);
  const std::string gate = site.customer("c-0")["gate"];
  site.post("drain", {gate});
  ASSERT_TRUE(site.drain_becomes("done", {gate}));
  const std::string standby = site.customer("c-0")["standby"];
  site.machine(standby).post([&] { site.process(standby).leave(); });
  site.run_for(1ms);
  ASSERT_TRUE(site.within(10s, [&] { return site.process(standby).has_left(); }));
  site.power_off(standby);
  site.run_for(2s);
  EXPECT_EQ(site.node(gate)["drain"]["state"], "blocked");
}

TEST(FaultInADrain, ACustomerWhoseNodesAreAllSilentIsDownThoughATermIsPlanned) {
  TestSite site({.io_nodes = 3});
  site.provision("c", 24);
  site.run_for(2s);
  ASSERT_GT(site.customer("c-0")["established"], 0);
  const std::string standby = site.customer("c-0")["standby"];
  for (const char* role : {"io", "host"}) {
    for (const std::string& name : site.names(role)) site.power_off(name);
  }
  site.post("drain", {standby});
  site.run_for(15s);
  for (const Json& customer : site.customers()) {
    EXPECT_NE(customer["state"], "serving") << customer;
    EXPECT_EQ(customer["established"], 0);
  }
}

TEST(Customer, WhoseOwnerIsCutOffFromEveryGateIsShownWithNoSession) {
  TestSite site;
  site.provision("c", 1);
  site.run_for(2s);
  const Json before = site.customer("c-0");
  ASSERT_GT(before["established"], 0);
  site.isolate(site.names("io"));
  site.run_for(20s);
  const Json during = site.customer("c-0");
  ASSERT_EQ(during["owner"], before["owner"]);
  EXPECT_NE(during["state"], "serving");
  EXPECT_EQ(during["established"], 0);
  site.heal();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.customer("c-0")["established"], before["established"]);
}

}  // namespace
}  // namespace perch::controller::test
