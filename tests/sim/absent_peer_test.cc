// One reflector stays away, so the recovery from a crash lasts for two minutes. Then both hosts are lost
// again. The other peers hold nothing from before the first crash, and must keep the routes through the
// second.

#include "seated_site_fixture.h"

namespace perch::sim {
namespace {

class AbsentPeer : public SeatedSiteTest {
 protected:
  AbsentPeer() : SeatedSiteTest(slight_load()) {}

  static lab::Scenario slight_load() {
    lab::Scenario scenario = one_customer();
    scenario.load.pps = 10;
    return scenario;
  }

  void SetUp() override {
    start_customers();
    outside.shard().set_running(timeline.now(), {.role = lab::Role::reflector}, lab::Running::killed);
    timeline.run_for(2s);
    lose_power(site.hosts());
    timeline.run_for(90s);
    ASSERT_EQ(call("GET", customer)["state"], "recovering");
  }

  void lose_power(const auto& machines) {
    for (Machine* each : machines) each->power_off();
    timeline.run_for(1s);
    for (Machine* each : machines) each->start();
  }

  void expect_that_routes_were_kept() {
    timeline.run_for(20s);
    const lab::Figures total = finish().total();
    EXPECT_EQ(total.backbone_withdrawals, 0u);
    EXPECT_EQ(total.wrong_routes, 0u);
  }
};

TEST_F(AbsentPeer, CostsTheOthersNoRouteAtASecondCrashThatLeavesNoCopy) {
  lose_power(site.hosts());
  expect_that_routes_were_kept();
}

TEST_F(AbsentPeer, CostsTheOthersNoRouteIfTheWholeSiteLosesPower) {
  lose_power(site.all());
  expect_that_routes_were_kept();
}

}  // namespace
}  // namespace perch::sim
