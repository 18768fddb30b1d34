#include "gate_fixture.h"

namespace perch::ownership {
namespace {

class RunningGate : public GateTest {
 protected:
  RunningGate() : GateTest(kGate) {
    propose({kFirst}, false);
    tell(kShadow, ServeAck{Epoch{2}, {}, {.in_step = true}});
  }
};

TEST_F(RunningGate, LetsOutOnlyTheHostToWhichAnEpochBelongs) {
  EXPECT_TRUE(gate.lets_out(kOwner.incarnation, Epoch{2}));
  EXPECT_FALSE(gate.lets_out(kTarget.incarnation, Epoch{2}));
  EXPECT_FALSE(gate.lets_out(kOwner.incarnation, Epoch{4}));
  EXPECT_FALSE(gate.lets_segment_out(kShadow.incarnation, Epoch{3}, {}, false));
}

TEST_F(RunningGate, SaysWhileTheOwnerIsInDoubtAndLetsNoShadowOutMeanwhile) {
  peers.set(kOwner, Liveness::doubted);
  wait(1ms);
  EXPECT_TRUE(gate.steering().is_owner_in_doubt);
  EXPECT_FALSE(gate.lets_out(kShadow.incarnation, Epoch{3}));
  peers.set(kOwner, Liveness::up);
  wait(1ms);
  EXPECT_FALSE(gate.steering().is_owner_in_doubt);
  EXPECT_EQ(gate.epoch(), Epoch{2});
}

TEST_F(RunningGate, PromotesForGoodAndPassesOnTheMark) {
  ASSERT_TRUE(gate.lets_segment_out(kOwner.incarnation, Epoch{2}, {{Epoch{2}, 17}}, false));
  peers.set(kOwner, Liveness::down);
  wait(1ms);
  EXPECT_EQ(peers.take<Serve>(kShadow)->high_water_mark, (Position{Epoch{2}, 17}));
  peers.set(kOwner, Liveness::up);
  wait(1ms);
  EXPECT_FALSE(gate.lets_out(kOwner.incarnation, Epoch{2}));
}

TEST_F(RunningGate, GivesAnOwnerThatStalledWithItsShadowAMomentToWakeToo) {
  for (const Process& host : {kOwner, kShadow}) peers.set(host, Liveness::down);
  wait(1ms);
  wait(1s);
  peers.set(kShadow, Liveness::up);
  wait(1ms);
  wait(kDownAfter - 1ms);
  EXPECT_EQ(gate.epoch(), Epoch{2});
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{3});
}

TEST_F(RunningGate, PromotesInsideTheCustomersBfdTime) {
  gate.set_bfd_silence(200ms);
  peers.set(kOwner, Liveness::silent, 130ms);
  EXPECT_LE(gate.poll(now), now + 10ms);
  EXPECT_EQ(gate.epoch(), Epoch{2});
  peers.set(kOwner, Liveness::silent, 140ms);
  wait(10ms);
  EXPECT_EQ(gate.epoch(), Epoch{3});
}

TEST_F(RunningGate, HandsOverToATermThatItLacksOnlyIfItHasNoLeader) {
  const LeaveRequest request{
      .term = Epoch{2}, .next = Epoch{4}, .in_step = true, .owner = kOwner.incarnation};
  tell(kOtherGate, request);
  EXPECT_FALSE(peers.take<Marker>(kOwner));
  gate.set_leaderless(true);
  tell(kOtherGate, request);
  const auto marker = peers.take<Marker>(kOwner);
  ASSERT_TRUE(marker);
  EXPECT_FALSE(peers.take<LeaveAck>(kOtherGate));
  tell(kOwner, Stopped{marker->attempt});
  tell(kOtherGate, CaughtUp{marker->attempt});
  EXPECT_TRUE(peers.take<LeaveAck>(kOtherGate));
  ASSERT_EQ(gate.steering().kind, Kind::relay);
  EXPECT_EQ(*gate.steering().owner, kOtherGate);
}

TEST_F(RunningGate, CallsOffAHandoverBeforeItsFramesWouldOverflow) {
  propose(kMove);
  const Attempt attempt = peers.take<Marker>(kOwner)->attempt;
  gate.poll(now, /*can_hold=*/false);
  EXPECT_EQ(*gate.steering().owner, kOwner);
  EXPECT_EQ(peers.take<Serve>(kOwner)->settled, attempt);

  now += 100ms;
  gate.on_signal(now, kTarget, Ready{Epoch{4}, true});
  gate.poll(now, /*can_hold=*/false);
  EXPECT_FALSE(peers.take<Marker>(kOwner));
  wait(1ms);
  EXPECT_TRUE(peers.take<Marker>(kOwner));
}

TEST_F(RunningGate, IsSlowerToPromoteAShadowThatIsBehind) {
  ASSERT_TRUE(gate.lets_segment_out(kOwner.incarnation, Epoch{2}, {{Epoch{2}, 17}}, /*is_async=*/true));
  peers.set(kOwner, Liveness::down);
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{2});
  peers.set(kOwner, Liveness::long_down);
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{3});
}

