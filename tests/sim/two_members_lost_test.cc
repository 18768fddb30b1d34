// Two members of a term are lost at once, and nobody fences them. The simulator's fence check watches for a
// second owner all the while.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "fence_check.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class TwoMembersLost : public SeatsTest {
 protected:
  explicit TwoMembersLost(lab::Group group = {.name = "c"}) : SeatsTest(std::move(group)) {}

  void SetUp() override {
    for (Machine* node : site.io_nodes()) node->set_tap(std::bind_front(&FenceCheck::observe, &fence));
    start_customers();
    gate = &holder_of("gate");
    standby = &holder_of("standby");
    owner = &holder_of("owner");
    shadow = &holder_of("shadow");
  }

  // Every node still reaches the switches.
  void part_from_the_rest(const Site::Machines& together) {
    for (const Machine* other : site.all()) {
      if (std::ranges::count(together, other) == 0) cut(*other, together);
    }
  }

  // From the rest of the site toward the gate and the shadow, but for the standby's link to the gate.
  void deafen_gate_and_shadow_except_to_standby() {
    for (const Machine* other : site.all()) {
      if (other == gate || other == shadow) continue;
      underlay.cut(other->address(), shadow->address());
      if (other != standby) underlay.cut(other->address(), gate->address());
    }
  }

  void lose_a_pledge_in_a_partition() {
    underlay.set_filter([this](Ipv4Address /*from*/, const Datagram& datagram) {
      if (!has_signal<ownership::Pledged>(datagram)) return false;
      timeline.after({}, [this] { part_from_the_rest({gate, shadow}); });
      return true;
    });
    deafen_gate_and_shadow_except_to_standby();
  }

  void expect_to_be_served_without_a_reset() {
    timeline.run_for(10s);
    EXPECT_EQ(sessions_down(), 0u);
    EXPECT_EQ(resets(), 0u);
    const lab::Figures figures = finish();
    EXPECT_LT(figures.packets_lost, 1000u) << "a second's worth";
    EXPECT_EQ(figures.packets_duplicated, 0u);
  }

  FenceCheck fence{[](const std::string& what) { ADD_FAILURE() << what; }};
  Machine* gate = nullptr;
  Machine* standby = nullptr;
  Machine* owner = nullptr;
  Machine* shadow = nullptr;
};

// A promotion fits inside BFD's time, even if it needs the leader. The replacement of a silent gate does not.
class TwoMembersLostWithBfd : public TwoMembersLost {
 protected:
  TwoMembersLostWithBfd() : TwoMembersLost({.name = "c", .bfd = 1, .bfd_ms = 100}) {}
};

TEST_F(TwoMembersLost, ACutThatIsOneWayAtFirstCatchesNoPledge) {
  deafen_gate_and_shadow_except_to_standby();
  underlay.cut(standby->address(), gate->address());
  timeline.run_for(40ms);
  part_from_the_rest({gate, shadow});
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, AGateThatHearsNobodyWithdrawsItsRequestForAPledge) {
  at_next<ownership::PledgeRequest>([this] { underlay.cut(standby->address(), gate->address()); });
  deafen_gate_and_shadow_except_to_standby();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, APartitionThatSwallowsAPledgeStopsNoForwarding) {
  const KnownBug bug("C4", "sessions_down|resets|packets_lost");
  lose_a_pledge_in_a_partition();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, APartitionThatSwallowsAPledgeHarmsOnlyUntilItHeals) {
  lose_a_pledge_in_a_partition();
  timeline.run_for(10s);
  underlay.set_filter({});
  expect_recovery_once_all_links_are_mended();
}

TEST_F(TwoMembersLost, AMoveToTheLostStandbyDoesNotKeepTheShadowFromTakingOver) {
  owner->power_off();
  standby->power_off();
  call("POST", customer + "/move", {{"to", standby->name()}});
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, TheShadowTakesOverFromOwnerAndStandbyThatAreLostAsTheGateMovesThere) {
  at_next<ownership::Ready>([this] {
    owner->power_off();
    standby->power_off();
  });
  call("POST", customer + "/move", {{"to", standby->name()}});
  expect_to_be_served_without_a_reset();
  EXPECT_FALSE(owner->is_up());
}

