// Rule 6, and rule 4 as it bears on a failover.

#include <set>

#include "base/archive.h"
#include "gate_fixture.h"
#include "wire/fabric.h"

namespace perch::ownership {
namespace {

const Ipv4Address kSwitch{1};
const Ipv4Address kOtherSwitch{2};

// Of a hub with one office off, or more. The addresses are as long in an archive as any can be.
SwitchPaths paths_of_hub(uint32_t offices, const std::set<uint32_t>& off) {
  SwitchPaths paths;
  for (uint32_t office = 0; office < offices; ++office)
    (off.contains(office) ? paths.lost : paths.reached).push_back({0xf000'0000 + office});
  paths.clean = paths.reached;
  return paths;
}

bool fits_a_record(const Signal& signal) { return save(signal).size() <= wire::kMaxPayloadBytes; }

class Standby : public GateTest {
 protected:
  Standby() : GateTest(kStandby) {
    gate.assign(now, {kProtected}, Duration{});
    wait(1h);
  }

  void fail_over() {
    peers.set(kGate, Liveness::silent);
    tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
    tell(kShadow, left_for(2, 4));
    tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 4));
  }
};

TEST_F(Standby, AsksNobodyUntilItIsAskedAndThenTheOwnerLast) {
  EXPECT_FALSE(peers.take<LeaveRequest>(kShadow));
  tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
  EXPECT_TRUE(peers.take<LeaveRequest>(kShadow));
  EXPECT_FALSE(peers.take<LeaveRequest>(kOwner));
  EXPECT_FALSE(peers.take<LeaveRequest>(kGate));
}

TEST_F(Standby, GoesOnAtOnceWithTheHostThatWroteTheMark) {
  fail_over();
  const auto serve = peers.take<Serve>(kOwner);
  ASSERT_TRUE(serve);
  EXPECT_EQ(serve->epoch, Epoch{4});
  EXPECT_EQ(serve->high_water_mark, (Position{Epoch{2}, 9}));
  EXPECT_TRUE(serve->new_gate);
  EXPECT_LT(serve->outage, 1s) << "the outage was dated from the Assign";
}

TEST_F(Standby, WaitsOutTheExpiryBeforeItPromotes) {
  fail_over();
  tell(kShadow, ServeAck{Epoch{4}, {}, {.in_step = true}});
  peers.set(kOwner, Liveness::gone);
  wait(kExpiryWait - 1ms);
  EXPECT_EQ(gate.epoch(), Epoch{4});
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{5});
}

TEST_F(Standby, WaitsOnlyForWhatTheOldGateOwedOnceThatHasLeft) {
  fail_over();
  EXPECT_FALSE(peers.take<LeaveRequest>(kGate)->in_step);
  tell(kShadow, ServeAck{Epoch{4}, {}, {.in_step = true}});
  tell(kGate, LeaveAck{.term = Epoch{2}, .holder = kOwner.incarnation, .unexpired = 100ms});
  peers.set(kOwner, Liveness::gone);
  wait(99ms);
  EXPECT_TRUE(gate.awaits_expiry());
  EXPECT_EQ(gate.epoch(), Epoch{4});
  wait(1ms);
  EXPECT_EQ(gate.epoch(), Epoch{5});
}

TEST_F(Standby, PassesTheRestOfTheExpiryOnToTheNextGate) {
  fail_over();
  wait(100ms);
  gate.assign(now, {{Epoch{6}, kOtherGate, kOwner, kShadow}, {kProtected}}, Duration{});
  tell(kOtherGate, LeaveRequest{Epoch{4}, Epoch{6}, true});
  tell(kOwner, Stopped{peers.take<Marker>(kOwner)->attempt});
  tell(kOtherGate, CaughtUp{peers.take<Marker>(kOtherGate)->attempt});
  EXPECT_EQ(peers.take<LeaveAck>(kOtherGate)->unexpired, kExpiryWait - 100ms);
}

TEST_F(Standby, HandsOverToNoOtherHostBeforeTheExpiry) {
  fail_over();
  const Term move{{Epoch{6}, kStandby, kTarget, kShadow}, {kProtected}};
  propose(move);
  EXPECT_FALSE(peers.take<Marker>(kOwner));
  now += kExpiryWait;
  propose(move);
  EXPECT_TRUE(peers.take<Marker>(kOwner));
}

TEST_F(Standby, DoesNotStartOnLeaveThatWasGivenToAnotherTerm) {
  tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
  tell(kShadow, left_for(2, 4));
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 6));
  tell(kGate, left_for(2, 6));
  wait(kExpiryWait);
  tell(kShadow, Ready{Epoch{4}});
  EXPECT_EQ(gate.epoch(), Epoch{});
}

