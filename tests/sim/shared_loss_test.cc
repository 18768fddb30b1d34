// The leader must tell a path that is lossy for one I/O node from loss that all share and one has missed by
// luck. Only one customer's routers are behind the switch.

#include <gmock/gmock.h>

#include "seats_fixture.h"

namespace perch::sim {
namespace {

using testing::HasSubstr;

class SharedLoss : public SeatsTest {
 protected:
  explicit SharedLoss(uint32_t routers = 2)
      : SeatsTest({.name = "c", .sessions = {routers + 2, routers + 2}}) {}

  void lose_from_switch(std::function<bool(Ipv4Address to)> is_lost) {
    underlay.set_filter([is_lost = std::move(is_lost)](Ipv4Address from, const Datagram& datagram) {
      return from == switch_address(lab::SwitchRole::customers) && is_lost(datagram.peer.address);
    });
  }

  void expect_that_a_spare_node_is_blamed_within(Duration time) {
    start_customers();
    const Machine& lossy = spare(site.io_nodes());
    lose_from_switch([&](Ipv4Address to) { return to == lossy.address() && random.chance(0.05); });
    timeline.run_for(time);
    underlay.set_filter({});
    EXPECT_THAT(get("status")["problems"].dump(), HasSubstr(lossy.name() + " loses packets to"));
  }

  Random random{1};
};

// The shorter the fault, the likelier it is that one node loses nothing in it.
TEST_F(SharedLoss, ThatIsBriefIsHeldAgainstNoNode) {
  start_customers();
  for (int fault = 0; fault < 30; ++fault) {
    lose_from_switch([this](Ipv4Address /*to*/) { return random.chance(0.05); });
    timeline.run_for(1500ms);
    underlay.set_filter({});
    timeline.run_for(16s + fault * 23ms);
  }
  EXPECT_THAT(get("events").dump(), testing::Not(HasSubstr("path_lossy")));
}

TEST_F(SharedLoss, DoesNotExcuseANodeThatAloneGoesOnLosingAFew) {
  expect_that_a_spare_node_is_blamed_within(30s);
}

class SharedLossAmongManyRouters : public SharedLoss {
 protected:
  SharedLossAmongManyRouters() : SharedLoss(16) {}
};

TEST_F(SharedLossAmongManyRouters, DoesNotExcuseANodeThatAloneGoesOnLosingAFew) {
  expect_that_a_spare_node_is_blamed_within(30s);
}

}  // namespace
}  // namespace perch::sim
