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

}  // namespace
}  // namespace perch::controller::test