TEST_F(RunningGate, HasNoUseForAShadowThatWouldUndoConfig) {
  ASSERT_TRUE(gate.lets_segment_out(kOwner.incarnation, Epoch{2}, {{Epoch{2}, 17}, Revision{5}}, true));
  peers.set(kOwner, Liveness::gone);
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{2});
  tell(kShadow, ServeAck{Epoch{2}, {}, {.assigned = Revision{5}}});
  EXPECT_EQ(gate.epoch(), Epoch{3});
}

TEST_F(RunningGate, NotesConfigBeforeTheOwnerActsOnIt) {
  tell(kOwner, ServeAck{Epoch{2}, {}, {.in_step = true, .assigned = Revision{5}}});
  EXPECT_EQ(peers.take<Serve>(kOwner)->noted, Revision{5});
  peers.set(kOwner, Liveness::gone);
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{2});
}

TEST_F(RunningGate, IsNoSlowerToPromoteAShadowThatHasYetToReplayTheNotedConfig) {
  for (const Process& host : {kOwner, kShadow})
    tell(host, ServeAck{Epoch{2}, {}, {.in_step = true, .assigned = Revision{5}}});
  peers.set(kOwner, Liveness::down);
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{3});
  EXPECT_EQ(peers.take<Serve>(kShadow)->noted, Revision{5});
}

TEST_F(RunningGate, TakesARevisionFromNobodyButTheOwner) {
  for (const Process& liar : {kTarget, kShadow}) {
    tell(liar, ServeAck{Epoch{2}, {}, {.assigned = Revision{99}}});
    tell(liar, LeaveAck{.revision = Revision{99}});
    tell(liar, LeaveAck{.term = Epoch{2}, .revision = Revision{99}});
  }
  EXPECT_EQ(gate.noted_revision(), Revision{});
}

TEST_F(RunningGate, ForgetsARevisionOnceTheLeaderShowsThatItWasNeverAssigned) {
  tell(kOwner, ServeAck{Epoch{2}, {}, {.assigned = Revision{99}}});
  now += kDeposedLeaderEndsWithin;
  gate.limit_revision(Revision{4}, now - 1ms);
  EXPECT_EQ(gate.noted_revision(), Revision{99}) << "that leader may have been replaced";
  gate.limit_revision(Revision{4}, now);
  wait(1ms);
  EXPECT_EQ(peers.take<Serve>(kOwner)->noted, Revision{4});
}

TEST_F(RunningGate, TakesNoMarkOfALaterEpoch) {
  EXPECT_FALSE(gate.lets_segment_out(kOwner.incarnation, Epoch{2}, {{Epoch{1000}, 1}}, false));
}

TEST_F(RunningGate, HoldsFramesUntilTheOwnersLastFrameAndTheMarkerAreBothIn) {
  propose(kMove);
  const Attempt attempt = peers.take<Marker>(kOwner)->attempt;
  tell(kTarget, CaughtUp{attempt});
  EXPECT_EQ(gate.steering().kind, Kind::hold);
  EXPECT_TRUE(gate.lets_out(kOwner.incarnation, Epoch{2}));
  tell(kOwner, Stopped{attempt});
  EXPECT_EQ(*gate.steering().owner, kTarget);
  EXPECT_FALSE(gate.lets_out(kOwner.incarnation, Epoch{2}));
}

