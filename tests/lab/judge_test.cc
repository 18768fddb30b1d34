// The verdict on doctored records: what a fault excuses, and what it does not.

#include "lab/report/judge.h"

#include <gmock/gmock.h>

#include "lab/operator/acknowledgements.h"
#include "lab/scenario/parse.h"
#include "lab/scenario/report_keys.h"

namespace perch::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeName host(uint32_t number) { return {0, Role::host, number}; }
constexpr NodeName io(uint32_t number) { return {0, Role::io, number}; }
constexpr NodeName controller(uint32_t number) { return {0, Role::controller, number}; }
constexpr NodeName kCustomers{0, Role::customers};

constexpr const char* kScenario = R"(
fleet: {controllers: 3, io_nodes: 2, hosts: 4, host_memory_mb: 100}
customers: [{group: c, count: 2}]
load: {pps: 100}
steps: [{at_s: 10, drain: [host-0]}]
)";

// A clean run of 200 s. Customer 0 is on io-0 and host-0, with its shadow on host-1; customer 1 has the other
// nodes.
class Verdict : public testing::Test {
 protected:
  Verdict() {
    history.reached_zero = true;
    history.load_end = history.end = 200s;
    history.steps = {{.outcome = StepLog::Outcome::done, .span = {10s, 11s}, .window = 1, .touched = {0}}};
    history.windows = {0s, 10s};
    history.totals.resize(3);
    history.moving.resize(2);
    history.sightings = {{{0s, on(io(0), host(0), host(1))}}, {{0s, on(io(1), host(2), host(3))}}};
    seen.customers[0].load_offered = seen.customers[1].load_offered = 10'000;
  }

  static Placement on(NodeName gate, NodeName owner, std::optional<NodeName> shadow) {
    return {gate, owner, shadow, shadow ? Nodes{*shadow} : Nodes{}, 2, true, shadow.has_value()};
  }

  void place(Duration at, const Placement& placement) { history.sightings[0].push_back({at, placement}); }

  // Its shadow is behind, so no failover is due.
  void unprotect(CustomerIndex customer) { history.sightings[customer][0].placement->is_protected = false; }

  void move(Duration at) {
    history.moving[0].push_back({at - 1s, at});
    place(at, on(io(0), host(2), host(1)));
  }

  void kill(Duration at, const Nodes& nodes) { history.faults.push_back({Fault::Kind::kill, {nodes}, {at}}); }

  void lose(Duration from, Duration length, CustomerIndex customer = 0) {
    seen.losses.push_back({customer, Direction::up, from, from + length, 10});
    seen.customers[customer].worst_gap = std::max(seen.customers[customer].worst_gap, length);
  }

  void reset(Duration at, CustomerIndex customer = 0) {
    seen.incidents.push_back({Incident::Kind::session_reset, customer, at});
    seen.outages.push_back({customer, at, at + 2s});
  }

  Report report() const { return judge(plan, evidence); }

  std::vector<std::string> broken() const {
    const Report all = report();
    std::vector<std::string> promises;
    for (const Report& violation : all["violations"]) promises.push_back(violation["promise"]);
    EXPECT_EQ(all["ok"], promises.empty());
    return promises;
  }

  Plan plan{*parse_scenario(kScenario, "test"), 1};
  Evidence evidence;
  History& history = evidence.history;
  Record& seen = evidence.peers;
};

TEST_F(Verdict, HasEveryKeyThatAScenarioMayExpect) {
  const Report all = report();
  EXPECT_THAT(broken(), IsEmpty());
  for (const Report& scope : {all, all["steps"][0], all["groups"]["c"], all["bystanders"]}) {
    for (const std::string_view key : figure_keys())
      EXPECT_TRUE(scope.at(std::string(key)).is_number()) << key;
    EXPECT_TRUE(scope.at("cpu_s").at("io").is_number() && scope.at("peak_mb").at("host").is_number());
  }
}

