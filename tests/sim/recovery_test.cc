// What the simulator takes for a recovered site. After that moment it allows no loss and no reset.

#include "site_fixture.h"

namespace perch::sim {
namespace {

class Recovery : public SiteTest {
 protected:
  Recovery() : SiteTest(one_router_with_bfd()) {}

  static lab::Scenario one_router_with_bfd() {
    lab::Scenario scenario{.name = "recovery", .seed = 1};
    // The router announces nothing, so the reflectors' tables do not show that its session is down.
    scenario.groups.push_back({.name = "c", .sessions = {3, 3}, .from_backbone = 1, .bfd = 1});
    scenario.load = {.pps = 300, .size_bytes = 128};
    return scenario;
  }

  void SetUp() override {
    start_customers();
    ASSERT_TRUE(recovers());
  }

  bool recovers() {
    outside.on_faults_ended();
    return timeline.run_until(
        20s, [&] { return admin.is_content() && outside.has_recovered(); }, 1ms);
  }

  const Ipv4Address routers = switch_address(lab::SwitchRole::customers);
};

// The sandbox's BFD times out 600 to 900 ms into the fault, and the packet that says so is lost. The router
// then has its session and its routes for a while after the fault has ended. Every I/O node is cut off, or
// the customer would move to one that is not.
TEST_F(Recovery, IsNotDeclaredWhileOneEndOfBfdIsDownAndTheOtherHasNotHeard) {
  for (const Machine* io : site.io_nodes()) underlay.cut(routers, io->address());
  timeline.run_for(590ms);
  for (const Machine* io : site.io_nodes()) underlay.cut(io->address(), routers);
  timeline.run_for(320ms);
  for (const Machine* io : site.io_nodes()) {
    underlay.mend(routers, io->address());
    underlay.mend(io->address(), routers);
  }
  ASSERT_TRUE(outside.shard().progress().converged());
  ASSERT_EQ(outside.shard().progress().session_resets, 0u);

  ASSERT_TRUE(recovers());
  EXPECT_EQ(outside.shard().progress().session_resets, 1u);
  timeline.run_for(5s);
  EXPECT_EQ(outside.shard().progress().session_resets, 1u);
}

TEST_F(Recovery, WaitsForNoMoreThanOneBfdPacketEachWay) {
  const Time from = timeline.now();
  ASSERT_TRUE(recovers());
  EXPECT_LE(timeline.now() - from, Outside::kLongestTransit + 301ms);
}

TEST_F(Recovery, IsNeverDeclaredIfBfdStaysDown) {
  for (const Machine* io_node : site.io_nodes()) underlay.cut(io_node->address(), routers);
  EXPECT_FALSE(recovers());
}

}  // namespace
}  // namespace perch::sim