TEST_F(RunningGate, CallsOffAHandoverWhoseMarkerIsLate) {
  propose(kMove);
  const Attempt attempt = peers.take<Marker>(kOwner)->attempt;
  tell(kOwner, Stopped{attempt});
  wait(kHandoverLimit);
  EXPECT_EQ(peers.take<Serve>(kOwner)->settled, attempt);
  tell(kTarget, CaughtUp{attempt});
  EXPECT_EQ(*gate.steering().owner, kOwner);
}

TEST_F(RunningGate, WaitsLongerForTheMarkerWhereHopsAreSlower) {
  peers.slowness = 3;
  propose(kMove);
  const Attempt attempt = peers.take<Marker>(kOwner)->attempt;
  wait(2 * kHandoverLimit);
  tell(kOwner, Stopped{attempt});
  tell(kTarget, CaughtUp{attempt});
  EXPECT_EQ(*gate.steering().owner, kTarget);
}

TEST_F(RunningGate, KeepsAWorkingOwnerRatherThanStartOneWithNoCopy) {
  propose(kMove, /*in_step=*/false);
  EXPECT_EQ(gate.steering().kind, Kind::open);
  EXPECT_EQ(gate.epoch(), Epoch{2});
}

TEST_F(RunningGate, YieldsOnlyToAGateThatItCanReach) {
  peers.set(kOtherGate, Liveness::doubted);
  gate.assign(now, kNewGate, Duration{});
  tell(kOtherGate, LeaveRequest{Epoch{2}, Epoch{4}, true});
  EXPECT_EQ(gate.steering().kind, Kind::open);
  peers.set(kOtherGate, Liveness::up);
  wait(1ms);
  EXPECT_EQ(gate.steering().kind, Kind::hold);
}

TEST_F(RunningGate, CallsAHandoverOffIfItsPathToTheNextGateHasFailedMeanwhile) {
  gate.assign(now, kNewGate, Duration{});
  tell(kOtherGate, LeaveRequest{Epoch{2}, Epoch{4}, true});
  const Attempt attempt = peers.take<Marker>(kOwner).value().attempt;
  peers.set(kOtherGate, Liveness::doubted);
  tell(kOwner, Stopped{attempt});
  EXPECT_EQ(gate.steering().kind, Kind::open);
  EXPECT_FALSE(peers.take<LeaveAck>(kOtherGate));
}

TEST_F(RunningGate, NeverHoldsFramesForAsLongAsTheCustomersBfdAllows) {
  gate.set_bfd_silence(200ms);
  gate.assign(now, kNewGate, Duration{});
  Duration held{};
  Duration longest{};
  for (int ms = 0; ms < 5000; ++ms) {
    tell(kOtherGate, LeaveRequest{Epoch{2}, Epoch{4}, true});
    wait(1ms);
    held = gate.steering().kind == Kind::hold ? held + 1ms : 0ms;
    longest = std::max(longest, held);
  }
  EXPECT_GT(longest, 100ms);
  EXPECT_LT(longest, 150ms);
}

TEST_F(RunningGate, NeverStartsATermThatItHasLeft) {
  tell(kOtherGate, LeaveRequest{.term = Epoch{4}, .next = Epoch{6}});
  propose(kMove);
  EXPECT_FALSE(peers.take<Marker>(kOwner));
}

class NextGate : public GateTest {
 protected:
  NextGate() : GateTest(kOtherGate) {}
};

TEST_F(NextGate, AsksTheOwnerLastAndWaitsOutTheExpiryForAnotherHost) {
  peers.set(kGate, Liveness::down);
  propose({{Epoch{4}, kOtherGate, kTarget, kShadow}, {kFirst}});
  EXPECT_FALSE(peers.take<LeaveRequest>(kOwner));
  tell(kShadow, left_for(2, 4));
  EXPECT_TRUE(peers.take<LeaveRequest>(kOwner));
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 4));
  wait(kExpiry);
  EXPECT_EQ(gate.steering().kind, Kind::closed);
  wait(kExpiryWait - kExpiry);
  EXPECT_EQ(peers.take<Serve>(kTarget)->high_water_mark, (Position{Epoch{2}, 9}));
}

