#include "fabric_fixture.h"

namespace perch::node {
namespace {

using ownership::Liveness;

TEST_F(FabricTest, SilenceTurnsToDoubtAndThenToDown) {
  EXPECT_EQ(host_liveness(), Liveness::up);
  run_for(ownership::kDoubtAfter + 1ms, true, false);
  EXPECT_EQ(host_liveness(), Liveness::doubted);
  run_for(ownership::kFailOverAfter - ownership::kDoubtAfter, true, false);
  EXPECT_EQ(host_liveness(), Liveness::silent);
  run_for(ownership::kDownAfter, true, false);
  EXPECT_EQ(host_liveness(), Liveness::down);
}

TEST_F(FabricTest, AHostThatSpeaksButDoesNotHearIsDown) {
  const Watch back = host.fabric.watch(gate.self);
  run_for(600ms, false, true);
  EXPECT_EQ(host_liveness(), Liveness::down);
}

TEST_F(FabricTest, NobodyIsBlamedForOurOwnStall) {
  gate.network.time += 5s;
  gate.poll();
  EXPECT_EQ(host_liveness(), Liveness::up);
}

TEST_F(FabricTest, OurOwnStallCountsTowardAnOutage) {
  gate.network.time += 5s;
  gate.poll();
  EXPECT_GE(gate.fabric.silence(host.self.incarnation), 5s);
  EXPECT_LT(gate.fabric.observed_silence(host.self.incarnation), 100ms);
}

TEST_F(FabricTest, WhatWaitedOutAPauseHasExpired) {
  host.fabric.send(gate.self, CustomerId{1}, ownership::Stopped{});
  host.fabric.flush();
  gate.network.time += ownership::kExpiry + 1ms;
  EXPECT_TRUE(gate.hear(host)->expired);
}

TEST_F(FabricTest, ASuccessorAtTheSameAddressProvesAProcessGone) {
  End successor(3, 2, host.credentials);
  for (int round = 0; round < 2; ++round) {  // they meet in the first
    gate.network.time += ownership::kHeartbeat;
    gate.poll();
    EXPECT_FALSE(successor.hear(gate));
    successor.poll();
    gate.hear(successor);
  }
  EXPECT_EQ(host_liveness(), Liveness::gone);
}

TEST_F(FabricTest, AnswersForAPredecessorMakeNoLinkLossy) {
  const ownership::Process predecessor{"node", Incarnation{7}, host.self.endpoint};
  for (int burst = 0; burst < 20; ++burst) {
    for (int question = 0; question < 3; ++question) {
      gate.fabric.add(*gate.fabric.watch(predecessor), {wire::RecordKind::table, CustomerId{1}}, 0);
      gate.fabric.flush();
    }
    run_for(500ms);
    ASSERT_EQ(gate.fabric.liveness(predecessor.incarnation), Liveness::gone);
    ASSERT_EQ(gate.fabric.verdict(host.self.incarnation), LinkVerdict::up) << burst;
  }
}

TEST_F(FabricTest, OnlyARefusedProbeSuggestsThatAProcessHasEnded) {
  run_for(50ms, true, false);
  gate.fabric.on_closed(runtime::StreamId{gate.network.streams}, runtime::CloseReason::lost);
  run_for(50ms, true, false);
  EXPECT_EQ(host_liveness(), Liveness::silent);
  gate.fabric.on_closed(runtime::StreamId{gate.network.streams}, runtime::CloseReason::refused);
  EXPECT_EQ(host_liveness(), Liveness::refused);
}

TEST_F(FabricTest, APeerThatIsOftenInDoubtIsSeldomProbedButOneThatIsDownIs) {
  for (int stall = 0; stall < 50; ++stall) {
    run_for(150ms, true, false);
    run_for(50ms);
  }
  EXPECT_LE(gate.network.streams, 15);
  const uint64_t before = gate.network.streams;
  run_for(ownership::kDownAfter + 500ms, true, false);
  EXPECT_GE(gate.network.streams, before + 5);
}

TEST_F(FabricTest, AProcessThatAnswersAfterARefusalIsNotGone) {
  run_for(100ms, true, false);
  gate.fabric.on_closed(runtime::StreamId{gate.network.streams}, runtime::CloseReason::refused);
  EXPECT_EQ(host_liveness(), Liveness::refused);
  run_for(50ms);
  EXPECT_EQ(host_liveness(), Liveness::up);
}

TEST_F(FabricTest, ARefusalNeverBecomesProof) {
  run_for(100ms, true, false);
  gate.fabric.on_closed(runtime::StreamId{gate.network.streams}, runtime::CloseReason::refused);
  run_for(1min, true, false);
  EXPECT_EQ(host_liveness(), Liveness::refused);
}

TEST_F(FabricTest, APeerIsGivenLongerForAWhileAfterAFalseAlarm) {
  const auto stall = [this] {
    run_for(ownership::kFailOverAfter + 2 * ownership::kHeartbeat, true, false);
    const Liveness at_worst = host_liveness();
    run_for(50ms);
    return at_worst;
  };
  EXPECT_EQ(stall(), Liveness::silent);
  EXPECT_EQ(stall(), Liveness::silent) << "a silence alone is no false alarm";
  gate.fabric.note_false_alarm(host.self.incarnation);
  EXPECT_EQ(stall(), Liveness::doubted);
  run_for(ownership::kFalseAlarmRemembered);
  EXPECT_EQ(stall(), Liveness::silent);
}

TEST_F(FabricTest, LingeringDoesNotStretchTheTimeAfterAFalseAlarm) {
  gate.fabric.set_linger(8ms);
  gate.fabric.note_false_alarm(host.self.incarnation);
  run_for(ownership::kFailOverAfterFalseAlarm + 1ms, true, false);
  EXPECT_EQ(host_liveness(), Liveness::silent);
}

}  // namespace
}  // namespace perch::node
