// The only host that a drain can use does not reach the only standby. Nobody knows until the two share a
// term.

#include "operations_fixture.h"

namespace perch::sim {
namespace {

class StrandedStandby : public OperationsTest {
 protected:
  StrandedStandby() : OperationsTest(1, {.io_nodes = 2, .hosts = 3}) {}
};

TEST_F(StrandedStandby, IsNeverCalledProtectionAndBlocksTheDrainUntilTheLinkIsMended) {
  start_customers();
  const std::string owner = seat("owner");
  const std::string standby = seat("standby");
  std::set<std::string> spare{"host-0", "host-1", "host-2"};
  spare.erase(owner);
  spare.erase(seat("shadow"));
  cut({standby}, {*spare.begin()});
  drain({owner});
  for (int look = 0; look < 350; ++look, timeline.run_for(20ms)) {
    const Json now = call("GET", customer);
    ASSERT_FALSE((now["owner"] == *spare.begin() || now["shadow"] == *spare.begin()) &&
                 now["protected"] == true)
        << now;
    ASSERT_NE(drain_of(owner)["state"], "done");
  }
  EXPECT_EQ(drain_of(owner)["state"], "blocked") << drain_of(owner);

  underlay.mend(machine(standby).address(), machine(*spare.begin()).address());
  underlay.mend(machine(*spare.begin()).address(), machine(standby).address());
  EXPECT_TRUE(within(2s, [&] { return drain_of(owner)["state"] == "done"; }));
}

class LonelyGate : public OperationsTest {
 protected:
  LonelyGate() : OperationsTest(1, {.io_nodes = 3, .hosts = 3}) {}
};

TEST_F(LonelyGate, ThatReachesNoOtherIoNodeTriesThemLessAndLessOftenAndFindsOneThatIsMended) {
  start_customers();
  const std::string gate = seat("gate");
  std::set<std::string> others{"io-0", "io-1", "io-2"};
  others.erase(gate);
  cut({gate}, {others.begin(), others.end()});
  timeline.run_for(1min);
  EXPECT_LE(call("GET", customer)["epoch"], 2 + 4 * 4);

  others.erase(seat("standby"));
  underlay.mend(machine(gate).address(), machine(*others.begin()).address());
  underlay.mend(machine(*others.begin()).address(), machine(gate).address());
  EXPECT_TRUE(within(90s, [&] { return call("GET", customer)["protected"] == true; }));
}

class NewGateWithoutASwitch : public OperationsTest {
 protected:
  NewGateWithoutASwitch() : OperationsTest(3, {.io_nodes = 2, .hosts = 3}) {}
};

// The path fails just before the handover, so nobody knows yet.
TEST_F(NewGateWithoutASwitch, KeepsTheOldOneFromBeingCalledDrained) {
  start_customers();
  const std::string gate = seat("gate");
  underlay.cut(machine(seat("standby")).address(), switch_address(lab::SwitchRole::customers));
  drain({gate});
  EXPECT_FALSE(within(30s, [&] { return drain_of(gate)["state"] == "done"; }));
  EXPECT_EQ(drain_of(gate)["state"], "blocked") << drain_of(gate);
}

TEST_F(NewGateWithoutASwitch, DoesSoThoughThePathFailsJustAfterTheHandover) {
  start_customers();
  const std::string gate = seat("gate");
  const std::string next = seat("standby");
  drain({gate});
  ASSERT_EQ(seat("gate"), next);
  underlay.cut(machine(next).address(), switch_address(lab::SwitchRole::customers));
  EXPECT_FALSE(timeline.run_until(
      30s, [&] { return drain_of(gate)["state"] == "done"; }, 10ms));
  EXPECT_EQ(drain_of(gate)["state"], "blocked") << drain_of(gate);
}

TEST_F(NewGateWithoutASwitch, GivesItsCustomersToADrainedNodeUntilThePathIsMended) {
  start_customers();
  const std::string gate = seat("gate");
  const std::string next = seat("standby");
  drain({gate});
  ASSERT_TRUE(within(5s, [&] { return drain_of(gate)["state"] == "done"; }));
  underlay.cut(machine(next).address(), switch_address(lab::SwitchRole::customers));
  timeline.run_for(30s);
  EXPECT_EQ(seat("gate"), gate);
  EXPECT_EQ(drain_of(gate)["state"], "blocked") << drain_of(gate);
  EXPECT_FALSE(drain_of(gate).contains("lost_sessions")) << drain_of(gate);

  underlay.mend(machine(next).address(), switch_address(lab::SwitchRole::customers));
  EXPECT_TRUE(within(30s, [&] { return drain_of(gate)["state"] == "done"; })) << drain_of(gate);
  EXPECT_EQ(seat("gate"), next);
}

}  // namespace
}  // namespace perch::sim