TEST_F(NextGate, ServesAnOwnerAsSoonAsItIsHeardAgain) {
  propose({{Epoch{6}, kOtherGate, kOwner, kShadow}, {kFirst}});
  peers.set(kOwner, Liveness::down);
  tell(kGate, left_as_owner(kOwner, {Epoch{2}, 9}, 6));
  ASSERT_TRUE(peers.take<Serve>(kShadow));
  ASSERT_TRUE(peers.take<Serve>(kOwner)) << "it may hear the gate";
  wait(kRepeatUrgent);
  ASSERT_FALSE(peers.take<Serve>(kOwner));
  peers.set(kOwner, Liveness::up);
  wait(1us);
  EXPECT_TRUE(peers.take<Serve>(kOwner));
}

TEST_F(NextGate, DoesNotTakeARefusedConnectionForLeaving) {
  for (const Process& member : {kGate, kOwner}) peers.set(member, Liveness::refused, 1h);
  propose({{Epoch{4}, kOtherGate, kShadow, kTarget}, {kFirst}});
  tell(kShadow, left_for(2, 4));
  now += 1h;
  tell(kShadow, Ready{Epoch{4}, true});
  EXPECT_EQ(gate.steering().kind, Kind::closed);
}

TEST_F(NextGate, DoesNotTakeSilenceForLeaving) {
  peers.set(kGate, Liveness::long_down);
  peers.set(kShadow, Liveness::long_down);
  now += 1h;
  propose(kNewGate);
  EXPECT_FALSE(peers.take<LeaveRequest>(kOwner));
  EXPECT_EQ(gate.waiting_for(), (std::vector<std::string>{"io-0", "host-1"}));
}

// They may be serving behind a partition or a firewall. Time passes in steps, so that any wait runs out.
class NextGateOfUnheardMembers : public NextGate, public testing::WithParamInterface<Liveness> {};

TEST_P(NextGateOfUnheardMembers, GoesOnAskingThemAndStartsOnlyOnTheirWord) {
  for (const Process& member : {kGate, kOwner}) peers.set(member, GetParam(), 1h);
  propose({{Epoch{4}, kOtherGate, kShadow, kTarget}, {kFirst}});
  tell(kShadow, left_for(2, 4));
  const auto stay_ready_for = [this](Duration span) {
    for (const Time until = now + span; now < until; now += kRepeat) tell(kShadow, Ready{Epoch{4}, true});
  };
  stay_ready_for(3min);
  ASSERT_FALSE(peers.take<Serve>(kShadow)) << "a second owner was let out";
  for (const Process& member : {kGate, kOwner}) EXPECT_TRUE(peers.take<LeaveRequest>(member)) << member.node;

  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 4));
  stay_ready_for(1s);
  EXPECT_TRUE(peers.take<Serve>(kShadow));
}

INSTANTIATE_TEST_SUITE_P(SilentOrRefused, NextGateOfUnheardMembers,
                         testing::Values(Liveness::down, Liveness::long_down, Liveness::refused));

TEST_F(NextGate, LetsNobodyResumeWhenAGateAndAHostAreBothGone) {
  peers.set(kGate, Liveness::gone);
  peers.set(kShadow, Liveness::gone);
  propose(kNewGate);
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 4));
  wait(kExpiryWait);
  EXPECT_GT(peers.take<Serve>(kOwner)->high_water_mark, (Position{Epoch{3}, ~uint64_t{0}}));
}

TEST_F(NextGate, KeepsAPromotionThatNobodyHadHeardOf) {
  peers.set(kGate, Liveness::gone);
  propose(kNewGate);
  tell(kShadow, left_as_owner(kShadow, {Epoch{3}, 12}, 4));
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 40}, 4));
  EXPECT_EQ(*gate.steering().owner, kShadow);
}

}  // namespace
}  // namespace perch::ownership
