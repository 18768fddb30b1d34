// Rules 9 to 12: under which lease a gate forwards, and who waits for it.

#include "gate_fixture.h"
#include "ownership/host_fsm.h"
#include "ownership/link_lease.h"

namespace perch::ownership {
namespace {

const Process kLeader{};
const LeadersLeases kLed{.own = {1, Time{101s}}};

class FakeLinks final : public LinkLeases {
 public:
  SignalPort add_to(SignalPort port) {
    port.leases = this;
    return port;
  }

  uint32_t own_generation = 1;
  uint32_t peers_generation = 1;
  Time ends_at{};

 private:
  [[nodiscard]] uint32_t lease_generation(Incarnation /*gate*/) const override { return own_generation; }
  Time revoke_leases(Incarnation /*gate*/, uint32_t /*generation*/) override {
    ++own_generation;
    return ends_at;
  }
  [[nodiscard]] wire::LeaseRenewal renewal_from(Incarnation /*grantor*/) const override {
    return {peers_generation};
  }
};

class LeaseTest : public testing::Test, TableControl {
 protected:
  explicit LeaseTest(const Process& self) : gate(links.add_to(peers.port(self))) { gate.attach(this); }

  void tell(const Process& from, const Signal& signal) {
    gate.on_signal(now, from, signal);
    gate.poll(now);
  }
  void wait(Duration span) { gate.poll(now += span); }

  void propose(const Term& term, const LeadersLeases& leases = kLed) {
    const Members& members = term.members;
    gate.assign(now, term, std::nullopt, leases);
    gate.poll(now);
    for (const auto& member : {members.standby, members.shadow, std::optional(members.owner)}) {
      if (!member) continue;
      tell(*member, LeaseGrant{members.epoch, 1});
      tell(*member, Ready{members.epoch, true});
    }
  }

  // If only these went on renewing.
  [[nodiscard]] bool forwards_on(const std::vector<Process>& grantors) const {
    const auto renews = [&](const Grantor& grantor) {
      return now < grantor.not_after &&
             std::ranges::count(grantors, grantor.node, &Process::incarnation) != 0;
    };
    return now < lease.deadline && std::ranges::any_of(lease.pairs, [&](const auto& pair) {
             return renews(pair.first) && renews(pair.second);
           });
  }

  Time now{100s};
  FakePeers peers;
  FakeLinks links;
  Lease lease;
  GateFsm gate;

