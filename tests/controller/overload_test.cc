// What the leader makes of a node that says that it is overloaded.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

int count_on(TestSite& site, const char* seat, const std::string& node) {
  const Json customers = site.customers();
  return static_cast<int>(
      std::ranges::count_if(customers, [&](const Json& each) { return each[seat] == node; }));
}

void overload(TestSite& site, std::set<std::string> nodes) {
  site.stage.overloaded = std::move(nodes);
  site.run_for(300ms);
}

TEST(Overload, TheStatusNamesIt) {
  TestSite site;
  site.provision("acme", 4);
  overload(site, {"io-1"});
  const Json status = site.get("/v1/status");
  EXPECT_EQ(status["verdict"], "degraded");
  EXPECT_EQ(status["problems"][0]["kind"], "overloaded");
  EXPECT_EQ(status["problems"][0]["nodes"], Json::array({"io-1"}));
  overload(site, {});
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
}

TEST(Overload, ADrainWaitsForAGateThatCanCarryItsCustomers) {
  TestSite site;
  site.provision("acme", 8);
  const int before = count_on(site, "gate", "io-1");
  overload(site, {"io-1"});
  site.post("drain", {"io-0"});
  site.run_for(3s);
  EXPECT_EQ(count_on(site, "gate", "io-1"), before);
  EXPECT_THAT(site.get("/v1/status")["problems"].dump(), HasSubstr("will do: io-1 is overloaded"));
  overload(site, {});
  EXPECT_TRUE(site.drain_becomes("done", {"io-0"}));
}

TEST(Overload, ADrainPassesOverAnOverloadedHost) {
  TestSite site;
  site.provision("acme", 16);
  const int before = count_on(site, "owner", "host-1");
  overload(site, {"host-1"});
  site.post("drain", {"host-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}));
  EXPECT_EQ(count_on(site, "owner", "host-1"), before);
}

TEST(Overload, ATermIsNotReplacedWhileItsGateIsShortOfCpu) {
  for (const bool is_short : {false, true}) {
    TestSite site;
    site.provision("acme", 1);
    site.stage.deaf_to_assigns = {"io-0", "io-1"};
    if (is_short) site.stage.short_of_cpu = site.stage.deaf_to_assigns;
    site.apply({customer_config("late", 777)});
    site.run_for(20s);
    EXPECT_EQ(site.get("/v1/events").dump().find("repaired") == std::string::npos, is_short);
  }
}

// The owner's report that it serves is ahead of the gate's.
TEST(Overload, ATermThatStartsLateIsNotReplacedAsItStarts) {
  TestSite site;
  site.provision("acme", 1);
  site.stage.hung_targets = {"host-0", "host-1", "host-2", "host-3"};
  site.apply({customer_config("late", 777)});
  site.run_for(18s);
  for (const char* gate : {"io-0", "io-1"}) {
    for (const char* controller : {"controller-0", "controller-1", "controller-2"})
      site.underlay.set_delay(site.machine(gate).address(), site.machine(controller).address(), 100ms);
  }
  const auto count_repairs = [&] {
    return std::ranges::count_if(site.get("/v1/events")["events"],
                                 [](const auto& event) { return event["kind"] == "repaired"; });
  };
  const auto repairs = count_repairs();
  ASSERT_GE(repairs, 2);
  site.stage.hung_targets.clear();
  site.run_for(3s);
  EXPECT_EQ(site.get("/v1/customers/late")["state"], "serving");
  EXPECT_EQ(count_repairs(), repairs) << site.get("/v1/events")["events"];
}

TEST(Overload, AGateThatIsShortOfCpuDoesNotDelayTheRepairOfADeadOwner) {
  TestSite site;
  site.provision("acme", 1);
  site.stage.short_of_cpu = site.stage.deaf_to_assigns = {"io-0", "io-1"};
  site.apply({customer_config("late", 777)});
  site.run_for(1s);
  const std::string events = site.get("/v1/events").dump();
  const size_t named_at = events.rfind("owner host-") + std::strlen("owner ");
  site.power_off(events.substr(named_at, std::strlen("host-0")));
  site.run_for(10s);
  EXPECT_THAT(site.get("/v1/events").dump(), HasSubstr("repaired"));
}

TEST(Overload, AGateThatIsStillMeetingItsHostsIsNotReplacedAtOnce) {
  TestSite site;
  site.provision("acme", 8);
  const auto has_repaired = [&] {
    return site.get("/v1/events").dump().find("repaired") != std::string::npos;
  };
  site.stage.strangers["io-0"] = site.stage.timeline.now();
  site.run_for(2500ms);
  EXPECT_FALSE(has_repaired());
  EXPECT_TRUE(site.within(2s, has_repaired));
}

TEST(Overload, AnOverloadedGateIsBetterThanNone) {
  TestSite site;
  site.provision("acme", 8);
  overload(site, {"io-1"});
  site.power_off("io-0");
  EXPECT_TRUE(site.within(10s, [&] { return site.served() == 8; }));
}

}  // namespace
}  // namespace perch::controller::test
