// The next gate does not reach a member whose word it needs.

#include "fence_check.h"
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

TEST_F(BetterWitness, BecomesTheGateWhenBothHostsAreLostAndTheGateIsCutFromItsStandby) {
  start_customers();
  Machine& owner = holder_of("owner");
  Machine& shadow = holder_of("shadow");
  cut(holder_of("gate"), {&holder_of("standby")});
  owner.power_off();
  shadow.power_off();
  timeline.run_for(30s);
  EXPECT_EQ(get(customer)["state"], "serving") << get("status")["problems"];
  EXPECT_EQ(sessions_down(), 0u);
}

TEST_F(BetterWitness, IsNotNeededWhenBothHostsAreLostAndTheGateReachesNoOtherIoNode) {
  start_customers();
  const std::array hosts{&holder_of("owner"), &holder_of("shadow")};
  cut(holder_of("gate"), {&holder_of("standby"), &spare(site.io_nodes())});
  for (Machine* host : hosts) host->power_off();
  timeline.run_for(30s);
  EXPECT_EQ(get(customer)["state"], "serving");
}

class LastIoNodeCutFromTheOwner : public SeatsTest {
 protected:
  LastIoNodeCutFromTheOwner() : SeatsTest({.name = "c"}, {.io_nodes = 2, .hosts = 4}, {.pps = 20}) {}

  void lose_the_gate(bool leader_hears_owner) {
    for (Machine* node : site.io_nodes()) node->set_tap(std::bind_front(&FenceCheck::observe, &fence));
    start_customers();
    Machine& owner = holder_of("owner");
    owners_name = owner.name();
    gate = &holder_of("gate");
    cut(holder_of("standby"), {&owner});
    timeline.run_for(600ms);
    if (!leader_hears_owner) cut(owner, site.controllers());
    gate->power_off();
    timeline.run_for(20s);
  }

  FenceCheck fence{[](const std::string& what) { ADD_FAILURE() << what; }};
  Machine* gate = nullptr;
  std::string owners_name;
};

TEST_F(LastIoNodeCutFromTheOwner, TakesOverFromADeadGate) {
  lose_the_gate(/*leader_hears_owner=*/true);
  EXPECT_EQ(get(customer)["state"], "serving");
}

// Silence on both paths is no proof.
TEST_F(LastIoNodeCutFromTheOwner, TakesOverOnceTheGateIsFencedAsTheStatusAdvises) {
  lose_the_gate(/*leader_hears_owner=*/false);
  EXPECT_NE(get(customer)["state"], "serving");
  EXPECT_NE(get("status")["problems"].dump().find("perch fence " + owners_name + " " + gate->name()),
            std::string::npos);
  call("POST", "fence", {{"nodes", {gate->name()}}});
  EXPECT_TRUE(becomes(customer, "/state", "serving"));
}

}  // namespace
}  // namespace perch::sim