 private:
  void set_lease(const Lease& given) override { lease = given; }
};

class LeasedGate : public LeaseTest {
 protected:
  LeasedGate() : LeaseTest(kGate) {
    propose({kProtected});
    tell(kOwner, ServeAck{Epoch{2}, {}, {.in_step = true}});
    tell(kShadow, ServeAck{Epoch{2}, {}, {.in_step = true}});
  }
};

TEST_F(LeasedGate, NeedsTheOwnerOrTwoOfTheOthers) {
  EXPECT_TRUE(forwards_on({kOwner}));
  EXPECT_TRUE(forwards_on({kShadow, kStandby}));
  EXPECT_TRUE(forwards_on({kShadow, kLeader}));
  EXPECT_TRUE(forwards_on({kStandby, kLeader}));
  for (const Process& one : {kGate, kShadow, kStandby, kLeader}) EXPECT_FALSE(forwards_on({one}));
}

TEST_F(LeasedGate, TakesNoLeaseFromTheOwnerThatItHasDeposed) {
  peers.set(kOwner, Liveness::down);
  wait(1ms);
  tell(kStandby, Pledged{peers.take<PledgeRequest>(kStandby).value()});
  ASSERT_EQ(gate.epoch(), Epoch{3});
  EXPECT_FALSE(forwards_on({kOwner, kStandby}));
  EXPECT_TRUE(forwards_on({kShadow}));
  EXPECT_FALSE(gate.accepts_table_from(kOwner.incarnation, Epoch{2}));
  EXPECT_TRUE(gate.accepts_table_from(kShadow.incarnation, Epoch{3}));
}

TEST_F(LeasedGate, AsksAgainWhenAGrantorBeginsANewGeneration) {
  peers.take<LeaseRequest>(kOwner);
  wait(1s);
  EXPECT_FALSE(peers.take<LeaseRequest>(kOwner));
  links.peers_generation = 7;
  wait(1ms);
  EXPECT_TRUE(peers.take<LeaseRequest>(kOwner));
  EXPECT_EQ(lease.pairs.front().first.generation, 1U);
  tell(kOwner, LeaseGrant{Epoch{2}, 7});
  tell(kOwner, LeaseGrant{Epoch{2}, 1});
  EXPECT_EQ(lease.pairs.front().first.generation, 7U);
}

TEST_F(LeasedGate, ForwardsThroughAMoveOfTheOwnerAndSaysForHowLong) {
  propose(kProtectedMove);
  const Attempt attempt = peers.take<Marker>(kOwner).value().attempt;
  EXPECT_TRUE(forwards_on({kOwner}));
  tell(kOwner, Stopped{attempt});
  tell(kTarget, CaughtUp{attempt});
  ASSERT_EQ(gate.state(), GateFsm::State::left);
  EXPECT_TRUE(forwards_on({kOwner}));
  EXPECT_GT(now + peers.take<LeaveRequest>(kOwner).value().gate_lease, lease.deadline);
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 6));
  ASSERT_EQ(gate.epoch(), Epoch{6});
  EXPECT_TRUE(forwards_on({kTarget}));
  EXPECT_FALSE(forwards_on({kOwner}));
}

TEST_F(LeasedGate, FencesItsTableWhenItLeavesForAnotherGate) {
  tell(kStandby, LeaveRequest{.term = Epoch{2}, .next = Epoch{4}, .is_dead = true});
  EXPECT_EQ(peers.take<LeaveAck>(kStandby).value().lease, Duration{});
  EXPECT_TRUE(lease.pairs.empty());
}

TEST_F(LeasedGate, CountsNoRenewalOfTheLeadersOnceAnotherGateIsNamed) {
  gate.assign(now, {{Epoch{6}, kOtherGate, kTarget}, {kProtected}}, Duration{}, kLed);
  EXPECT_TRUE(forwards_on({kStandby, kLeader}));
  now = kLed.own.until;
  EXPECT_FALSE(forwards_on({kStandby, kLeader}));
}

TEST_F(LeasedGate, ForwardsWithoutHostsUntilTheRoutesDeadlineThoughNoReplacementStarts) {
  for (const Process& host : {kOwner, kShadow, kTarget}) peers.set(host, Liveness::refused);
  wait(0s);
  gate.assign(now, {{Epoch{6}, kGate, kTarget, std::nullopt, kStandby}, {kProtected}}, Duration{}, kLed);
  wait(kStaleRoutesForwardFor - 1ms);
  EXPECT_TRUE(forwards_on({kStandby, kLeader}));
  wait(1ms);
  EXPECT_FALSE(forwards_on({kStandby, kLeader}));
}

class GateWhoseHostsReturnBriefly : public LeasedGate {
 protected:
  GateWhoseHostsReturnBriefly() {
    set_hosts(Liveness::refused, 58s);
    set_hosts(Liveness::up, 1s);
    gate.on_table_relearning(now);
  }

  void set_hosts(Liveness liveness, Duration span) {
    for (const Process& host : {kOwner, kShadow}) peers.set(host, liveness);
    wait(0s);
    wait(span);
  }
};

TEST_F(GateWhoseHostsReturnBriefly, DatesItsRoutesFromTheFirstFault) {
  set_hosts(Liveness::refused, kStaleRoutesForwardFor - 59s - 1ms);
  EXPECT_TRUE(forwards_on({kStandby, kLeader}));
  wait(1ms);
  EXPECT_FALSE(forwards_on({kStandby, kLeader}));
}

