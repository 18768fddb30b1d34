// Twins of the tests in tests/scenarios whose verdict depends on the machine's speed. Each plays its
// original's file in virtual time, so the limits are in the files. See journal/simulating-cpu-time.md.

#include <sstream>

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "known_bug.h"
#include "lab/scenario/parse.h"
#include "sim/play.h"

namespace perch::sim {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::SizeIs;

class Twin : public testing::Test {
 protected:
  Twin() {
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log_)));
  }
  ~Twin() override { spdlog::set_default_logger(outer_logger_); }

  // Each broken promise, and each limit of the file that is missed, is a failure of its own.
  static lab::Report play_and_judge(const std::string& file, Hardware hardware = {},
                                    std::optional<uint64_t> seed = {}, const std::string& forwarding = "") {
    Result<lab::Scenario> scenario = lab::load_scenario(file);
    if (scenario && !forwarding.empty()) scenario->fleet.forwarding = forwarding;
    if (scenario && file.starts_with("scenarios/")) scenario->fleet.backbone = lab::Backbone::direct;
    if (scenario && seed) scenario->seed = *seed;
    const Result<lab::Report> report =
        scenario ? play(*scenario, hardware, /*interrupt_after=*/90s) : scenario.error();
    if (!report) throw std::runtime_error(report.error().message);
    for (const std::string& violation : violations_of(*report)) ADD_FAILURE() << violation;
    return *report;
  }

  static std::vector<std::string> outcomes(const lab::Report& report) {
    std::vector<std::string> words;
    for (const lab::Report& step : report.at("steps")) words.push_back(step.at("outcome"));
    return words;
  }

  // By any node.
  [[nodiscard]] std::vector<std::string> logged(std::string_view text) const {
    std::vector<std::string> found;
    std::istringstream lines(log_.str());
    for (std::string line; std::getline(lines, line);) {
      if (line.find(text) != std::string::npos) found.push_back(line);
    }
    return found;
  }

 private:
  std::shared_ptr<spdlog::logger> outer_logger_ = spdlog::default_logger();
  std::ostringstream log_;
};

TEST_F(Twin, TheBackboneHearsNothingOfFaultsBehindBorders) {
  EXPECT_THAT(outcomes(play_and_judge("tests/scenarios/files/borders.yaml")), Each("done"));
}

void expect_no_health_while_gates_are_slow(const lab::Report& report) {
  EXPECT_GT(report.at("steps").at(0).at("loss_percent"), 5) << "the gates were to be overloaded";
  for (const lab::Report& span : report.at("healthy_s"))
    EXPECT_TRUE(span[1] <= 4 || span[0] >= 35) << "healthy in " << span << ", with slow gates from 1 to 35 s";
}

// At half speed the gates are overloaded before the drain, which would end the site's health by itself.
TEST_F(Twin, AnOverloadedSiteIsNotCalledHealthy) {
  expect_no_health_while_gates_are_slow(
      play_and_judge("scenarios/overload-is-not-healthy.yaml", {.slowdown = 2}, {}, "host"));
}

// It takes slower cores to overload gates that forward by their tables.
TEST_F(Twin, ASiteWithOverloadedGatesThatForwardIsNotCalledHealthy) {
  expect_no_health_while_gates_are_slow(
      play_and_judge("scenarios/overload-is-not-healthy.yaml", {.slowdown = 4}));
}

TEST_F(Twin, GatesCatchUpAfterAnOverloadByManyLightCustomers) {
  play_and_judge("tests/scenarios/files/gates-catch-up.yaml", {.slowdown = 31});
  EXPECT_FALSE(logged("event=overloaded socket=outside").empty());
}

// At half speed a gate needs longer for the flood's first datagrams than others' may wait (bug Z22).
TEST_F(Twin, AFloodAtSlowGatesHarmsNobodyElse) {
  const lab::Report report =
      play_and_judge("scenarios/flood-at-slow-gates.yaml", {.slowdown = 2}, {}, "host");
  EXPECT_GT(report.at("flood_sent"), 12'000'000);
  EXPECT_FALSE(logged("event=overloaded socket=outside").empty());
}

