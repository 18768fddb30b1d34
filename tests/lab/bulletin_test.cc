#include "lab/part/bulletin.h"

#include <future>

#include <gtest/gtest.h>
#include <unistd.h>

#include "lab/scenario/parse.h"
#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr const char* kScenario = R"(
name: test
seed: 1
fleet: {controllers: 1, io_nodes: 1, hosts: 1}
customers: [{group: c, routes: 10}]
run_s: 1
)";

TEST(Bulletin, AChangeOfConfigWaitsForPeersThatHaveNotAskedOfLate) {
  constexpr uint32_t kPeersMachine = 3;
  const Ipv4Address own{127U << 24 | 1U << 23 | static_cast<uint32_t>(getpid())};
  const Result<Scenario> scenario = parse_scenario(kScenario, "test");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Layout layout = *Layout::on_machines(scenario->fleet, std::vector(kPeersMachine + 2, own));
  const Plan plan(*scenario, layout.shards());
  const auto workspace = Workspace::create();
  ASSERT_TRUE(workspace) << workspace.error().message;
  const Machine machine{.workspace = **workspace};
  const auto part = Part::open(plan, layout, machine, kPeersMachine + 1);
  const auto bulletin = Bulletin::open({}, {}, plan, layout, own, **part);
  ASSERT_TRUE(bulletin) << bulletin.error().message;

  const auto given = std::async(std::launch::async, [&] {
    (*bulletin)->give(cue::ConfigChanged{0, 1, false}, runtime::monotonic_now());
  });
  EXPECT_EQ(given.wait_for(200ms), std::future_status::timeout);
  while (given.wait_for(0s) != std::future_status::ready)
    Subscription(own).inquire({.machine = kPeersMachine, .seen = 1, .pulse = Pulse{}});
}

}  // namespace
}  // namespace perch::lab
