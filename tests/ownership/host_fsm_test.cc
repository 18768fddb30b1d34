#include "ownership/host_fsm.h"

#include <gtest/gtest.h>

#include "fake_peers.h"
#include "ownership/timing.h"

namespace perch::ownership {
namespace {

class Owner : public testing::Test, ReplicaControl {
 protected:
  explicit Owner(const Members& members = kFirst) {
    host.attach(this);
    host.assign({members});
    tell(kGate, Serve{Epoch{2}});
  }

  void tell(const Process& from, const Signal& signal) { host.on_signal({}, from, signal); }

  FakePeers peers;
  HostFsm host{peers.port(kOwner)};
  ReplicaStatus replica{.in_step = true};
  int takeovers = 0;
  int announcements = 0;

 private:
  [[nodiscard]] ReplicaStatus status() const override { return replica; }
  void take_over(Time /*now*/, const Serve& /*serve*/) override { ++takeovers; }
  void stop(Time /*now*/, const Marker& /*marker*/, Incarnation /*next*/, bool /*first*/) override {}
  [[nodiscard]] bool has_reached(Position /*high_water_mark*/) const override { return false; }
  [[nodiscard]] bool has_sent_all() const override { return true; }
  void step_down(Time /*now*/) override {}
  void announce(Time /*now*/) override { ++announcements; }
};

TEST_F(Owner, StartsOnceHoweverOftenItIsTold) {
  tell(kGate, Serve{Epoch{2}});
  EXPECT_EQ(takeovers, 1);
}

TEST_F(Owner, KeepsAskingItsGateToNoteNewConfigAndActsOnlyThen) {
  replica.assigned = Revision{5};
  for (const Time now : {Time{}, Time{kRepeat}}) {
    host.poll(now);
    EXPECT_TRUE(peers.take<ServeAck>(kGate));
    EXPECT_FALSE(host.may_act_on(Revision{5}));
  }
  tell(kGate, Serve{.epoch = Epoch{2}, .noted = Revision{5}});
  EXPECT_TRUE(host.may_act_on(Revision{5}));
}

TEST_F(Owner, DoesNotTakeOverWithConfigThatTheNextGateHasNotNoted) {
  replica = {.applied = Revision{3}, .assigned = Revision{5}};
  host.assign(kNewGate);
  tell(kOtherGate, Serve{.epoch = Epoch{4}, .noted = Revision{4}});
  EXPECT_EQ(takeovers, 1);
  EXPECT_EQ(peers.take<ServeAck>(kOtherGate)->status.assigned, Revision{5});
  tell(kOtherGate, Serve{.epoch = Epoch{4}, .noted = Revision{5}});
  EXPECT_EQ(takeovers, 2);
}

TEST_F(Owner, ObeysOnlyTheGateOfTheTerm) {
  tell(kOtherGate, Serve{Epoch{3}});
  EXPECT_TRUE(host.is_owner());
  tell(kGate, Serve{Epoch{3}});
  tell(kGate, Serve{Epoch{2}});
  EXPECT_FALSE(host.is_owner());
}

TEST_F(Owner, IsNotStoppedAgainByAMarkerThatWasCalledOff) {
  host.assign(kMove);
  const Marker marker{Epoch{2}, Epoch{4}, Attempt{1}};
  tell(kGate, marker);
  EXPECT_TRUE(host.state() == HostFsm::State::flushing);
  tell(kGate, Serve{Epoch{2}, marker.attempt});
  tell(kGate, marker);
  EXPECT_FALSE(host.state() == HostFsm::State::flushing);
}

TEST_F(Owner, LeavesOnlyWithTheNextTermInHand) {
  peers.set(kGate, Liveness::down);
  const LeaveRequest request{Epoch{2}, Epoch{4}};
  tell(kOtherGate, request);
  EXPECT_FALSE(peers.take<LeaveAck>(kOtherGate));

  host.on_wrote({{Epoch{2}, 5}});
  host.assign(kNewGate);
  tell(kOtherGate, request);
  EXPECT_EQ(peers.take<LeaveAck>(kOtherGate)->high_water_mark, (Position{Epoch{2}, 5}));
  tell(kGate, Serve{Epoch{2}});
  EXPECT_FALSE(host.is_owner());
}

TEST_F(Owner, NeverLeavesAGateThatItHears) {
  host.assign(kNewGate);
  for (const Time now : {Time{}, Time{1h}}) host.on_signal(now, kOtherGate, LeaveRequest{Epoch{2}, Epoch{4}});
  EXPECT_TRUE(host.is_owner());
  EXPECT_FALSE(peers.take<LeaveAck>(kOtherGate));
}

TEST_F(Owner, IgnoresAReleaseFromBeforeItsTerm) {
  EXPECT_FALSE(host.release({}, Epoch{2}));
  EXPECT_TRUE(host.is_owner());
  EXPECT_TRUE(host.release({}, Epoch{4}));
  EXPECT_FALSE(host.is_owner());
}

class OwnerWithStandby : public Owner {
 protected:
  OwnerWithStandby() : Owner(kProtected) {}

