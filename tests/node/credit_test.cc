#include "node/credit.h"

#include "fabric_fixture.h"

namespace perch::node {
namespace {

class GatesCredit : public FabricTest {
 protected:
  GatesCredit() {
    gate.fabric.give_credit([this] { ++flushes; });
    run_for(50ms);
  }

  // The host has as much to send as it may, in slices of 30 segments. Returns how many it has made.
  uint64_t route_for(Duration span, bool is_gate_heard = true) {
    uint64_t made = 0;
    for (Duration done{}; done < span; done += 1ms, run_for(1ms, is_gate_heard)) {
      for (; its_gate->credit().is_left(host.network.time); made += 30) its_gate->credit().spend(30);
    }
    return made;
  }

  Watch its_gate = host.fabric.watch(gate.self);
  int flushes = 0;
};

TEST_F(GatesCredit, GrowsWhileTheGateKeepsUp) {
  const uint64_t at_first = route_for(100ms);
  route_for(100ms);
  EXPECT_GT(route_for(100ms), 4 * at_first);
}

TEST_F(GatesCredit, DoesNotComeFromAGateThatIsNotHeard) {
  route_for(20ms, /*is_gate_heard=*/false);
  EXPECT_EQ(route_for(300ms, /*is_gate_heard=*/false), 0u);
}

TEST_F(GatesCredit, IsWithheldWhileTheGateIsBehindAndThenReturnsByDegrees) {
  const uint64_t usual = route_for(100ms);
  gate.network.present_load = {.is_behind = true, .fabric_wait = 40ms};
  route_for(20ms);
  EXPECT_EQ(route_for(3s), 0u);
  gate.network.present_load = {};
  EXPECT_LT(route_for(200ms), usual / 10);
  route_for(500ms);
  EXPECT_GT(route_for(100ms), usual);
}

TEST_F(GatesCredit, IsWithheldInALongRoundWhichAlsoSendsWhatItHasGathered) {
  gate.fabric.add_unhurried(*watch, {wire::RecordKind::frame}, 1);
  bool has_record = false;
  for (Duration done{}; done < 60ms; done += 1ms) {
    host.network.time = gate.network.time += 1ms;
    gate.fabric.note_progress(gate.network.time);
    for (const auto& sent : std::exchange(gate.network.sent, {})) {
      const auto bundle = host.fabric.receive(host.network.time, {gate.self.endpoint, sent.bytes});
      has_record |= bundle && !bundle->records.empty();
    }
  }
  EXPECT_TRUE(has_record);
  EXPECT_GT(flushes, 0);
  EXPECT_TRUE(its_gate->credit().is_withheld(host.network.time));
}

TEST_F(GatesCredit, IsNotWithheldForAStallThatTheGateHasMadeUpFor) {
  host.network.time = gate.network.time += 45ms;
  gate.network.present_load = {.is_behind = true, .fabric_wait = 5ms};
  run_for(20ms);
  EXPECT_FALSE(its_gate->credit().is_withheld(host.network.time));
}

}  // namespace
}  // namespace perch::node
