// Owner and shadow are lost together, and the gate promotes the one of whose end it has yet to learn. The
// gate can date that fault, however old the last leader's record is.

#include "seated_site_fixture.h"

namespace perch::sim {
namespace {

class DeadShadowPromoted : public SeatedSiteTest, public testing::WithParamInterface<int> {
 protected:
  DeadShadowPromoted() : SeatedSiteTest(one_customer()) {}

  void lose_both_hosts_under_no_leader() {
    start_customers();
    timeline.run_for(5s);
    lost = {&holder_of("owner"), &holder_of("shadow")};
    for (Machine* controller : site.controllers()) controller->power_off();
    timeline.run_for(100s);
    lost[0]->kill();
    timeline.run_for(GetParam() * 1ms);
    lost[1]->power_off();
  }

  void start_again() {
    for (Machine* host : lost) host->start();
    for (Machine* controller : site.controllers()) controller->start();
  }

  std::vector<Machine*> lost;
};

TEST_P(DeadShadowPromoted, KeepsItsRoutesUnderANewLeader) {
  lose_both_hosts_under_no_leader();
  timeline.run_for(1s);
  start_again();
  timeline.run_for(20s);
  EXPECT_EQ(call("GET", customer)["state"], "serving");
  EXPECT_EQ(finish().total().backbone_withdrawals, 0u);
}

TEST_P(DeadShadowPromoted, LeavesNoRouteStaleForOver120Seconds) {
  lose_both_hosts_under_no_leader();
  for (const Machine* gate : site.io_nodes()) {
    underlay.cut(gate->address(), switch_address(lab::SwitchRole::customers));
    underlay.cut(switch_address(lab::SwitchRole::customers), gate->address());
  }
  timeline.run_for(55s);
  start_again();
  timeline.run_for(130s);
  EXPECT_LE(finish().total().longest_stale / 1s, 120);
}

// In the first, the gate doubts the shadow before it misses the owner, and promotes nobody.
INSTANTIATE_TEST_SUITE_P(ShadowIsLostAfterMs, DeadShadowPromoted, testing::Values(0, 20),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace perch::sim
