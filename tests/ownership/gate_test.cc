#include "ownership/gate.h"

#include <gtest/gtest.h>

#include "cast.h"
#include "ownership/timing.h"

namespace perch::ownership {
namespace {

using Kind = Steering::Kind;

class GateTest : public testing::Test {
 protected:
  explicit GateTest(const Process& self) : gate(post.seat(self)) {}

  void tell(const Process& from, const Signal& signal) {
    gate.on_signal(now, from, signal);
    gate.poll(now);
  }

  void propose(const Term& term, bool in_step = true) {
    gate.assign(now, term, Duration{});
    tell(*term.members.shadow, Ready{term.members.epoch, in_step});
    tell(term.members.owner, Ready{term.members.epoch, in_step});
  }

  void wait(Duration span) { gate.poll(now += span); }

  Time now{100s};
  Postbox post;
  Gate gate;
};

class RunningGate : public GateTest {
 protected:
  RunningGate() : GateTest(kGate) {
    propose({kFirst}, false);
    tell(kShadow, Heard{Epoch{2}, {}, {.in_step = true}});
  }
};

TEST_F(RunningGate, LetsOutOnlyTheHostToWhichAnEpochBelongs) {
  EXPECT_TRUE(gate.lets_out(kOwner.incarnation, Epoch{2}));
  EXPECT_FALSE(gate.lets_out(kTarget.incarnation, Epoch{2}));
  EXPECT_FALSE(gate.lets_out(kOwner.incarnation, Epoch{4}));
  EXPECT_FALSE(gate.lets_segment_out(kShadow.incarnation, Epoch{3}, {}, false));
}

TEST_F(RunningGate, StandsTheShadowInOnlyWhileTheOwnerIsInDoubt) {
  post.set(kOwner, Liveness::doubted);
  wait(1ms);
  EXPECT_EQ(*gate.steering().stand_in, kShadow);
  post.set(kOwner, Liveness::up);
  wait(1ms);
  EXPECT_EQ(gate.steering().stand_in, nullptr);
  EXPECT_EQ(gate.epoch(), Epoch{2});
}

TEST_F(RunningGate, PromotesForGoodAndPassesOnTheMark) {
  ASSERT_TRUE(gate.lets_segment_out(kOwner.incarnation, Epoch{2}, {{Epoch{2}, 17}}, false));
  post.set(kOwner, Liveness::down);
  wait(1ms);
  EXPECT_EQ(post.take<Serve>(kShadow)->mark, (Position{Epoch{2}, 17}));
  post.set(kOwner, Liveness::up);
  wait(1ms);
  EXPECT_FALSE(gate.lets_out(kOwner.incarnation, Epoch{2}));
}

TEST_F(RunningGate, GivesAnOwnerThatStalledWithItsShadowAMomentToWakeToo) {
  for (const Process& host : {kOwner, kShadow}) post.set(host, Liveness::down);
  wait(1ms);
  wait(1s);
  post.set(kShadow, Liveness::up);
  wait(1ms);
  EXPECT_EQ(*gate.steering().stand_in, kShadow);
  wait(kDownAfter - 1ms);
  EXPECT_EQ(gate.epoch(), Epoch{2});
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{3});
}

TEST_F(RunningGate, IsSlowerToPromoteAShadowThatIsBehind) {
  ASSERT_TRUE(gate.lets_segment_out(kOwner.incarnation, Epoch{2}, {{Epoch{2}, 17}}, /*lone=*/true));
  post.set(kOwner, Liveness::down);
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{2});
  post.set(kOwner, Liveness::long_down);
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{3});
}

TEST_F(RunningGate, HasNoUseForAShadowThatWouldUndoConfig) {
  ASSERT_TRUE(gate.lets_segment_out(kOwner.incarnation, Epoch{2}, {{Epoch{2}, 17}, Revision{5}}, true));
  post.set(kOwner, Liveness::gone);
  wait(1ms);
  EXPECT_EQ(gate.steering().stand_in, nullptr);
  EXPECT_EQ(gate.epoch(), Epoch{2});
  tell(kShadow, Heard{Epoch{2}, {}, {.assigned = Revision{5}}});
  EXPECT_EQ(gate.epoch(), Epoch{3});
}