  const LeaveRequest for_standby{Epoch{2}, Epoch{4}};
};

TEST_F(OwnerWithStandby, AsksForTheStandbyOnlyOnceTheGateIsSilent) {
  peers.set(kGate, Liveness::doubted);
  host.poll({});
  EXPECT_FALSE(peers.take<Ready>(kStandby));
  peers.set(kGate, Liveness::silent);
  host.poll({});
  EXPECT_EQ(peers.take<Ready>(kStandby)->term, Epoch{4});
}

TEST_F(OwnerWithStandby, LeavesOnlyForAStandbyThatItHears) {
  peers.set(kGate, Liveness::silent);
  peers.set(kStandby, Liveness::doubted);
  tell(kStandby, for_standby);
  EXPECT_TRUE(host.is_owner());
  peers.set(kStandby, Liveness::up);
  tell(kStandby, for_standby);
  EXPECT_EQ(peers.take<LeaveAck>(kStandby)->successor, Epoch{4});
  EXPECT_TRUE(peers.take<LeaveAck>(kGate));
}

TEST_F(OwnerWithStandby, ThatIsDeposedDoesNotLeaveAGateThatItHears) {
  tell(kGate, Serve{Epoch{3}});
  tell(kStandby, LeaveRequest{Epoch{2}, Epoch{4}});
  EXPECT_FALSE(peers.take<LeaveAck>(kStandby));
}

TEST_F(Owner, ShowsTheProofOfThePromotionUnderWhichItLastWrote) {
  const Members second{Epoch{4}, kGate, kTarget, kOwner};
  host.assign({{Epoch{6}, kGate, kOwner}, {kFirst, second}});
  tell(kGate, Serve{.epoch = Epoch{5}, .promotion_proof = {7}});
  host.on_wrote({{Epoch{5}, 1}});
  tell(kGate, Serve{Epoch{6}});
  tell(kOtherGate, LeaveRequest{Epoch{4}, Epoch{8}});
  EXPECT_EQ(peers.take<LeaveAck>(kOtherGate).value().promotion_proof, Buffer{7});
}

TEST_F(OwnerWithStandby, KeepsItsVetoWhenTheStandbyAsksLater) {
  host.assign(kProtectedMove);
  tell(kGate, LeaveRequest{.term = Epoch{2}, .next = Epoch{6}, .gate_unexpired = Duration{}});
  peers.set(kGate, Liveness::silent);
  tell(kStandby, for_standby);
  EXPECT_EQ(peers.take<LeaveAck>(kStandby)->successor, Epoch{6});
}

TEST_F(OwnerWithStandby, AsksForTheNextStandbyIfTheGateFailsJustAfterAHandover) {
  host.assign(kProtectedMove);
  host.on_wrote({{Epoch{2}, 5}});
  tell(kGate, Marker{Epoch{2}, Epoch{6}, Attempt{1}});
  host.poll({});
  tell(kGate, LeaveRequest{.term = Epoch{2}, .next = Epoch{6}, .gate_unexpired = Duration{}});
  EXPECT_EQ(peers.take<LeaveAck>(kGate)->unexpired, Duration{});
  peers.set(kGate, Liveness::silent);
  host.poll({});
  EXPECT_EQ(peers.take<Ready>(kStandby)->term, Epoch{8});
}

TEST_F(OwnerWithStandby, NamesTheNextOwnerAsTheHolderOnceItHasHandedOver) {
  host.assign(kProtectedMove);
  host.on_wrote({{Epoch{2}, 5}});
  tell(kGate, Marker{Epoch{2}, Epoch{6}, Attempt{1}});
  host.poll({});
  tell(kGate, LeaveRequest{.term = Epoch{2}, .next = Epoch{6}, .gate_unexpired = Duration{}});
  EXPECT_EQ(peers.take<LeaveAck>(kGate)->holder, kTarget.incarnation);
}

TEST_F(OwnerWithStandby, KeepsAskingForTheNextTermsStandbyOnceItHasConsented) {
  host.assign({{Epoch{6}, kOtherGate, kOwner, kShadow, kStandby}, {kProtected}});
  tell(kGate, LeaveRequest{.term = Epoch{2}, .next = Epoch{6}, .gate_unexpired = Duration{}});
  tell(kStandby, LeaveRequest{Epoch{6}, Epoch{8}});
  host.poll({});
  const auto ready = peers.take<Ready>(kStandby);
  EXPECT_TRUE(ready && ready->term == Epoch{8});
}

TEST_F(OwnerWithStandby, AnnouncesItselfAgainWhenTheOldGateWakes) {
  peers.set(kGate, Liveness::silent);
  tell(kStandby, for_standby);
  tell(kStandby, Serve{Epoch{4}});
  host.poll({});
  EXPECT_EQ(announcements, 0);
  peers.set(kGate, Liveness::up);
  host.poll({});
  host.poll({});
  EXPECT_EQ(announcements, 1);
  EXPECT_EQ(peers.false_alarms, std::vector{kGate.incarnation});
}

TEST(DeletedCustomer, AShadowThatGoesFirstConsentsToTheStandby) {
  FakePeers peers;
  HostFsm shadow(peers.port(kShadow));
  shadow.assign({kProtected});
  shadow.resign(Time{});
  shadow.on_signal(Time{}, kStandby, LeaveRequest{Epoch{2}, Epoch{4}});
  EXPECT_EQ(peers.take<LeaveAck>(kStandby)->successor, Epoch{4});
}

}  // namespace
}  // namespace perch::ownership
