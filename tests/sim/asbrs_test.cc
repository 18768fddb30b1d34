// A site behind the lab's two ASBRs, whose verdict judges each route and packet.

#include <gtest/gtest.h>

#include "lab/scenario/parse.h"
#include "play.h"

namespace perch::sim {
namespace {

void expect_no_violation(std::string_view fleet, std::string_view rest) {
  const Result<lab::Scenario> scenario = lab::parse_scenario(fmt::format(R"(
name: asbrs
seed: 1
fleet: {{controllers: 1, io_nodes: 3, hosts: 6, backbone: asbrs, {}}}
customers: [{{group: c, count: 6, routes: 400, sessions: 3, from_backbone: 0.5, ipv6: 0.3}}]
load: {{pps: 2000, churn_per_s: 20}}
{})",
                                                                         fleet, rest),
                                                             "asbrs.yaml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const Result<lab::Report> report = play(*scenario);
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(violations_of(*report), std::vector<std::string>{});
}

class BehindAsbrs : public testing::TestWithParam<const char*> {};

TEST_P(BehindAsbrs, DrainsAndCrashesTellThemNothing) {
  expect_no_violation(GetParam(), R"(
steps:
  - {at_s: 1, drain: [host-0, host-1, io-0]}
  - {at_s: 5, undrain: [host-0, host-1, io-0]}
  - {at_s: 8, kill: [host-2], for_s: 2}
run_s: 14
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, steps.0.packets_lost: 0})");
}

// It goes on answering ARP. Some packets must be lost at each, or they did not share the load.
TEST_P(BehindAsbrs, TheSilenceOfEitherCostsUnderASecondAndAHalf) {
  expect_no_violation(GetParam(), R"(
steps:
  - {at_s: 2, pause: [reflector-0], for_s: 5}
  - {at_s: 30, pause: [reflector-1], for_s: 5}
run_s: 45
expect: {worst_gap_ms: 1500, customer_updates: 0}
expect_at_least: {steps.0.packets_lost: 1, steps.1.packets_lost: 1})");
}

TEST_P(BehindAsbrs, OneThatRestartsIsLeftAtOnceThoughItsRoutesStay) {
  expect_no_violation(GetParam(), R"(
steps: [{at_s: 2, kill: [reflector-0], for_s: 5}]
run_s: 20
expect: {worst_gap_ms: 100, customer_updates: 0})");
}

INSTANTIATE_TEST_SUITE_P(Sites, BehindAsbrs,
                         testing::Values("forwarding: gate", "forwarding: host", "border_pairs: 2"));

}  // namespace
}  // namespace perch::sim
