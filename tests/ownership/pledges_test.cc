// Rule 8, and the loss of a gate together with a host.

#include "gate_fixture.h"

namespace perch::ownership {
namespace {

const PledgeRequest kAsk{Epoch{2}, 1};
const PledgeRequest kGiveBack{Epoch{2}, 2};

TEST(Pledge, IsNotRenewedByALateRequestNorEndedByALateRelease) {
  Pledge pledge;
  EXPECT_TRUE(pledge.take(kGiveBack, false));
  EXPECT_FALSE(pledge.take(kAsk, false));
  EXPECT_TRUE(pledge.is_free_in(Epoch{2}));
  EXPECT_TRUE(pledge.take({Epoch{2}, 3}, false));
  EXPECT_FALSE(pledge.take(kGiveBack, false));
  EXPECT_FALSE(pledge.is_free_in(Epoch{2}));
}

class PledgingStandby : public GateTest {
 protected:
  PledgingStandby() : GateTest(kStandby) { gate.assign(now, {kProtected}, Duration{}); }

  bool leaves_unpledged() {
    tell(kOtherGate, LeaveRequest{Epoch{4}, Epoch{6}});
    return peers.take<LeaveAck>(kOtherGate).value().is_unpledged;
  }
};

TEST_F(PledgingStandby, GivesNoPledgeOnceItHasLeft) {
  EXPECT_TRUE(leaves_unpledged());
  tell(kGate, kAsk);
  EXPECT_FALSE(peers.take<Pledged>(kGate));
}

TEST_F(PledgingStandby, IsReleasedByNobodyButTheGate) {
  tell(kGate, kAsk);
  EXPECT_TRUE(peers.take<Pledged>(kGate));
  tell(kOtherGate, kGiveBack);
  EXPECT_FALSE(leaves_unpledged());
  tell(kGate, kGiveBack);
  EXPECT_TRUE(leaves_unpledged());
}

class GateInDoubt : public GateTest {
 protected:
  GateInDoubt() : GateTest(kGate) {
    propose({kProtected}, false);
    tell(kShadow, ServeAck{Epoch{2}, {}, {.in_step = true}});
  }

  bool lets_shadow_out() { return gate.lets_out(kShadow.incarnation, Epoch{3}); }
};

TEST_F(GateInDoubt, DoesNotPromoteTheShadowWithoutAPledge) {
  peers.set(kOwner, Liveness::down);
  wait(1ms);
  EXPECT_FALSE(lets_shadow_out());
  tell(kStandby, Pledged{peers.take<PledgeRequest>(kStandby).value()});
  EXPECT_EQ(gate.epoch(), Epoch{3});

  peers.set(kOwner, Liveness::up);
  for (int round = 0; round < 2; ++round) wait(kPledgeKeptFor);
  EXPECT_FALSE(peers.take<PledgeRequest>(kStandby)) << "it gave the pledge back after the promotion";
}

TEST_F(GateInDoubt, PromotesByNoPledgeThatItHasGivenBack) {
  peers.set(kOwner, Liveness::doubted);
  wait(1ms);
  tell(kStandby, Pledged{kAsk});
  peers.set(kOwner, Liveness::up);
  wait(1ms);
  wait(kPledgeKeptFor);
  EXPECT_EQ(peers.take<PledgeRequest>(kStandby), kGiveBack);
  tell(kStandby, Pledged{kAsk});
  peers.set(kOwner, Liveness::down);
  wait(1ms);
  EXPECT_FALSE(lets_shadow_out());
}

TEST_F(GateInDoubt, StartsTheNextTermUnderTheShadowOnlyOnAPledgeForThatTerm) {
  peers.set(kOwner, Liveness::down);
  wait(1ms);
  tell(kStandby, Pledged{kAsk});
  peers.set(kOwner, Liveness::up);
  propose({{Epoch{6}, kGate, kOwner, kShadow, kStandby}, {kProtected}});
  tell(kShadow, left_as_owner(kShadow, {Epoch{3}, 9}, 6));
  EXPECT_EQ(gate.epoch(), Epoch{});
  tell(kStandby, Pledged{{Epoch{6}, 1}});
  EXPECT_EQ(gate.epoch(), Epoch{7});
}

class GateAfterTwoLosses : public GateTest {
 protected:
  GateAfterTwoLosses() : GateTest(kOtherGate) { peers.set(kGate, Liveness::down); }

  void hear_owner_and_standby(bool is_owner_unpledged, bool is_standby_unpledged) {
    peers.set(kShadow, Liveness::down);
    gate.assign(now, {{Epoch{6}, kOtherGate, kOwner}, {kProtected}}, Duration{});
    tell(kOwner, Ready{Epoch{6}, true});
    EXPECT_TRUE(peers.take<LeaveRequest>(kOwner));
    LeaveAck of_owner = left_as_owner(kOwner, {Epoch{2}, 9}, 6);
    of_owner.is_unpledged = is_owner_unpledged;
    tell(kOwner, of_owner);
    tell(kStandby, LeaveAck{.term = Epoch{4}, .successor = Epoch{6}, .is_unpledged = is_standby_unpledged});
  }
};

TEST_F(GateAfterTwoLosses, GoesOnFromWhatTheOwnerWrote) {
  hear_owner_and_standby(true, true);
  EXPECT_EQ(peers.take<Serve>(kOwner).value().high_water_mark, (Position{Epoch{2}, 9}));
}

TEST_F(GateAfterTwoLosses, WaitsIfTheOwnerIsPledged) {
  hear_owner_and_standby(false, true);
  wait(kLongDownAfter);
  EXPECT_EQ(gate.epoch(), Epoch{});
}

TEST_F(GateAfterTwoLosses, WaitsIfTheStandbyIsPledged) {
  hear_owner_and_standby(true, false);
  wait(kLongDownAfter);
  EXPECT_EQ(gate.epoch(), Epoch{});
}

TEST_F(GateAfterTwoLosses, WaitsOnlyForWhatAGateThatIsGoneMayHaveOwed) {
  for (const Process& member : {kGate, kOwner}) peers.set(member, Liveness::gone);
  gate.assign(now, {{Epoch{4}, kOtherGate, kShadow}, {kFirst}}, Duration{});
  tell(kShadow, Ready{Epoch{4}});
  tell(kShadow, LeaveAck{.term = Epoch{2}, .successor = Epoch{4}, .started_for = kExpiryWait - 300ms});
  now += 299ms;
  tell(kShadow, Ready{Epoch{4}});
  EXPECT_EQ(gate.epoch(), Epoch{});
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{4});
}

}  // namespace
}  // namespace perch::ownership
