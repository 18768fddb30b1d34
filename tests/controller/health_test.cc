// What the status says of sessions, of deletions, and of members that it has not heard lately.

#include "test_site.h"

namespace perch::controller::test {
namespace {

// Null if there is none.
Json problem(TestSite& site, const std::string& kind) {
  const Json status = site.get("/v1/status");
  for (const Json& each : status["problems"]) {
    if (each["kind"] == kind) return each;
  }
  return nullptr;
}

TEST(Health, NamesAReflectorThatIsLostAtOnceAndOneThatNeverAnsweredSoon) {
  TestSite site;
  site.provision("acme", 2);
  for (const char* name : {"acme-0", "acme-1"})
    site.stage.session_states[name].add_reflectors_down(Ipv4Address::parse("100.64.0.2")->value);
  site.stage.session_states["acme-0"].set_has_reflector_fallen(true);
  site.run_for(1s);
  EXPECT_EQ(problem(site, "reflector_down")["message"], "1 customer has no session to reflector 100.64.0.2");
  site.run_for(3s);
  EXPECT_EQ(problem(site, "reflector_down")["count"], 2);
  site.stage.session_states = {};
  site.run_for(1s);
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
}

TEST(Health, IsLostWithEveryGatewayOfTheCore) {
  TestSite site;
  site.provision("acme", 2);
  for (const char* name : {"acme-0", "acme-1"}) site.stage.session_states[name].set_lacks_gateway(true);
  site.run_for(1s);
  EXPECT_EQ(problem(site, "gateways_down")["count"], 2);
  site.stage.session_states = {};
  site.run_for(1s);
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
}

TEST(Health, IsLostWithOneSessionThatAFullHostHasClosed) {
  TestSite site;
  site.provision("acme", 2);
  site.stage.session_states["acme-0"].set_has_fallen_to_full_host(true);
  site.run_for(1s);
  EXPECT_EQ(problem(site, "host_full")["nodes"], Json::array({site.customer("acme-0")["owner"]}));
}

TEST(Health, IsLostWithTheRoutersBehindOneGateButNotWithOneCustomers) {
  TestSite site;
  site.provision("acme", 8);
  const Json customers = site.customers();
  const auto lose_routers = [&](const Json& customer) {
    site.stage.session_states[customer["name"]].set_neighbours_up(0);
    site.stage.session_states[customer["name"]].set_neighbours_fallen(1);
    site.run_for(1s);
  };
  for (const Json& customer : customers) site.stage.session_states[customer["name"]].set_neighbours_up(1);
  lose_routers(customers[0]);
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
  for (const Json& customer : customers) {
    if (customer["gate"] == customers[0]["gate"]) lose_routers(customer);
  }
  EXPECT_EQ(problem(site, "sessions_down")["nodes"], Json::array({customers[0]["gate"]}));
}

TEST(Health, IsLostWithRoutersThatNeverReturnToSandboxesStartedFromConfig) {
  TestSite site;
  site.provision("acme", 2);
  for (const char* name : {"acme-0", "acme-1"}) site.stage.session_states[name].set_neighbours_up(1);
  site.run_for(1s);
  site.stage.session_states = {};
  site.run_for(1s);
  EXPECT_EQ(problem(site, "sessions_down")["count"], 2);
}

TEST(Health, IsStillLostWithRoutersThatNeverReturnAfterAnElection) {
  TestSite site;
  site.provision("acme", 2);
  for (const char* name : {"acme-0", "acme-1"}) site.stage.session_states[name].set_neighbours_up(1);
  site.run_for(1s);
  site.stage.session_states = {};
  site.run_for(1s);
  site.replace_leader();
  site.run_for(10s);
  EXPECT_FALSE(problem(site, "sessions_down").is_null());
}

TEST(Health, ARouterThatComesUpAsItsCustomerIsDeletedLeavesNoRecord) {
  TestSite site;
  site.provision("acme", 25);
  for (int number = 0; number < 25; ++number) {
    const std::string name = fmt::format("acme-{}", number);
    const std::string target = "/v1/customers/" + name;
    site.run_for(20ms - site.timeline.now().time_since_epoch() % 20ms + number * 1ms);
    site.stage.session_states[name].set_neighbours_up(1);
    ASSERT_EQ(site.call("DELETE", target).status, 200);
  }
  site.run_for(1s);
  EXPECT_EQ(site.etcd.list("perch/state/term/").entries.size(), 0u);
}

TEST(Health, NamesADeletionThatHasNotReachedItsNodesUnderAnyLeader) {
  TestSite site;
  site.provision("acme", 1);
  const Json seats = site.customer("acme-0");
  site.cut({seats["gate"], seats["owner"]}, site.names("controller"));
  ASSERT_EQ(site.call("DELETE", "/v1/customers/acme-0").status, 200);
  for (int leader = 0; leader < 2; ++leader) {
    site.run_for(3s);
    EXPECT_EQ(problem(site, "config_not_in_effect")["customers"], Json::array({"acme-0"}));
    EXPECT_EQ(site.get("/v1/customers")["deleting"][0]["nodes"], Json::array({seats["gate"]}));
    site.replace_leader();
  }
  site.heal();
  site.run_for(5s);
  EXPECT_FALSE(site.get("/v1/customers").contains("deleting"));
  EXPECT_EQ(problem(site, "config_not_in_effect"), nullptr);
}

TEST(Health, ADeletionThatTheHostsHaveHeardWaitsForNoDeadStandby) {
  TestSite site;
  site.provision("acme", 1);
  site.power_off(site.customer("acme-0")["standby"]);
  site.run_for(3s);
  ASSERT_EQ(site.call("DELETE", "/v1/customers/acme-0").status, 200);
  site.run_for(1s);
  EXPECT_FALSE(site.get("/v1/customers").contains("deleting"));
}

TEST(Health, AMemberThatIsNotHeardIsNoProtection) {
  for (const char* seat : {"owner", "shadow", "gate", "standby"}) {
    TestSite site;
    site.provision("acme", 1);
    site.cut({site.customer("acme-0")[seat]}, site.names("controller"));
    site.run_for(700ms);
    EXPECT_EQ(site.customer("acme-0")["protected"], false) << seat;
    if (seat == std::string("standby")) continue;
    EXPECT_EQ(problem(site, "unprotected")["nodes"], Json::array({site.customer("acme-0")[seat]})) << seat;
  }
}

TEST(Health, AStandbyThatDoesNotReachTheGateIsNoProtectionAndIsReplaced) {
  TestSite site({.io_nodes = 3});
  site.provision("acme", 1);
  const Json seats = site.customer("acme-0");
  site.cut({seats["gate"]}, {seats["standby"]});
  site.run_for(700ms);
  EXPECT_EQ(site.customer("acme-0")["protected"], false);
  ASSERT_TRUE(site.settles(5s));
  EXPECT_NE(site.customer("acme-0")["standby"], seats["standby"]);
}

}  // namespace
}  // namespace perch::controller::test
