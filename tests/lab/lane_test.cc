#include <gmock/gmock.h>

#include "lab/world/thread_team.h"
#include "rig.h"

namespace perch::lab {
namespace {

using testing::Each;

TEST(Lanes, ShareTheLoadAndMissEachPacketThatIsLost) {
  Rig rig("[{group: a, count: 1, routes: 200, sessions: 4}]", "{pps: 3000}");
  for (int i = 0; i < 3; ++i) rig.add_lane();
  rig.begin();
  int to_lose = 7;
  rig.doctor = [&](const Rig::Frame& frame) {
    if (!frame.is_data() || to_lose-- <= 0) rig.deliver(frame);
  };
  rig.run_for(1s);
  const Figures total = rig.finish().total();
  EXPECT_NEAR(total.packets_sent, 3000, 10);
  EXPECT_EQ(total.packets_lost, 7);
  EXPECT_EQ(total.packets_misdelivered + total.packets_duplicated, 0);
}

TEST(Lanes, GoOnlyToTheShardOfACustomerThatOneThreadCannotPlay) {
  Scenario scenario = Rig("[{group: busy, routes: 50, weight: 50}, {group: a, count: 50, routes: 50}]",
                          "{pps: 6600000, framing: plain, customer_skew: 0}")
                          .plan()
                          .scenario();
  EXPECT_THAT(Plan(scenario, 6).shards_of_lanes(), testing::IsEmpty()) << "sockets have no lanes";
  scenario.fleet.port = IoPort::xdp;
  const Plan plan(scenario, Plan::shards_wanted(scenario));
  EXPECT_EQ(plan.shards_of_lanes(), std::vector(5, plan.customer(0).shard));
}

TEST(ThreadTeam, HasFinishedEachJobWhenItReturns) {
  std::array<int, 3> runs{};
  ThreadTeam team(runs.size(), [&](uint32_t number) { ++runs.at(number); });
  for (int round = 1; round <= 20; ++round) {
    team.run();
    ASSERT_THAT(runs, Each(round));
  }
}

}  // namespace
}  // namespace perch::lab
