// A term that never started can be fenced only by an I/O node that reaches its gate.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

using BetterWitness = SeatsTest;

TEST_F(BetterWitness, BecomesTheGateWhenTheOwnerDiesInAMoveBetweenGatesThatAreCut) {
  start_customers();
  const Machine& target = spare(site.io_nodes());
  Machine& owner = holder_of("owner");
  // After the link's trial, so that the term is made.
  at_next<ownership::Ready>([&, gate = holder_of("gate").address()] {
    cut(gate, target.address());
    timeline.after(100ms, [&] { owner.power_off(); });
  });
  call("POST", customer + "/move", {{"to", target.name()}});
  timeline.run_for(1min);
  EXPECT_EQ(get(customer)["shadow_in_step"], true) << get("status")["problems"];
  EXPECT_FALSE(owner.is_up());
  EXPECT_EQ(resets(), 0u);
}

}  // namespace
}  // namespace perch::sim
