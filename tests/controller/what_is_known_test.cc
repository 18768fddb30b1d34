// The leader says what it knows of a node or a customer that it no longer hears, and no more.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(DrainedNode, StaysSafeToSwitchOffOnceItIsOffAndUnderANewLeader) {
  for (const char* node : {"host-0", "io-0"}) {
    SCOPED_TRACE(node);
    TestSite site({.io_nodes = 3});
    site.provision("acme", 6);
    site.post("drain", {node});
    ASSERT_TRUE(site.drain_becomes("done", {node}));
    site.power_off(node);
    for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
      site.run_for(10s);
      EXPECT_EQ(site.node(node)["drain"]["state"], "done");
      EXPECT_THAT(site.get("/v1/status").dump(), Not(testing::HasSubstr("drain_blocked")));
      const Json dry_run = site.call("POST", "/v1/drain?dry_run=true", {{"nodes", {node}}}).body;
      EXPECT_NE(dry_run["drains"][0]["state"], "blocked");
    }
  }
}

TEST(DrainedNode, ThatWasUsedAgainIsNotTakenForEmptyOnceItIsOff) {
  TestSite site({.hosts = 3});
  site.provision("acme", 1);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  for (const char* host : {"host-1", "host-2"}) site.machine(host).kill();
  ASSERT_TRUE(site.within(20s, [&] { return site.customer("acme-0")["owner"] == "host-0"; }));
  site.power_off("host-0");
  for (const char* host : {"host-1", "host-2"}) site.start(host);
  site.run_for(30s);
  EXPECT_EQ(site.node("host-0")["drain"]["state"], "blocked");
}

TEST(Provisioner, IsNotToldOfProtectionByAShadowThatHasJustFrozen) {
  TestSite site({.admin_token = "admin"});
  site.token = "admin";
  site.provision("acme", 1);
  const Json token{{"name", "robot"}, {"role", "provisioner"}, {"sha256", security::hash_token("robot")}};
  ASSERT_EQ(site.call("POST", "/v1/tokens", token).status, 200);
  site.token = "robot";
  site.machine(site.customer("acme-0")["shadow"]).pause();
  EXPECT_EQ(site.customers().at(0)["protected"], false);
}

TEST(LeaderThatHearsNoNode, DoesNotKnowWhetherCustomersAreServed) {
  TestSite site;
  site.provision("acme", 2);
  site.isolate(site.names("controller"));
  site.run_for(15s);
  ASSERT_EQ(site.served(), 2);
  EXPECT_EQ(site.customer("acme-0")["state"], "down");  // as it would look the same if all had lost power
  const Json status = site.get("/v1/status");
  EXPECT_EQ(status["verdict"], "down");
  EXPECT_EQ(status["customers"].value("unknown", 0), 2);
  EXPECT_EQ(status["problems"][0]["kind"], "out_of_reach");
  site.heal();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.get("/v1/incidents")["incidents"], Json::array());
}

}  // namespace
}  // namespace perch::controller::test