TEST_F(Verdict, OneLostReflectorExcusesTheResetOfNoOtherSession) {
  history.faults.push_back({Fault::Kind::kill, {{{0, Role::reflector, 0}}}, {20s, 80s}});
  reset(30s);
  seen.incidents[0].peer = 0;
  EXPECT_THAT(broken(), IsEmpty());
  for (const PeerIndex other : {1, 2}) {
    seen.incidents[0].peer = other;
    EXPECT_THAT(broken(), ElementsAre("sessions"));
  }
}

TEST_F(Verdict, AnAsbrsSecondSessionIsExcusedOnlyByAFaultOfOneOfItsEnds) {
  const Plan behind_asbrs{*parse_scenario(R"(
fleet: {controllers: 3, io_nodes: 3, hosts: 8, host_memory_mb: 100, backbone: asbrs}
customers: [{group: c, count: 2}]
load: {pps: 100}
steps: [{at_s: 10, drain: [host-0]}])",
                                          "test"),
                          1};
  history.moving.resize(4);
  history.sightings.push_back({{0s, on(io(2), host(4), host(5))}});
  history.sightings.push_back({{0s, on(io(2), host(6), host(7))}});
  const auto excused_asbrs = [&](const Nodes& killed) {
    history.faults = {{Fault::Kind::kill, {killed}, {20s, 80s}}};
    std::vector<PeerIndex> asbrs;
    for (const PeerIndex asbr : {0, 1}) {
      seen.incidents = {{Incident::Kind::session_reset, 0, 21s, "", kBetweenNumbers + asbr}};
      const Report violations = judge(behind_asbrs, evidence)["violations"];
      if (std::ranges::none_of(violations, [](const Report& each) { return each["promise"] == "sessions"; }))
        asbrs.push_back(asbr);
    }
    return asbrs;
  };
  EXPECT_THAT(excused_asbrs({{0, Role::reflector, 0}}), ElementsAre(0));
  EXPECT_THAT(excused_asbrs({{0, Role::reflector, 1}}), ElementsAre(1));
  EXPECT_THAT(excused_asbrs({host(4), host(5)}), ElementsAre(1));
  EXPECT_THAT(excused_asbrs({host(6), host(7)}), ElementsAre(0));
}

TEST_F(Verdict, OneStoppedReflectorExcusesNoLoss) {
  history.faults.push_back({Fault::Kind::kill, {{{0, Role::reflector, 0}}}, {20s, 80s}});
  lose(21s, 10ms);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
}

TEST_F(Verdict, OneCutOffReflectorExcusesNoLossTowardTheBackboneOnceItIsOutOfUse) {
  const Nodes others{io(0), host(0), host(1), kCustomers, {0, Role::reflector, 1}};
  history.faults.push_back({Fault::Kind::partition, {Nodes{{0, Role::reflector, 0}}, others}, {20s, 80s}});
  lose(20s, 1s);
  seen.losses.push_back({0, Direction::down, 20s, 80s, 1000});
  EXPECT_THAT(broken(), IsEmpty());
  lose(50s, 20s);
  EXPECT_THAT(broken(), ElementsAre("partitions"));
}