TEST_F(Twin, AFloodAtSlowGatesHarmsNobodyElseWithAnotherSeed) {
  play_and_judge("scenarios/flood-at-slow-gates.yaml", {.slowdown = 2}, /*seed=*/3, "host");
}

TEST_F(Twin, AFloodAtSlowerGatesHarmsNobodyElse) {
  play_and_judge("scenarios/flood-at-slow-gates.yaml", {.slowdown = 2.6}, /*seed=*/1, "host");
}

TEST_F(Twin, AFloodAtSlowGatesThatForwardHarmsNobodyElse) {
  const lab::Report report =
      play_and_judge("scenarios/flood-at-slow-gates.yaml", {.slowdown = 2}, /*seed=*/3, "gate");
  EXPECT_GT(report.at("flood_sent"), 12'000'000);
}

TEST_F(Twin, AFloodThatOverloadsGatesThatForwardHarmsNobodyElse) {
  EXPECT_GT(play_and_judge("scenarios/flood-at-slow-gates.yaml", {.slowdown = 2.6}).at("flood_sent"),
            12'000'000);
  EXPECT_FALSE(logged("event=overloaded socket=outside").empty());
}

// Packets may be lost meanwhile, so the lab's verdict does not count.
TEST_F(Twin, GatesThatAreTooSlowForTheChurnKeepTheirSessions) {
  Result<lab::Scenario> scenario = lab::load_scenario("tests/scenarios/files/gates-too-slow-for-bgp.yaml");
  ASSERT_TRUE(scenario);
  for (; scenario->seed <= 20; ++scenario->seed) {
    const Result<lab::Report> report = play(*scenario, {.slowdown = 10}, /*interrupt_after=*/90s);
    ASSERT_TRUE(report);
    EXPECT_GT(report->at("routes_churned"), 1000);
    EXPECT_EQ(report->at("packets_misdelivered"), 0);
    EXPECT_EQ(report->at("session_resets"), 0) << "sessions were reset with seed " << scenario->seed;
  }
}

TEST_F(Twin, GatesThatAreTooSlowForHeartbeatsAndKeepalivesTogetherKeepTheirSessions) {
  const KnownBug bug("G503c", "sessions were reset");
  Result<lab::Scenario> scenario = lab::load_scenario("tests/scenarios/files/gates-too-slow-for-bgp.yaml");
  ASSERT_TRUE(scenario);
  for (; scenario->seed <= 20; ++scenario->seed) {
    const Result<lab::Report> report = play(*scenario, {.slowdown = 11}, /*interrupt_after=*/90s);
    ASSERT_TRUE(report);
    EXPECT_EQ(report->at("packets_misdelivered"), 0);
    ASSERT_EQ(report->at("session_resets"), 0) << "sessions were reset with seed " << scenario->seed;
  }
}

// On so slow a core, nodes wait for longer than their peers would without busy notices.
TEST_F(Twin, ASiteThatIsVeryShortOfCpuFailsNothingOver) {
  play_and_judge("tests/scenarios/files/slow-site.yaml", {.one_core = true, .slowdown = 3});
  EXPECT_FALSE(logged("event=placed").empty());
  EXPECT_THAT(logged("event=failed_over"), IsEmpty());
  EXPECT_THAT(logged("event=repaired"), IsEmpty());
}

TEST_F(Twin, ASiteThatIsShortOfCpuSettlesAndFailsNothingOver) {
  const lab::Report report =
      play_and_judge("tests/scenarios/files/slow-site.yaml", {.one_core = true, .slowdown = 1.5});
  EXPECT_THAT(logged("event=placed"), SizeIs(testing::Ge(1000)));
  EXPECT_THAT(logged("event=failed_over"), IsEmpty());
  EXPECT_THAT(logged("event=repaired"), IsEmpty());
  EXPECT_LT(report.at("played_for_s"), 90);
}