TEST_F(GateWhoseHostsReturnBriefly, DatesThemAnewIfTheOwnerHasRelearnedThem) {
  gate.on_table_relearned(gate.epoch());
  set_hosts(Liveness::refused, kStaleRoutesForwardFor - 1ms);
  EXPECT_TRUE(forwards_on({kStandby, kLeader}));
}

TEST_F(LeasedGate, NotesARevisionOnlyOnceItHasThatConfig) {
  const ServeAck ack{Epoch{2}, {}, {.in_step = true, .assigned = Revision{5}}};
  tell(kOwner, ack);
  EXPECT_EQ(gate.noted_revision(), Revision{});
  gate.set_revision(Revision{5});
  tell(kOwner, ack);
  EXPECT_EQ(gate.noted_revision(), Revision{5});
  EXPECT_TRUE(forwards_on({kOwner}));
}

TEST_F(LeasedGate, StopsForwardingToNoteARevisionThatNoLeaderWillSend) {
  gate.set_leaderless(true);
  gate.on_signal(now, kOwner, ServeAck{Epoch{2}, {}, {.in_step = true, .assigned = Revision{5}}});
  EXPECT_EQ(gate.noted_revision(), Revision{5});
  EXPECT_TRUE(lease.pairs.empty());
}

class StandbyOfALeasedGate : public LeaseTest {
 protected:
  StandbyOfALeasedGate() : LeaseTest(kStandby) {
    gate.assign(now, {kProtected}, Duration{});
    tell(kGate, LeaseRequest{Epoch{2}});
    peers.set(kGate, Liveness::silent);
  }

  void fail_over(Duration owners_grant) {
    tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
    tell(kShadow, left_for(2, 4));
    LeaveAck ack = left_as_owner(kOwner, {Epoch{2}, 9}, 4);
    ack.granted = owners_grant;
    tell(kOwner, ack);
  }

  void expect_start_after(Duration span) {
    wait(span - 1us);
    EXPECT_EQ(gate.epoch(), Epoch{});
    EXPECT_EQ(gate.poll(now), now + 1us);
    wait(1us);
    EXPECT_EQ(gate.epoch(), Epoch{4});
  }
};

TEST_F(StandbyOfALeasedGate, WaitsOutTheOwnersGrant) {
  fail_over(27ms);
  expect_start_after(27ms);
}

TEST_F(StandbyOfALeasedGate, RevokesItsOwnGrantAndWaitsThatOut) {
  links.ends_at = now + 60ms;
  fail_over(27ms);
  EXPECT_EQ(links.own_generation, 2U);
  expect_start_after(60ms);
}

TEST_F(StandbyOfALeasedGate, WaitsForNoLeaseOnceTheGateHasFencedItsTable) {
  fail_over(27ms);
  EXPECT_TRUE(peers.take<LeaveRequest>(kGate).value().is_dead);
  tell(kGate, LeaveAck{.term = Epoch{2}, .successor = Epoch{4}, .holder = kOwner.incarnation});
  EXPECT_EQ(gate.epoch(), Epoch{4});
}

class SuccessorOfALeasedGate : public LeaseTest {
 protected:
  SuccessorOfALeasedGate() : LeaseTest(kOtherGate) {}

  // Returns how long the gate then takes to start.
  Duration have_hosts_leave(Liveness old_gate) {
    peers.set(kGate, old_gate);
    const Time began_at = now;
    propose(kNewGate, {.of_earlier_gates = {{kGate.incarnation, now + 400ms}}});
    tell(kShadow, left_for(2, 4));
    tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 4));
    while (gate.epoch() == Epoch{} && now < began_at + 1s) wait(1ms);
    return now - began_at;
  }
};