TEST_F(RunningGate, HoldsFramesUntilTheOwnersLastFrameAndTheMarkerAreBothIn) {
  propose(kMove);
  const Attempt attempt = post.take<Marker>(kOwner)->attempt;
  tell(kTarget, CaughtUp{attempt});
  EXPECT_EQ(gate.steering().kind, Kind::hold);
  EXPECT_TRUE(gate.lets_out(kOwner.incarnation, Epoch{2}));
  tell(kOwner, Stopped{attempt});
  EXPECT_EQ(*gate.steering().owner, kTarget);
  EXPECT_FALSE(gate.lets_out(kOwner.incarnation, Epoch{2}));
}

TEST_F(RunningGate, ChangesNoTermWhileAStandInMayStillHaveFrames) {
  post.answered_until = now;
  post.set(kOwner, Liveness::doubted);
  wait(1ms);
  post.set(kOwner, Liveness::up);
  wait(300ms);
  wait(300ms);
  propose(kMove);
  EXPECT_FALSE(post.take<Marker>(kOwner));
  post.answered_until = now;
  wait(1ms);
  EXPECT_TRUE(post.take<Marker>(kOwner));
}

TEST_F(RunningGate, CallsOffAHandoverWhoseMarkerIsLate) {
  propose(kMove);
  const Attempt attempt = post.take<Marker>(kOwner)->attempt;
  tell(kOwner, Stopped{attempt});
  wait(kHandoverLimit);
  EXPECT_EQ(post.take<Serve>(kOwner)->settled, attempt);
  tell(kTarget, CaughtUp{attempt});
  EXPECT_EQ(*gate.steering().owner, kOwner);
}

TEST_F(RunningGate, WaitsLongerForTheMarkerWhereHopsAreSlower) {
  post.slowness = 3;
  propose(kMove);
  const Attempt attempt = post.take<Marker>(kOwner)->attempt;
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
  post.set(kOtherGate, Liveness::doubted);
  gate.assign(now, kNewGate, Duration{});
  tell(kOtherGate, Yield{Epoch{2}, Epoch{4}, kGate.incarnation, true});
  EXPECT_EQ(gate.steering().kind, Kind::open);
  post.set(kOtherGate, Liveness::up);
  wait(1ms);
  EXPECT_EQ(gate.steering().kind, Kind::hold);
}

TEST_F(RunningGate, NeverStartsATermThatItHasLeft) {
  tell(kOtherGate, Yield{.term = Epoch{4}, .next = Epoch{6}});
  propose(kMove);
  EXPECT_FALSE(post.take<Marker>(kOwner));
}

class NextGate : public GateTest {
 protected:
  NextGate() : GateTest(kOtherGate) {}
};

TEST_F(NextGate, AsksTheOwnerLastAndWaitsOutTheExpiry) {
  post.set(kGate, Liveness::down);
  propose(kNewGate);
  EXPECT_FALSE(post.take<Yield>(kOwner));
  tell(kShadow, Left{Epoch{2}});
  EXPECT_TRUE(post.take<Yield>(kOwner));
  tell(kOwner, Left{Epoch{2}, {Epoch{2}, 9}, 0s});
  now += kExpiry;
  tell(kOwner, Ready{Epoch{4}, true});
  EXPECT_EQ(gate.steering().kind, Kind::closed);
  wait(kExpiryWait - kExpiry);
  EXPECT_EQ(post.take<Serve>(kOwner)->mark, (Position{Epoch{2}, 9}));
}

TEST_F(NextGate, DoesNotTakeSilenceForLeaving) {
  post.set(kGate, Liveness::long_down);
  post.set(kShadow, Liveness::long_down);
  now += 1h;
  propose(kNewGate);
  EXPECT_FALSE(post.take<Yield>(kOwner));
  EXPECT_EQ(gate.waiting_for(), (std::vector<std::string>{"io-0", "host-1"}));
}

TEST_F(NextGate, LetsNobodyResumeWhenAGateAndAHostAreBothGone) {
  post.set(kGate, Liveness::gone);
  post.set(kShadow, Liveness::gone);
  propose(kNewGate);
  tell(kOwner, Left{Epoch{2}, {Epoch{2}, 9}});
  EXPECT_GT(post.take<Serve>(kOwner)->mark, (Position{Epoch{3}, ~uint64_t{0}}));
}

TEST_F(NextGate, KeepsAPromotionThatNobodyHadHeardOf) {
  post.set(kGate, Liveness::gone);
  propose(kNewGate);
  tell(kShadow, Left{Epoch{2}, {Epoch{3}, 12}});
  tell(kOwner, Left{Epoch{2}, {Epoch{2}, 40}});
  EXPECT_EQ(*gate.steering().owner, kShadow);
}

}  // namespace
}  // namespace perch::ownership