TEST_F(Verdict, OneLossyNodeExcusesNoResetOfAProtectedCustomer) {
  history.faults.push_back({Fault::Kind::loss, {{host(0)}}, {20s, 80s}});
  reset(30s);
  EXPECT_THAT(broken(), ElementsAre("crashes"));
  unprotect(0);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Verdict, OneLossyNodeExcusesNoMorePacketsThanItCanHaveDropped) {
  history.faults.push_back({Fault::Kind::loss, {{host(0)}}, {20s, 80s}, 50'000});
  seen.customers[0].packets_sent = 10'000;
  for (Duration at = 20s; at < 80s; at += 2s) lose(at, 1ms);  // a tenth
  EXPECT_THAT(broken(), IsEmpty());
  for (Duration at = 21s; at < 80s; at += 2s) lose(at, 1ms);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
}

TEST(Sites, EachHaveTheirOwnFigures) {
  const Plan plan(
      *parse_scenario("fleet: {sites: 2}\ncustomers: [{group: c}]\nsteps: [{at_s: 0, patch_all: {}}]",
                      "test"),
      1);
  const NodeName far_host{1, Role::host, 0};
  Evidence evidence;
  evidence.history = {.reached_zero = true, .load_end = 10s, .end = 10s};
  evidence.history.steps = {{.outcome = StepLog::Outcome::done,
                             .span = {0s, 9s},
                             .window = 1,
                             .drains = {{{0s, 2s}, {0}, {host(0)}}, {{0s, 5s}, {1}, {far_host}}},
                             .patched_in = {4s, 9s}}};
  evidence.history.windows = {0s, 0s};
  evidence.history.totals = {{{}, {}}, {{}, {}}, {{.moves = 3}, {.moves = 4}}};
  evidence.history.moving.resize(2);
  evidence.history.sightings.resize(2);
  evidence.peers.windows.resize(2);
  evidence.peers.site_windows[{1, 1}].worst_stall = 7ms;
  evidence.nodes = {{controller(0), 0, {{}, {}, {.cpu = 1s}}},
                    {controller(1), 0, {{}, {}, {.cpu = 3s}}},
                    {{1, Role::controller, 0}, 0, {{}, {}, {.cpu = 5s}}}};
  const Report report = judge(plan, evidence);
  const Report& near = report["sites"][0];
  EXPECT_EQ(near["drain_s"], 2);
  EXPECT_EQ(near["patch_all_s"], 4);
  EXPECT_EQ(near["moves"], 3);
  EXPECT_EQ(near["cpu_s"]["controller"], 4);
  EXPECT_EQ(near["busiest_cores"]["controller"], 0.3);
  EXPECT_EQ(report["moves"], 7);
  const Report& step = report["steps"][0];
  EXPECT_EQ(step["sites"][0]["worst_stall_ms"], 0);
  EXPECT_EQ(step["sites"][1]["worst_stall_ms"], 7);
  EXPECT_EQ(step["drains"][1]["nodes"][0], "site-1/host-0");
  EXPECT_EQ(step["drains"][1]["drain_s"], 5);
}

TEST_F(Verdict, AllowsAMoveFiftyMillisecondsFromItsFirstLossToItsLast) {
  move(11s);
  lose(10'950ms, 1ms);
  lose(10'999ms, 1ms);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(report()["steps"][0]["worst_loss_window_ms"], 50);
  EXPECT_EQ(report()["bystanders"]["worst_loss_window_ms"], 0);
  lose(11'001ms, 0ms);
  EXPECT_THAT(broken(), ElementsAre("moves"));
}

TEST_F(Verdict, KnowsOfAMoveThatWasOverBetweenTwoPolls) {
  place(11s, on(io(1), host(0), host(1)));
  reset(10'950ms);
  EXPECT_THAT(broken(), ElementsAre("moves"));
}

TEST_F(Verdict, ExcusesACrashOnlyForItsOwnCustomersAndOnlyUntilTheyAreBack) {
  unprotect(0);
  kill(20s, {host(0)});
  lose(20s, 3s);
  reset(22s);
  place(22s, on(io(0), host(1), std::nullopt));
  place(30s, on(io(0), host(1), host(2)));
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(report()["recovery_s"], 10);

  lose(20s, 1s, 1);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
  lose(27s, 1s);
  reset(60s);
  EXPECT_THAT(broken(), ElementsAre("forwarding", "forwarding", "sessions"));
}

TEST_F(Verdict, DoesNotTakeACustomerForRecoveredWhileTheControllersAreSilent) {
  unprotect(0);
  history.faults.push_back({Fault::Kind::kill, {{host(0)}}, {20s, 21s}});
  lose(20s, 10s);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
  history.unanswered = {{{19s, 30s}}};
  EXPECT_THAT(broken(), IsEmpty());
  lose(20s, 10s, 1);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
}

TEST_F(Verdict, ExcusesNothingForTheLossOfAShadowOrOfControllers) {
  kill(20s, {host(1), controller(0)});
  lose(20s, 1s);
  reset(21s);
  EXPECT_THAT(broken(), ElementsAre("forwarding", "sessions"));
}

TEST_F(Verdict, WantsForwardingToGoOnWhereAPartitionLeavesGateOwnerAndPeersTogether) {
  unprotect(1);
  history.faults.push_back(
      {Fault::Kind::partition, {{io(0), host(0), io(1), kCustomers}, {host(1), host(2)}}, {20s, 40s}});
  lose(25s, 1s, 1);
  EXPECT_THAT(broken(), IsEmpty());
  lose(25s, 1s, 0);
  EXPECT_THAT(broken(), ElementsAre("partitions"));
}

TEST_F(Verdict, NeverExcusesASecondOwnerOrRoutesStaleForOverTwoMinutes) {
  kill(20s, {host(0), host(1), host(2), host(3)});
  seen.customers[0].wrong_routes = 5;
  seen.customers[0].longest_stale = 120s;
  EXPECT_THAT(broken(), IsEmpty());
  seen.customers[0].longest_stale = 121s;
  seen.customers[0].stale_accepted = 1;
  seen.customers[0].packets_misdelivered = 1;
  EXPECT_THAT(broken(), ElementsAre("one_owner", "one_owner", "crashes"));
}

TEST_F(Verdict, WantsRoutesRightInTheEndIfAHostIsLeft) {
  kill(20s, {host(0), host(1), host(2)});
  seen.customers[0].wrong_routes = 5;
  seen.outages.push_back({0, 21s, std::nullopt});
  EXPECT_THAT(broken(), ElementsAre("routes", "crashes"));
}

TEST_F(Verdict, FailsOnSteadyLossAndOnOneLostPacket) {
  for (Duration at = 30s; at < 40s; at += 60ms) lose(at, 0ms);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
  seen.losses = {{1, Direction::down, 50s, 50s, 1}};
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
}

TEST_F(Verdict, DoesNotTakeAPromotionForAPlannedMove) {
  Placement promoted = on(io(0), host(1), std::nullopt);
  promoted.epoch = 3;
  place(30s, promoted);
  lose(29'950ms, 1ms);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
}

TEST_F(Verdict, ExcusesNoResetAtAFailoverWhoseShadowWasReportedInStep) {
  kill(20s, {host(0)});
  place(20'500ms, on(io(0), host(1), std::nullopt));
  lose(20s, 400ms);
  EXPECT_THAT(broken(), IsEmpty());
  reset(20'500ms);
  EXPECT_THAT(broken(), ElementsAre("crashes"));
  unprotect(0);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Verdict, ExpectsAFailoverWhenOnlyTheOwnerIsCutOff) {
  history.faults.push_back({Fault::Kind::partition, {{host(0)}, {io(0), host(1), kCustomers}}, {20s, 40s}});
  lose(20s, 5s);
  reset(29s);
  EXPECT_THAT(broken(), ElementsAre("partitions", "crashes"));
  history.faults[0].sides = {{host(0), host(1)}, {io(0), kCustomers}};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Verdict, ExcusesNothingForACutThatNoPacketCrosses) {
  unprotect(0);
  history.faults.push_back({Fault::Kind::partition, {{host(0)}, {kCustomers}}, {20s, 40s}});
  lose(21s, 1ms);
  EXPECT_THAT(broken(), ElementsAre("partitions"));
  history.faults[0].sides[0] = {io(0)};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Verdict, ExpectsAGateToFailOverOnlyIfItHasAStandby) {
  kill(20s, {io(0)});
  place(22s, on(io(1), host(0), host(1)));
  reset(21s);
  EXPECT_THAT(broken(), IsEmpty());
  history.sightings[0][0].placement->standby = io(1);
  EXPECT_THAT(broken(), ElementsAre("crashes"));
}

TEST_F(Verdict, ExpectsNoFailoverToAShadowThatAnotherFaultHasJustHit) {
  history.faults.push_back({Fault::Kind::pause, {{host(1)}}, {19'900ms, 25s}});
  kill(20s, {host(0)});
  reset(22s);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Verdict, ExpectsAFailoverWithoutControllersButNoSecondOne) {
  history.unanswered = {{{15s, 150s}}};
  kill(20s, {host(0)});
  lose(60s, 30s);
  reset(69s);
  EXPECT_THAT(broken(), ElementsAre("forwarding", "crashes"));
  kill(60s, {host(1)});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Verdict, EndsAnExcuseWhenPacketsFlowAgainThoughTheControllersAreSilent) {
  history.unanswered = {{{15s, 150s}}};
  history.faults.push_back({Fault::Kind::pause, {{host(0), host(1)}}, {20s, 23s}});
  lose(20s, 5s);
  EXPECT_THAT(broken(), IsEmpty());
  lose(60s, 1s);
  reset(70s);
  EXPECT_THAT(broken(), ElementsAre("forwarding", "sessions"));
}

TEST_F(Verdict, ExcusesNothingTwoMinutesAfterTheFaultsHaveEnded) {
  history.faults.push_back({Fault::Kind::kill, {{host(0), host(1)}}, {20s, 30s}});
  seen.outages.push_back({0, 21s, 160s});
  lose(20s, 129s);
  EXPECT_THAT(broken(), IsEmpty());
  lose(151s, 1s);
  EXPECT_THAT(broken(), ElementsAre("forwarding"));
}

TEST_F(Verdict, FailsOnACopyThatDiverged) {
  history.totals.back() = {{.copies_diverged = 1}};
  EXPECT_THAT(broken(), ElementsAre("crashes"));
  EXPECT_EQ(report()["copies_diverged"], 1);
}

TEST_F(Verdict, FailsOnAChangeThatWasSkippedThoughNothingHeldItUp) {
  seen.skipped_changes = {{0, 3, 30s, 50s}};
  EXPECT_THAT(broken(), ElementsAre("config"));
  EXPECT_EQ(report()["config_lost"], 1);
  history.faults.push_back({Fault::Kind::partition, {{controller(0)}, {host(0)}}, {29s, 45s}});
  EXPECT_THAT(broken(), IsEmpty());
  history.faults[0].span.until = 35s;
  EXPECT_THAT(broken(), ElementsAre("config"));
}

TEST_F(Verdict, FailsOnARevisionThatIsGivenTwiceOrGoesBack) {
  Acknowledgements site;
  const auto acknowledge = [&](uint64_t revision, uint64_t highest_before, const Json& changed = {"c-0"}) {
    site.check_revision(1s, 0, {{"revision", revision}, {"changed", changed}}, highest_before);
    history.bad_revisions.clear();
    site.write_to(history);
  };
  acknowledge(8, 0);
  acknowledge(7, 0);  // the two were in flight together
  acknowledge(8, 8, Json::array());
  EXPECT_THAT(broken(), IsEmpty());
  acknowledge(8, 0);
  EXPECT_THAT(broken(), ElementsAre("config"));
  acknowledge(5, site.highest_revision());
  EXPECT_THAT(broken(), ElementsAre("config", "config"));
}

TEST_F(Verdict, FailsOnAChangeThatTheNextOneDidNotFindStored) {
  const auto replacing = [](ConfigVersion version) {
    const Json difference{{"path", "static_routes[0].prefix"}, {"before", marker_prefix(version)}};
    return Json{{"diff", Json::array({{{"differences", Json::array({difference})}}})}};
  };
  Acknowledgements site;
  site.check_replaced(1s, 0, replacing(3), 3);
  site.check_replaced(2s, 0, Json::object(), 4);
  site.write_to(history);
  EXPECT_THAT(broken(), IsEmpty());
  site.check_replaced(3s, 0, replacing(4), 5);
  site.write_to(history);
  EXPECT_THAT(broken(), ElementsAre("config"));
  EXPECT_EQ(report()["config_lost"], 1);
}

TEST_F(Verdict, ExcusesLossAtASlowNodeButNoReset) {
  history.faults.push_back({Fault::Kind::slow, {{io(0)}}, {20s, 40s}});
  lose(25s, 1s);
  EXPECT_THAT(broken(), IsEmpty());
  reset(26s);
  EXPECT_THAT(broken(), ElementsAre("sessions"));
  lose(25s, 1s, 1);
  EXPECT_THAT(broken(), ElementsAre("forwarding", "sessions"));
}

TEST_F(Verdict, ASlowHostExcusesNoResetAtTheCrashOfAProtectedCustomer) {
  history.faults.push_back({Fault::Kind::slow, {{host(0), host(1)}}, {10s, 40s}});
  kill(20s, {host(0)});
  reset(20500ms);
  EXPECT_THAT(broken(), ElementsAre("crashes"));
  unprotect(0);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Verdict, TimesFalseHealthWhileAnyCustomerLosesAllItsPackets) {
  seen.gaps = {{0, Direction::up, 5s, 14s}, {1, Direction::down, 13s, 30s}};
  history.healthy = {{{0s, 17s}, {29s, 200s}}};
  EXPECT_EQ(report()["false_health_s"], 12);
  EXPECT_EQ(report()["steps"][0]["false_health_s"], 7);
  EXPECT_EQ(report()["bystanders"]["false_health_s"], 4);
}

TEST_F(Verdict, NeverRoundsALossToNone) {
  seen.customers[0].packets_sent = 1'000'000'000;
  seen.customers[0].packets_lost = 1;
  seen.customers[1].packets_sent = 200;
  seen.customers[1].packets_lost = 1;
  EXPECT_GT(report()["loss_percent"], 0);
  EXPECT_EQ(report()["bystanders"]["loss_percent"], 0.5);
}

TEST_F(Verdict, AllowsLateFramesOnlyAsAPausedGateWakes) {
  history.faults.push_back({Fault::Kind::pause, {{io(0)}}, {20s, 30s}});
  seen.customers[0].late_frames = 60;
  seen.incidents.push_back({Incident::Kind::late_frame, 0, 30s});
  EXPECT_THAT(broken(), IsEmpty());
  seen.incidents.push_back({Incident::Kind::late_frame, 0, 33s});
  EXPECT_THAT(broken(), ElementsAre("one_owner"));
}

TEST_F(Verdict, AllowsEachWakingItsOwnBatchOnly) {
  constexpr uint64_t kBatch = 64 * 128;
  history.faults.push_back({Fault::Kind::pause, {{io(0)}}, {20s, 30s}});
  history.faults.push_back({Fault::Kind::pause, {{io(0)}}, {50s, 60s}});
  seen.late_frames = {{30s, kBatch}, {60s, kBatch}};
  EXPECT_THAT(broken(), IsEmpty());
  seen.late_frames = {{30s, kBatch}, {30100ms, 1}};
  EXPECT_THAT(broken(), ElementsAre("one_owner"));
}

TEST_F(Verdict, CountsAChangeThatIsInEffectButNoLongerStored) {
  history.not_stored = {1};
  EXPECT_THAT(broken(), ElementsAre("config"));
  EXPECT_EQ(report()["config_lost"], 1);
}

TEST_F(Verdict, FailsARunWithTooMuchMemoryOrTooLittleLoad) {
  evidence.nodes = {{host(2), 0, {Usage{.peak_bytes = 101 << 20}}}};
  seen.customers[0].load_offered = 9'400;
  EXPECT_THAT(broken(), ElementsAre("memory", "load"));
}

TEST_F(Verdict, FailsARunInWhichOneSiteGotTooLittleLoad) {
  const Plan sites{*parse_scenario(R"(
fleet: {sites: 2}
customers: [{group: c}]
load: {pps: 1000}
steps: [{at_s: 10, drain: [host-0]}]
)",
                                   "test"),
                   1};
  seen.customers[0].load_offered = 206'000;
  seen.customers[1].load_offered = 197'000;
  EXPECT_TRUE(judge(sites, evidence)["ok"]);
  seen.customers[1].load_offered = 194'000;
  EXPECT_EQ(judge(sites, evidence)["violations"][0]["promise"], "load");
}

}  // namespace
}  // namespace perch::lab
