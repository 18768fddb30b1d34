// What the status, the listings and the events must not pass off as well.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

TEST(FalseHealth, OfASiteWithNoHostOrNoIoNode) {
  for (const auto& [shape, kind] :
       {std::pair{Shape{.hosts = 0}, "no_host"}, {Shape{.io_nodes = 0}, "no_io_node"}}) {
    Json status = TestSite(shape).get("/v1/status");
    EXPECT_EQ(status["verdict"], "degraded");
    EXPECT_EQ(status["problems"][0]["kind"], kind);
  }
}

TEST(FalseHealth, OfASiteWhoseHostsAreAllDrained) {
  TestSite site({.hosts = 2});
  site.post("drain", site.names("host"));
  EXPECT_EQ(site.get("/v1/status")["problems"][0]["message"],
            "the site has no host while host-0 and host-1 are drained");
}

TEST(FalseHealth, OfASiteThatProtectsNoCustomer) {
  TestSite site({.io_nodes = 1});
  site.provision("acme", 25);
  Json status = site.get("/v1/status");
  EXPECT_EQ(status["verdict"], "degraded");
  EXPECT_EQ(status["problems"][0]["kind"], "no_standby");
  EXPECT_EQ(status["problems"][0]["count"], 25);
  EXPECT_EQ(site.get("/v1/customers?troubled=true")["total"], 25);
}

TEST(FalseHealth, WithOneOfTwoIoNodesDrained) {
  TestSite site({.hosts = 3, .racks = 3});
  site.provision("acme", 6);
  site.post("drain", {"io-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"io-0"}));
  EXPECT_EQ(site.get("/v1/status")["problems"][0]["message"],
            "no customer has a standby gate: the site has only one I/O node while io-0 is drained");
  site.post("undrain", {"io-0"});
  EXPECT_TRUE(site.within(10s, [&] { return site.get("/v1/status")["verdict"] == "healthy"; }));
}

TEST(FalseHealth, OfAFrozenHostsTraffic) {
  TestSite site({.hosts = 1});
  site.stage.packets_per_s["acme"] = 1000;
  site.apply({customer_config("acme", 1000)});
  ASSERT_TRUE(site.within(10s, [&] { return site.node("host-0")["packets_per_s"] == 1000; }));
  site.machine("host-0").pause();
  site.run_for(2s);
  EXPECT_EQ(site.node("host-0")["packets_per_s"], 0);
}

TEST(FalseHealth, OfTheDeadOwnerInTheEventOfARecovery) {
  TestSite site;
  site.provision("acme", 1);
  const Json before = site.customer("acme-0");
  // The shadow stalls, so that the leader sees the customer down before the promotion.
  site.machine(before["shadow"]).pause();
  site.machine(before["owner"]).kill();
  site.run_for(200ms);
  site.machine(before["shadow"]).resume();
  site.run_for(5s);
  const Json events = site.get("/v1/events")["events"];
  const auto recovered =
      std::ranges::find_if(events, [](const Json& event) { return event["kind"] == "recovered"; });
  ASSERT_NE(recovered, events.end()) << events;
  EXPECT_THAT(recovered->value("message", ""),
              HasSubstr("owner " + before.value("shadow", "") + ", shadow none"));
}

}  // namespace
}  // namespace perch::controller::test