TEST_F(SuccessorOfALeasedGate, WaitsOutTheLeadersLease) {
  EXPECT_EQ(have_hosts_leave(Liveness::down), 400ms);
}
TEST_F(SuccessorOfALeasedGate, WaitsForTheProgramOfAGateThatIsGone) {
  EXPECT_EQ(have_hosts_leave(Liveness::gone), kLongestLeaseWait);
}

class IdleReplica final : public ReplicaControl {
  [[nodiscard]] ReplicaStatus status() const override { return {}; }
  void take_over(Time /*now*/, const Serve& /*serve*/) override {}
  void stop(Time /*now*/, const Marker& /*marker*/, Incarnation /*next*/, bool /*first*/) override {}
  [[nodiscard]] bool has_reached(Position /*high_water_mark*/) const override { return false; }
  [[nodiscard]] bool has_sent_all() const override { return true; }
  void step_down(Time /*now*/) override {}
  void announce(Time /*now*/) override {}
};

class GrantingHost : public testing::Test {
 protected:
  GrantingHost() {
    host.assign({kProtected});
    host.on_signal(now, kGate, LeaseRequest{Epoch{2}});
    links.ends_at = now + 30ms;
  }

  Time now{100s};
  FakePeers peers;
  FakeLinks links;
  HostFsm host{links.add_to(peers.port(kShadow))};
};

TEST_F(GrantingHost, RevokesBeforeItTellsAnotherGateThatItHasLeftAndNeverGrantsAgain) {
  EXPECT_TRUE(peers.take<LeaseGrant>(kGate));
  host.on_signal(now, kStandby, LeaveRequest{Epoch{2}, Epoch{4}});
  EXPECT_EQ(peers.take<LeaveAck>(kStandby).value().granted, 30ms);
  EXPECT_EQ(links.own_generation, 2U);
  host.on_signal(now, kGate, LeaseRequest{Epoch{2}});
  EXPECT_FALSE(peers.take<LeaseGrant>(kGate));
}

TEST_F(GrantingHost, DisturbsNoOtherCustomersLeaseInAPlannedMove) {
  host.on_signal(now, kOtherGate, LeaveRequest{.term = Epoch{2}, .next = Epoch{6}, .gate_unexpired = 0s});
  EXPECT_EQ(peers.take<LeaveAck>(kOtherGate).value().granted, Duration{});
  EXPECT_EQ(links.own_generation, 1U);
}

TEST_F(GrantingHost, EndsTheLeaseOfADeletedCustomerThoughItsFirstWordIsLost) {
  IdleReplica replica;
  host.attach(&replica);
  host.on_signal(now, kGate, Serve{Epoch{2}});
  ASSERT_TRUE(peers.take<LeaseGrant>(kGate));
  host.resign(now);
  host.attach(nullptr);
  ASSERT_TRUE(peers.take<LeaveAck>(kGate));
  EXPECT_EQ(links.own_generation, 2U);
  host.on_signal(now, kGate, LeaseRequest{Epoch{2}});
  EXPECT_FALSE(peers.take<LeaseGrant>(kGate));
  EXPECT_TRUE(peers.take<LeaveAck>(kGate));
}

TEST(LinkLease, EndsATenthLaterThanTheLastRenewalOfItsGeneration) {
  LinkLease link(1);
  link.extend(Time{5s}, Time{900s}, 100ms);
  EXPECT_EQ(link.sent(), (wire::LeaseRenewal{1, Time{900s + 100ms}}));
  EXPECT_EQ(link.revoke(1, 2), Time{5s + 110ms});
  link.extend(Time{6s}, Time{901s}, 100ms);
  EXPECT_EQ(link.revoke(1, 3), Time{5s + 110ms});
  EXPECT_EQ(link.sent().generation, 2U);
}

TEST(LinkLease, IsNoLongerThanASuccessorWaitsWhateverTheGrantorSays) {
  LinkLease link;
  link.on_renewal(Time{5s}, {1, Time{1h}});
  EXPECT_EQ(link.received().until, Time{5s} + kLongestLease);
}

}  // namespace
}  // namespace perch::ownership