// The move's term never starts. Its gate and its owner cannot say so once they have restarted.
TEST_F(TwoMembersLost, TheReturnOfTheOwnerAndOfAMovesTargetResetsNoSession) {
  Machine& target = spare(site.io_nodes());
  at_next<ownership::Ready>([&] {
    owner->power_off();
    target.power_off();
  });
  call("POST", customer + "/move", {{"to", target.name()}});
  timeline.run_for(5s);
  ASSERT_FALSE(owner->is_up());
  ASSERT_EQ(&holder_of("owner"), shadow);
  ASSERT_EQ(resets(), 0u);
  owner->start();
  target.start();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, TheOwnerGoesOnWhenGateAndShadowLosePower) {
  gate->power_off();
  shadow->power_off();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, TheOwnerGoesOnWhenGateAndShadowCrash) {
  gate->kill();
  shadow->kill();
  expect_to_be_served_without_a_reset();
}

// The gate has given back the pledge that it took in its doubt.
TEST_F(TwoMembersLost, TheOwnerGoesOnAlthoughItWasOnceInDoubt) {
  stall_briefly(*owner);
  timeline.run_for(1s);
  gate->power_off();
  shadow->power_off();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, AGateAndAShadowThatAreCutOffLetNothingOut) {
  part_from_the_rest({gate, shadow});
  expect_to_be_served_without_a_reset();
  EXPECT_EQ(&holder_of("owner"), owner);
}

// The gate tells the leader that it lacks a pledge, and would never hear of a term that made the shadow
// owner.
class GateThatCannotHearTheLeader : public TwoMembersLost,
                                    public testing::WithParamInterface<Underlay::Cut> {};

TEST_P(GateThatCannotHearTheLeader, IsGivenNoTermThatWouldStopTheOwner) {
  for (const Machine* other : site.all()) {
    if (other == gate || other == shadow) continue;
    for (const Machine* parted : {gate, shadow}) {
      if (std::ranges::count(site.controllers(), other) != 0) {
        underlay.set_delay(other->address(), parted->address(), 1h);
      } else {
        underlay.cut(other->address(), parted->address(), GetParam());
        underlay.cut(parted->address(), other->address(), GetParam());
      }
    }
  }
  timeline.run_for(10s);
  EXPECT_EQ(resets(), 0u);
  EXPECT_LT(finish().packets_lost, 1500u) << "a gate that the leader hears is given up after a second";
}

INSTANTIATE_TEST_SUITE_P(, GateThatCannotHearTheLeader,
                         testing::Values(Underlay::Cut::drops, Underlay::Cut::rejects));

// The leader must not take a pledged standby's word for proof.
TEST_F(TwoMembersLost, AShadowThatWasPromotedBeforeTheCutStaysTheOnlyOwner) {
  at_next<ownership::Pledged>([&] { part_from_the_rest({gate, shadow}); }, 1ms);
  cut(*owner, {gate, shadow});
  expect_to_be_served_without_a_reset();
  EXPECT_THAT(get("status")["problems"].dump(), testing::HasSubstr("waiting_for_fence"));
}

TEST_F(TwoMembersLost, AGateAndAnOwnerThatAreCutOffGoOn) {
  part_from_the_rest({gate, owner});
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLostWithBfd, TheLeaderGivesTheShadowTheCustomerWhenOwnerAndStandbyLosePower) {
  owner->power_off();
  standby->power_off();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLostWithBfd, TheShadowTakesOverWithNoControllerIfTheStandbyWasLostFirst) {
  switch_off_controllers();
  standby->power_off();
  timeline.run_for(100ms);
  owner->power_off();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLostWithBfd, TheShadowTakesOverWithNoControllerThoughTheGateDoesNotReachTheStandby) {
  switch_off_controllers();
  cut(*gate, {standby});
  timeline.run_for(1s);
  owner->power_off();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLostWithBfd, TheShadowTakesOverFromOwnerAndStandbyIfTheControllersWereLostFirst) {
  switch_off_controllers();
  timeline.run_for(5s);
  owner->power_off();
  standby->power_off();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, TheShadowTakesOverFromOwnerAndStandbyIfTheControllersAreLostWithThem) {
  const KnownBug bug("C1", "sessions_down|resets|packets_lost");
  switch_off_controllers();
  owner->power_off();
  standby->power_off();
  expect_to_be_served_without_a_reset();
}