TEST_F(Standby, DoesNotTakeAMemberThatIsGoneForOneThatConsented) {
  for (const Process& member : {kGate, kShadow}) peers.set(member, Liveness::gone);
  tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 4));
  wait(kExpiryWait);
  EXPECT_EQ(gate.epoch(), Epoch{});
}

TEST_F(Standby, NeedsOnlyTheConsentOfAShadowThatWasPromoted) {
  peers.set(kOwner, Liveness::down);
  peers.set(kGate, Liveness::silent);
  tell(kShadow, Ready{.term = Epoch{4}, .served = Epoch{3}});
  EXPECT_TRUE(peers.take<LeaveRequest>(kShadow));
  tell(kShadow, left_as_owner(kShadow, {Epoch{3}, 9}, 4));
  EXPECT_EQ(gate.epoch(), Epoch{5});
}

class StandbyToldOfAPromotion : public Standby {
 protected:
  void claim() {
    tell(kShadow, Ready{.term = Epoch{4}, .served = Epoch{3}});
    tell(kShadow, claimed);
    tell(kShadow, StandbyCheck{.term = Epoch{2}, .is_promoted = true});
  }

  LeaveAck claimed = left_as_owner(kShadow, {Epoch{3}, 9}, 4);
};

TEST_F(StandbyToldOfAPromotion, NeedsNoWordButTheGatesSignature) {
  claim();
  EXPECT_EQ(gate.epoch(), Epoch{5});
  const Buffer proof = peers.take<Serve>(kShadow).value().promotion_proof;
  EXPECT_TRUE(verify_promotion(key_of(kOtherGate).get(), kStandby, CustomerId{1}, Epoch{5}, proof));
}

TEST_F(StandbyToldOfAPromotion, IsNotBarredByTheVetoOfTheDeposedOwner) {
  peers.set(kGate, Liveness::long_down);
  claim();
  tell(kOwner, left_for(2, 6));
  EXPECT_EQ(gate.epoch(), Epoch{5});
}

TEST_F(StandbyToldOfAPromotion, ForWhichNobodyHasPledgedGoesOnWithTheOwner) {
  claimed.promotion_proof.clear();
  peers.set(kGate, Liveness::silent);
  claim();
  LeaveAck ack = left_as_owner(kOwner, {Epoch{2}, 9}, 4);
  ack.is_unpledged = true;
  tell(kOwner, ack);
  EXPECT_EQ(gate.epoch(), Epoch{4});
  EXPECT_EQ(peers.take<Serve>(kOwner).value_or(Serve{}).high_water_mark, (Position{Epoch{2}, 9}));
}

TEST_F(StandbyToldOfAPromotion, ForWhichItHasPledgedGoesOnWithTheShadow) {
  tell(kGate, PledgeRequest{Epoch{2}, 1});
  peers.set(kGate, Liveness::silent);
  claim();
  LeaveAck ack = left_as_owner(kOwner, {Epoch{2}, 9}, 4);
  ack.is_unpledged = true;
  tell(kOwner, ack);
  EXPECT_EQ(gate.epoch(), Epoch{5});
}

struct Lie {
  const char* name;
  std::function<void(LeaveAck&)> tell;
};