// On a core of the usual speed, a tenth of the time is enough for this shadow.
TEST_F(Twin, ASlowShadowHoldsUpRoutingForTwoSecondsAtMost) {
  const lab::Report report = play_and_judge("tests/scenarios/files/slow-shadow.yaml", {.slowdown = 3});
  EXPECT_GT(report.at("route_delay_max_ms"), 250) << "the shadow was to fall behind";
}

TEST_F(Twin, AMoveEndsAtItsFirstHandoverThoughTheOwnerIsFasterThanTheTarget) {
  EXPECT_THAT(outcomes(play_and_judge("tests/scenarios/files/busy-move.yaml", {.slowdown = 4})),
              Each("done"));
}

// The lab excuses the resets of a customer that floods, so they are looked for in the log.
TEST_F(Twin, ASwapWithALaggingShadowHoldsUpNoNewStandby) {
  EXPECT_THAT(
      outcomes(play_and_judge("tests/scenarios/files/swap-with-lagging-shadow.yaml", {.slowdown = 4})),
      Each("done"));
  EXPECT_THAT(logged("event=bgp_down"), IsEmpty());
}

TEST_F(Twin, ACrashAmongSlowHostsRestartsOnlyUnprotectedCustomers) {
  const lab::Report report = play_and_judge("tests/scenarios/files/slow-hosts-graceful.yaml");
  EXPECT_GT(report.at("route_delay_max_ms"), 2000) << "the hosts were to be short of CPU";
  EXPECT_LT(report.at("backbone_withdrawals"), 10'000) << "two customers' tables";
}

TEST_F(Twin, ACrashAmongSlowHostsResetsNoSession) { play_and_judge("tests/scenarios/files/slow-hosts.yaml"); }

// A drain that is refused would meet the file's limit too.
TEST_F(Twin, ADrainAndConfigGoOnUnderASlowLeader) {
  EXPECT_THAT(outcomes(play_and_judge("tests/scenarios/files/slow-controllers.yaml")), Each("done"));
}

TEST_F(Twin, SlowNodesAndAFirewallThatRejects) {
  const lab::Report report = play_and_judge("tests/scenarios/files/slow-and-rejected.yaml");
  EXPECT_EQ(outcomes(report), std::vector<std::string>(4, "done"));
  EXPECT_GT(report.at("steps").at(0).at("delay_p99_us"), 3000) << "some packets waited for a stopped node";
}

TEST_F(Twin, HostsThatStallTogetherSetOffNoFailovers) {
  const lab::Report steps = play_and_judge("tests/scenarios/files/stalls.yaml").at("steps");
  ASSERT_THAT(steps, SizeIs(7));
  for (size_t step = 1; step < steps.size(); ++step) EXPECT_EQ(steps[step].at("bytes_copied"), 0) << step;
  const auto is_of_a_gate = [](const std::string& line) {
    return line.find("pause_us=") != std::string::npos;
  };
  const auto promotions = std::ranges::count_if(logged("event=promoted"), is_of_a_gate);
  EXPECT_GT(promotions, 0);
  EXPECT_LE(promotions, steps[0].at("customers_touched"));
}

TEST_F(Twin, HostsThatStallTogetherForSecondsResetNoSession) {
  play_and_judge("scenarios/hosts-stall-together.yaml");
}

TEST_F(Twin, FloodsHarmNobodyElse) {
  EXPECT_GT(play_and_judge("tests/scenarios/files/floods.yaml").at("flood_sent"), 40'000);
}

TEST_F(Twin, AReflectorsRebootCostsOnlyItsOwnSessions) {
  EXPECT_EQ(
      play_and_judge("tests/scenarios/files/reflector-reboot.yaml", {.slowdown = 35}).at("session_resets"),
      350);
}

TEST_F(Twin, ASeedReplays) {
  const std::string file = "tests/scenarios/files/crash-after-failover.yaml";
  EXPECT_EQ(play_and_judge(file, {.one_core = true}), play_and_judge(file, {.one_core = true}));
}

}  // namespace
}  // namespace perch::sim