TEST_F(TwoMembersLost, TheOthersTakeOverFromAGateAndAnOwnerThatAreSilent) {
  const KnownBug bug("RC12", "waiting");
  gate->power_off();
  owner->power_off();
  timeline.run_for(10s);
  EXPECT_EQ(get(customer)["state"], "serving");
}

TEST_F(TwoMembersLost, OwnerAndStandbyAreReplacedWhenTheControllersReturn) {
  switch_off_controllers();
  owner->power_off();
  standby->power_off();
  timeline.run_for(10s);
  for (Machine* controller : site.controllers()) controller->start();
  expect_recovery_once_all_links_are_mended();
}

// The standby cannot be kept out of the owner's rack. The parameter is the rack that has two controllers.
class TwoRacks : public SeatsTest, public testing::WithParamInterface<const char*> {
 protected:
  static std::map<std::string, std::string> racks() {
    return {{"controller-0", "a"}, {"io-0", "a"}, {"host-0", "a"}, {"controller-2", GetParam()},
            {"controller-1", "b"}, {"io-1", "b"}, {"host-1", "b"}};
  }
  TwoRacks() : SeatsTest({.name = "c"}, {.io_nodes = 2, .hosts = 2, .racks = racks()}) {}
};

TEST_P(TwoRacks, TheShadowTakesOverWhenTheOwnersRackLosesPower) {
  start_customers();
  timeline.run_for(2s);
  const std::string rack = racks().at(holder_of("owner").name());
  ASSERT_EQ(racks().at(holder_of("standby").name()), rack);
  for (Machine* machine : site.all()) {
    if (racks().at(machine->name()) == rack) machine->power_off();
  }
  timeline.run_for(20s);
  EXPECT_EQ(sessions_down() + resets(), 0u);
}

INSTANTIATE_TEST_SUITE_P(MajorityInEither, TwoRacks, testing::Values("a", "b"));

// As in docs/installing.md. The parameters are the member whose rack is lost, and how far the controllers are
// shifted along the racks, so that the leader is in each in turn.
class ThreeRacksWithTwoIoNodes : public SeatsTest,
                                 public testing::WithParamInterface<std::tuple<const char*, int>> {
 protected:
  static std::map<std::string, std::string> racks() {
    std::map<std::string, std::string> racks{{"io-0", "0"}, {"io-1", "1"}};
    for (int i = 0; i < 3; ++i) {
      racks[fmt::format("host-{}", i)] = std::to_string(i);
      racks[fmt::format("controller-{}", i)] = std::to_string((i + std::get<int>(GetParam())) % 3);
    }
    return racks;
  }
  ThreeRacksWithTwoIoNodes()
      : SeatsTest({.name = "c", .bfd = 1, .bfd_ms = 300}, {.io_nodes = 2, .hosts = 3, .racks = racks()}) {}
};

TEST_P(ThreeRacksWithTwoIoNodes, TheLossOfOneRackResetsNothing) {
  start_customers();
  call("POST", customer + "/move", {{"to", "host-" + racks().at(holder_of("standby").name())}});
  timeline.run_for(10s);
  ASSERT_EQ(racks().at(holder_of("owner").name()), racks().at(holder_of("standby").name()));
  const std::string rack = racks().at(holder_of(std::get<const char*>(GetParam())).name());
  for (Machine* machine : site.all()) {
    if (racks().at(machine->name()) == rack) machine->power_off();
  }
  timeline.run_for(10s);
  EXPECT_EQ(sessions_down() + resets(), 0u);
}

INSTANTIATE_TEST_SUITE_P(WhereverTheLeaderIs, ThreeRacksWithTwoIoNodes,
                         testing::Combine(testing::Values("owner", "shadow", "gate"), testing::Range(0, 3)));

// Their successors prove them gone, and a gate that is gone has no late frames to wait out.
TEST_F(TwoMembersLost, TheShadowForwardsAsSoonAsGateAndOwnerHaveRestarted) {
  timeline.run_for(1s);
  gate->kill();
  owner->kill();
  timeline.run_for(3s);
  gate->start();
  owner->start();
  timeline.run_for(10s);
  EXPECT_EQ(sessions_down(), 0u);
  EXPECT_LT(finish().packets_lost, 3700u);
}

}  // namespace
}  // namespace perch::sim