std::vector<Lie> lies() {
  const auto signed_by = [](auto key, Incarnation gate = kGate.incarnation, uint32_t customer = 1,
                            uint32_t epoch = 3) {
    return [=](LeaveAck& ack) {
      ack.promotion_proof = sign_promotion(key().get(), gate, CustomerId{customer}, Epoch{epoch});
    };
  };
  const auto gates_key = [] { return key_of(kGate); };
  const auto foreign_key = [] {
    return test::credentials_for({kGate.node, security::NodeRole::io, {}},
                                 security::Authority::create("test"));
  };
  const auto without_proof = [](Position mark, bool handed_over) {
    return [=](LeaveAck& ack) {
      ack.high_water_mark = mark;
      ack.handed_over = handed_over;
      ack.promotion_proof.clear();
    };
  };
  return {
      {"NoProof", without_proof({Epoch{3}, 9}, false)},
      {"AHandoverAtTheOwnersEpoch", without_proof({Epoch{2}, 9}, true)},
      {"AHandoverAtNoEpoch", without_proof({}, true)},
      {"ADamagedSignature", [](LeaveAck& ack) { ack.promotion_proof.back() ^= 1; }},
      {"AHostsSignature", signed_by([] { return key_of(kGate, security::NodeRole::host); })},
      {"AnotherGatesSignature", signed_by([] { return key_of(kOtherGate); })},
      {"AnotherAuthority", signed_by(foreign_key)},
      {"AnEarlierRunOfTheGate", signed_by(gates_key, Incarnation{99})},
      {"AnotherCustomersProof", signed_by(gates_key, kGate.incarnation, 2)},
      {"AnotherEpochsProof", signed_by(gates_key, kGate.incarnation, 1, 1)},
  };
}

// The gate still lets the owner out. It asks for a pledge whenever the owner is late.
class StandbyOfALyingShadow : public StandbyToldOfAPromotion, public testing::WithParamInterface<Lie> {
 protected:
  StandbyOfALyingShadow() {
    tell(kGate, PledgeRequest{Epoch{2}, 1});
    GetParam().tell(claimed);
  }
};

TEST_P(StandbyOfALyingShadow, DoesNotStartWhetherOrNotItHearsGateAndOwner) {
  claim();
  for (const Process& member : {kGate, kOwner}) {
    peers.set(member, Liveness::long_down);
    claim();
  }
  EXPECT_EQ(gate.epoch(), Epoch{});
}

TEST_P(StandbyOfALyingShadow, GoesOnWithTheOwnerWhenTheGateFails) {
  peers.set(kGate, Liveness::silent);
  claim();
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 8}, 4));
  wait(kExpiryWait);
  EXPECT_EQ(gate.epoch(), Epoch{4});
}

INSTANTIATE_TEST_SUITE_P(With, StandbyOfALyingShadow, testing::ValuesIn(lies()),
                         [](const auto& each) { return each.param.name; });

TEST_F(Standby, WithOldConfigGivesABetterGateTimeToAppear) {
  gate.set_revision(Revision{4});
  const Ready ready{.term = Epoch{4}, .assigned = Revision{5}, .served = Epoch{2}};
  for (const Time until = now + kStaleGateWait; now < until; now += kRepeat) tell(kOwner, ready);
  EXPECT_FALSE(peers.take<LeaveRequest>(kShadow));
  tell(kOwner, ready);
  EXPECT_TRUE(peers.take<LeaveRequest>(kShadow));
}

TEST_F(Standby, WithOldConfigGoesByTheBfdOfTheConfigThatItLacks) {
  gate.set_revision(Revision{4});
  const Ready ready{.term = Epoch{4}, .assigned = Revision{5}, .served = Epoch{2}, .bfd_silence = 900ms};
  for (const Time until = now + 250ms; now < until; now += kRepeat) tell(kOwner, ready);
  EXPECT_FALSE(peers.take<LeaveRequest>(kShadow));
  tell(kOwner, ready);
  EXPECT_TRUE(peers.take<LeaveRequest>(kShadow));
}

TEST_F(Standby, TakesNoMarkThatIsNotBelowItsOwnTerm) {
  tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
  LeaveAck forged = left_as_owner(kShadow, {Epoch{1000}, 1}, 4);
  forged.term = Epoch{2};
  tell(kShadow, forged);
  fail_over();
  EXPECT_EQ(peers.take<Serve>(kOwner)->high_water_mark, (Position{Epoch{2}, 9}));
}

TEST_F(Standby, AsksTheGateToHandOverIfOnlyTheShadowHasLeft) {
  tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
  tell(kShadow, left_for(2, 4));
  EXPECT_EQ(peers.take<LeaveRequest>(kGate)->next, Epoch{4});
}

