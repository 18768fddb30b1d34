// A term that never started can be fenced only by an I/O node that reaches its gate.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

using BetterWitness = SeatsTest;

TEST_F(BetterWitness, BecomesTheGateWhenTheOwnerDiesInAMoveBetweenGatesThatAreCut) {
  start_customers();
  const Machine& target = spare(site.io_nodes());
  Machine& owner = holder_of("owner");
  cut(holder_of("gate").address(), target.address());
  call("POST", customer + "/move", {{"to", target.name()}});
  timeline.run_for(100ms);
  owner.power_off();
  timeline.run_for(1min);
  EXPECT_EQ(get(customer)["shadow_in_step"], true) << get("status")["problems"];
  EXPECT_EQ(resets(), 0u);
}

}  // namespace
}  // namespace perch::sim