TEST_F(Standby, TakesOverOnlyIfItHasEveryPathOfTheGatesAndMore) {
  const StandbyCheck check{Epoch{2}, {.reached = {kOtherSwitch}, .lost = {kSwitch}}};
  for (const SwitchPaths& no_better : {check.paths, SwitchPaths{.reached = {kSwitch}}}) {
    gate.set_paths(no_better);
    tell(kGate, check);
    EXPECT_FALSE(peers.take<LeaveRequest>(kGate));
  }
  gate.set_paths({.reached = {kSwitch, kOtherSwitch}});
  tell(kGate, check);
  EXPECT_TRUE(peers.take<LeaveRequest>(kGate));
}

TEST_F(Standby, OfAHubAsksInASignalThatCanBeRead) {
  const SwitchPaths paths = paths_of_hub(10'000, {9000});
  gate.set_paths(paths);
  tell(kGate, StandbyCheck{Epoch{2}, paths.abridged()});
  tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
  EXPECT_TRUE(fits_a_record(peers.take<LeaveRequest>(kShadow).value()));
}

TEST_F(Standby, OfAHubDoesNotTakeOverWithoutAPathThatTheGateHadNoRoomToName) {
  const StandbyCheck check{Epoch{2}, paths_of_hub(10'000, {5, 9000}).abridged()};
  gate.set_paths(paths_of_hub(10'000, {9001}));
  tell(kGate, check);
  EXPECT_FALSE(peers.take<LeaveRequest>(kGate));
  gate.set_paths(paths_of_hub(10'000, {9000}));
  tell(kGate, check);
  EXPECT_TRUE(peers.take<LeaveRequest>(kGate));
}

TEST_F(Standby, ThatHasLostASwitchWaitsUnlessTheGateHadLostItToo) {
  const SwitchPaths paths{.reached = {kOtherSwitch}, .lost = {kSwitch}};
  const Ready ready{.term = Epoch{4}, .served = Epoch{2}};
  gate.set_paths(paths);
  tell(kOwner, ready);
  EXPECT_FALSE(peers.take<LeaveRequest>(kShadow));
  tell(kGate, StandbyCheck{Epoch{2}, paths});
  EXPECT_TRUE(peers.take<LeaveRequest>(kShadow));
}

TEST_F(Standby, RemembersTheGatesLostSwitchesWhenItIsAskedWhetherItHoldsATerm) {
  const SwitchPaths paths{.reached = {kOtherSwitch}, .lost = {kSwitch}};
  gate.set_paths(paths);
  tell(kGate, StandbyCheck{Epoch{2}, paths});
  tell(kGate, StandbyCheck{Epoch{2}});
  tell(kOwner, Ready{.term = Epoch{4}, .served = Epoch{2}});
  EXPECT_TRUE(peers.take<LeaveRequest>(kShadow));
}

class GateOfALaterTerm : public GateTest {
 protected:
  GateOfALaterTerm() : GateTest(kOtherGate) {}

  const Term move{{Epoch{6}, kOtherGate, kTarget}, {kProtected}};
};

TEST_F(GateOfALaterTerm, ComplainsOnlyOfLossThatItHasFoundAsTheGate) {
  const SwitchPaths paths{.reached = {kSwitch}, .poor = {kSwitch}};
  Term first{{Epoch{2}, kOtherGate, kTarget}};
  first.members.shadow = kShadow;
  first.members.standby = kStandby;
  gate.set_paths(paths);
  propose(first);
  tell(kTarget, Ready{.term = Epoch{2}});
  ASSERT_EQ(gate.epoch(), Epoch{2});
  wait(kRepeat);
  EXPECT_TRUE(peers.take<StandbyCheck>(kStandby).value_or(StandbyCheck{}).paths.poor.empty());
  gate.set_paths(paths);
  wait(kRepeat);
  EXPECT_EQ(peers.take<StandbyCheck>(kStandby).value_or(StandbyCheck{}).paths.poor, paths.poor);
}

TEST_F(GateOfALaterTerm, StillFencesTheParentWhenTheStandbyTermTookItsMarkAlong) {
  for (const Process& member : {kGate, kOwner, kShadow}) peers.set(member, Liveness::long_down);
  peers.set(kStandby, Liveness::gone);
  gate.assign(now, move, Duration{});
  for (int round = 0; round < 2; ++round, now += kExpiryWait) tell(kTarget, Ready{Epoch{6}, true});
  EXPECT_EQ(gate.epoch(), Epoch{});
}

TEST_F(GateOfALaterTerm, TakesNoVetoFromAHostThatHasForgottenHowItLeft) {
  gate.assign(now, move, Duration{});
  tell(kTarget, Ready{Epoch{6}, true});
  LeftTerms left;
  left.leave(Epoch{2}, Epoch{4});
  left.leave_below(Epoch{6});
  tell(kGate, left_for(2, 6));
  tell(kShadow, LeaveAck{Epoch{2}, left.successor_of(Epoch{2})});
  EXPECT_EQ(gate.epoch(), Epoch{});
}

TEST_F(GateOfALaterTerm, TakesNoVetoFromAnOwnerThatWasDeposed) {
  gate.assign(now, move, Duration{});
  tell(kTarget, Ready{Epoch{6}, true});
  tell(kGate, LeaveAck{.term = Epoch{2}, .successor = Epoch{6}, .last_epoch = Epoch{3}});
  tell(kOwner, left_for(2, 6));
  EXPECT_EQ(gate.epoch(), Epoch{});
  tell(kShadow, left_for(2, 6));
  EXPECT_EQ(gate.epoch(), Epoch{6});
}

TEST_F(GateOfALaterTerm, CountsTheMarkAsLostIfNobodyWroteInTheOldestListedTerm) {
  peers.set(kGate, Liveness::gone);
  gate.assign(now, {{Epoch{6}, kOtherGate, kTarget}, {{Epoch{4}, kGate, kOwner}}}, Duration{});
  tell(kTarget, Ready{Epoch{6}});
  tell(kOwner, left_for(4, 6));
  EXPECT_EQ(gate.epoch(), Epoch{});
  now += kExpiryWait;
  tell(kTarget, Ready{Epoch{6}});
  EXPECT_EQ(peers.take<Serve>(kTarget)->high_water_mark, (Position{Epoch{6}, 0}));
}

// The hosts may have consented to the standby after the owner had answered the marker.
TEST_F(GateOfALaterTerm, TakesNoHandoverForProofThatTheStandbyTermWroteNothing) {
  for (const Process& member : {kStandby, kOwner, kShadow}) peers.set(member, Liveness::gone);
  gate.assign(now, move, Duration{});
  tell(kTarget, Ready{Epoch{6}, true});
  LeaveAck ack{.term = Epoch{2}, .successor = Epoch{6}, .last_epoch = Epoch{2}};
  ack.high_water_mark = {Epoch{2}, 5};
  ack.holder = kTarget.incarnation;
  ack.handed_over = true;
  tell(kGate, ack);
  now += kExpiryWait;
  tell(kTarget, Ready{Epoch{6}, true});
  EXPECT_EQ(peers.take<Serve>(kTarget)->high_water_mark, (Position{Epoch{6}, 0}));
}

TEST_F(GateOfALaterTerm, AsksForNoHandoverWhileItLacksTheOwnersConfig) {
  gate.assign(now, move, Duration{});
  for (const Time until = now + 2 * kStaleGateWait; now < until; now += kRepeat)
    tell(kTarget, Ready{Epoch{6}, true, Revision{5}});
  EXPECT_FALSE(peers.take<LeaveRequest>(kGate)->in_step);
  gate.set_revision(Revision{5});
  wait(1ms);
  EXPECT_TRUE(peers.take<LeaveRequest>(kGate)->in_step);
}

class GateWithStandby : public GateTest {
 protected:
  GateWithStandby() : GateTest(kGate) {
    propose({kProtected}, false);
    tell(kShadow, ServeAck{Epoch{2}, {}, {.in_step = true}});
  }

  void hand_over() {
    const Attempt attempt = peers.take<Marker>(kOwner)->attempt;
    tell(kTarget, CaughtUp{attempt});
    tell(kOwner, Stopped{attempt});
  }
};

TEST_F(GateWithStandby, StartsTheNextTermOnlyOnceAHostHasVetoedTheStandbyToo) {
  propose(kProtectedMove);
  hand_over();
  EXPECT_EQ(gate.steering().kind, Kind::hold);
  EXPECT_FALSE(peers.take<LeaveRequest>(kStandby));
  tell(kOwner, left_for(2, 6));
  EXPECT_EQ(*gate.steering().owner, kTarget);
}

TEST_F(GateWithStandby, GivesTheShadowAProofOnlyWhenItPromotesIt) {
  EXPECT_EQ(peers.take<Serve>(kShadow).value().promotion_proof, Buffer());
  peers.set(kOwner, Liveness::gone);
  wait(kRepeatUrgent);
  tell(kStandby, Pledged{*peers.take<PledgeRequest>(kStandby)});
  ASSERT_EQ(gate.epoch(), Epoch{3});
  const Buffer proof = peers.take<Serve>(kShadow).value().promotion_proof;
  EXPECT_TRUE(verify_promotion(key_of(kStandby).get(), kGate, CustomerId{1}, Epoch{3}, proof));
}

TEST_F(GateWithStandby, TellsTheStandbyOfItsLostSwitchesAsATermStarts) {
  gate.set_paths({.lost = {kSwitch}});
  propose(kProtectedMove);
  hand_over();
  peers.take<StandbyCheck>(kStandby);
  tell(kOwner, left_for(2, 6));
  ASSERT_EQ(gate.epoch(), Epoch{6});
  EXPECT_EQ(peers.take<StandbyCheck>(kStandby).value_or(StandbyCheck{}).paths.lost, std::vector{kSwitch});
}

TEST_F(GateWithStandby, OfAHubTellsOfItsLostSwitchesInASignalThatCanBeRead) {
  const SwitchPaths paths = paths_of_hub(10'000, {9000});
  gate.set_paths(paths);
  wait(kRepeat);
  const StandbyCheck check = peers.take<StandbyCheck>(kStandby).value();
  EXPECT_TRUE(fits_a_record(check));
  EXPECT_EQ(check.paths.lost, paths.lost);
}

TEST_F(GateWithStandby, MovesNothingUntilTheNextStandbyHoldsItsTerm) {
  gate.assign(now, kProtectedMove, Duration{});
  for (const Process& host : {kShadow, kTarget}) tell(host, Ready{Epoch{6}, true});
  EXPECT_FALSE(peers.take<Marker>(kOwner));
  EXPECT_EQ(peers.take<StandbyCheck>(kStandby)->term, Epoch{6});
  tell(kStandby, Ready{Epoch{6}});
  wait(kRepeatUrgent);
  EXPECT_TRUE(peers.take<Marker>(kOwner));
}

TEST_F(GateWithStandby, NeedsNoWordFromAStandbyThatIsSilent) {
  peers.set(kStandby, Liveness::long_down);
  propose({{Epoch{6}, kGate, kTarget, kShadow}, {kProtected}});
  hand_over();
  tell(kOwner, left_for(2, 6));
  EXPECT_EQ(gate.epoch(), Epoch{6});
}

TEST_F(GateWithStandby, StartsNoTermWhileItsSilentHostsMayBeServingThroughTheStandby) {
  for (const Process& member : {kOwner, kShadow, kStandby}) peers.set(member, Liveness::long_down);
  const Term repair{{Epoch{6}, kGate, kTarget}, {kProtected}};
  gate.assign(now, repair, Duration{});
  tell(kTarget, Ready{Epoch{6}});
  wait(kExpiryWait);
  EXPECT_EQ(gate.epoch(), Epoch{});
  tell(kStandby, left_for(4, 6));
  EXPECT_EQ(gate.epoch(), Epoch{6});
}

TEST_F(GateWithStandby, RelaysToTheStandbyWhenItWakesToFindThatItsOwnerHasLeft) {
  tell(kOwner, left_as_owner(kOwner, {Epoch{2}, 9}, 4));
  EXPECT_FALSE(gate.lets_out(kOwner.incarnation, Epoch{2}));
  EXPECT_EQ(gate.steering().kind, Kind::relay);
  EXPECT_EQ(*gate.steering().owner, kStandby);
}

}  // namespace
}  // namespace perch::ownership
