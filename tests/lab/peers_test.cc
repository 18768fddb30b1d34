// The lab's peers against sandboxes that do nothing wrong: the checker must raise no false alarm.

#include <gmock/gmock.h>

#include "rig.h"

namespace perch::lab {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr auto kBusy = "{pps: 4000, customer_skew: 1.1, prefix_skew: 1.0, churn_per_s: 200}";

Figures expect_faultless(Rig& rig) {
  const Record record = rig.finish();
  EXPECT_EQ(faults_in(record), "") << evidence_in(record);
  return record.total();
}

TEST(Peers, OfferTheLoadAndTheChurnAndSeeThemArrive) {
  Rig rig("[{group: a, count: 4, routes: {min: 50, max: 8000, skew: 0.2}, sessions: 6}]", kBusy);
  rig.begin();
  rig.run_for(5s);
  const Figures total = expect_faultless(rig);
  EXPECT_NEAR(total.load_offered, 20'000, 10);
  EXPECT_GT(total.packets_sent, 18'000);
  EXPECT_NEAR(total.routes_churned, 1000, 10);
  EXPECT_GT(total.route_delay.count(), 1000);
  EXPECT_EQ(total.worst_gap, 0s);
}

// Lets the shard stand still for `time`, as when its core is taken away.
void stall(Rig& rig, Duration time) {
  rig.shard_turn = 1h;
  rig.run_for(time);
  rig.shard_turn = {};
}

TEST(Peers, MakeUpALightLoadAfterTheyStoodStill) {
  Rig rig("[{group: a, count: 2}]", "{pps: 2000}");
  rig.begin();
  rig.run_for(1s);
  stall(rig, 600ms);
  rig.run_for(1400ms);
  EXPECT_NEAR(expect_faultless(rig).load_offered, 6000, 10);
}

TEST(Peers, MakeUpALightLoadThatEndsWhileTheyStandStill) {
  Rig rig("[{group: a, count: 2}]", "{pps: 2000}");
  rig.begin();
  rig.run_for(2400ms);
  stall(rig, 600ms);
  EXPECT_NEAR(expect_faultless(rig).load_offered, 6000, 10);
}

TEST(Peers, MakeUpOnlyAFifthOfASecondOfAHeavyLoad) {
  Rig rig("[{group: a, count: 2}]", "{pps: 50000}");
  rig.begin();
  rig.run_for(100ms);
  stall(rig, 600ms);
  rig.run_for(100ms);
  const Record record = rig.finish();
  EXPECT_NEAR(record.total().load_offered, 20'000, 100);
  EXPECT_NEAR(record.lab.load_skipped, 20'000, 100);
}

TEST(Peers, RaiseTheLoadEvenlyOverItsRamp) {
  Rig rig("[{group: a, count: 2}]", "{pps: 4000, ramp_s: 2}");
  rig.begin();
  rig.run_for(3s);
  EXPECT_NEAR(expect_faultless(rig).load_offered, 4000 + 4000, 150);
}

TEST(Peers, WorkWithEveryFeatureAtOnce) {
  Rig rig(
      "[{group: a, count: 3, routes: 3000, sessions: {min: 4, max: 12, skew: 1}, ipv6: 0.3, md5: 0.5, bfd: "
      "0.5,"
      " policy_terms: 40, slow_readers: 0.3, graceful_restart: 0.5, hold_s: 3, full_feeds: 3}]",
      "{pps: 2000, framing: plain, sizes: 1500, churn_per_s: 200}");
  rig.begin();
  rig.run_for(8s);
  expect_faultless(rig);
}

TEST(Peers, CopeWithTablesThatComeFromOneSideOnly) {
  Rig rig(
      "[{group: a, count: 1, routes: 60, from_backbone: 0}, {group: b, count: 1, routes: 60, from_backbone: "
      "1},"
      " {group: c, count: 1, routes: 1, sessions: 3, from_backbone: 0, policy_terms: 1},"
      " {group: d, count: 1, routes: 500, full_feeds: 0}]",
      kBusy);
  rig.begin();
  rig.run_for(5s);
  EXPECT_NEAR(expect_faultless(rig).load_offered, 20'000, 10);
}

TEST(Peers, ProbeBothWaysEveryFewMilliseconds) {
  Rig rig("[{group: a, count: 2, routes: 100}]", "{}");
  rig.begin();
  rig.shard().probe(1, true);
  rig.run_for(3s);
  const Figures total = expect_faultless(rig);
  EXPECT_EQ(total.packets_sent, 2000);
  EXPECT_EQ(total.probe_interval.max, 3ms);
}

TEST(Peers, ExplainAFlap) {
  Rig rig("[{group: a, count: 1, routes: 5000}]", kBusy);
  rig.begin();
  rig.shard().flap(0, 0.5);
  rig.run_for(100ms);
  EXPECT_FALSE(rig.shard().progress().quiet());
  rig.run_for(2s);
  EXPECT_GT(expect_faultless(rig).packets_apart, 50);
}

TEST(Peers, SeeEachConfigChangeTakeEffect) {
  Rig rig("[{group: a, count: 1, routes: 500}]", kBusy);
  rig.begin();
  for (ConfigVersion version = 1; version <= 9; ++version) {
    rig.shard().config_of(0).requested(version);
    rig.shard().config_of(0).acknowledged(rig.now(), version);
    rig.run_for(100ms);
    rig.configure(0, version);
  }
  const Figures total = expect_faultless(rig);
  EXPECT_EQ(total.config_acked, 9);
  EXPECT_THAT(total.config_delay_max, AllOf(Ge(100ms), Le(300ms)));
}

TEST(Peers, CarryRoutesAndPacketsBetweenTheSitesOfAVpn) {
  Rig rig("[{group: a, count: 2, routes: 900, span_sites: 3, ipv6: 0.2}]", kBusy, 3);
  uint64_t between_sites = 0;
  rig.doctor = [&](const Rig::Frame& frame) {
    const auto outer = wire::parse_ip(*wire::parse_ethernet(frame.bytes));
    between_sites +=
        frame.port.vni == kCoreVni && frame.is_data() && outer->destination.octets[1] != 64 + frame.site;
    rig.deliver(frame);
  };
  rig.begin();
  rig.run_for(3s);
  expect_faultless(rig);
  EXPECT_GT(between_sites, 5000);
}

TEST(Peers, LetCustomersComeAndGo) {
  Rig rig("[{group: a, count: 2, routes: 300}]", kBusy);
  rig.begin();
  rig.run_for(1s);
  rig.shard().set_present(rig.now(), 1, false);
  rig.remove(1);
  rig.run_for(1s);
  EXPECT_EQ(rig.shard().progress().sessions, 4);
  EXPECT_NEAR(expect_faultless(rig).load_offered, 8000, 10);
}

TEST(Peers, CountWhatBefallsAFlooderApart) {
  Rig rig("[{group: a, count: 2, routes: 2000}]", kBusy);
  rig.begin();
  for (const auto kind : {FloodKind::data, FloodKind::bgp, FloodKind::garbage, FloodKind::spoof}) {
    rig.shard().flood(rig.now(), 0, kind, 5000);
  }
  rig.run_for(2s);
  const Record record = rig.finish();
  EXPECT_EQ(faults_in(record), "") << evidence_in(record);
  EXPECT_GT(record.customers.at(0).flood_sent, 38'000);
  EXPECT_EQ(record.customers.at(0).packets_sent, 0);
  EXPECT_GT(record.customers.at(1).packets_sent, 1000);
}

TEST(Peers, AreLeftWithNothingOfAHeavyFloodOrAStorm) {
  Rig rig("[{group: a, count: 2, routes: 200, sessions: 6, ipv6: 0.2, slow_readers: 0.5}]", kBusy);
  rig.begin();
  rig.shard().flood(rig.now(), 0, FloodKind::heavy, 400);
  rig.shard().flood(rig.now(), 0, FloodKind::storm, 5000);
  rig.run_for(2s);
  EXPECT_GT(rig.shard().progress().routes_awaited, 1000) << "the other routers are sent the heavy routes";
  const Record record = rig.finish();
  EXPECT_EQ(faults_in(record), "") << evidence_in(record);
  EXPECT_GT(record.customers.at(0).flood_sent, 10'700);
}

TEST(Peers, SendBfdOnTimeHoweverManyTablesWaitToBeRead) {
  Rig rig("[{group: a, routes: 1000, sessions: 200, bfd: 1, from_backbone: 0}]", "{}");
  rig.begin();
  rig.run_for(2s);
  rig.shard().flap(0, 1);
  rig.shard_turn = 20ms;  // as on a machine that is short of CPU
  rig.run_for(3s);
  rig.shard_turn = {};
  expect_faultless(rig);
}

TEST(Peers, TakeARefusedCallAsProofThatASlowReadersRoutesAreGone) {
  Rig rig(
      "[{group: a, routes: 20000, sessions: 6, full_feeds: 4, slow_readers: 0.5, graceful_restart: 0, "
      "hold_s: 3}]");
  rig.begin();
  rig.start(0, 0s);
  rig.run_for(20s);
  const Record record = rig.finish();
  EXPECT_GT(record.total().packets_detoured, 0);
  EXPECT_EQ(record.total().packets_misdelivered, 0) << evidence_in(record);
}

TEST(Peers, KeepRoutesThroughAGracefulRestart) {
  Rig rig("[{group: a, count: 1, routes: 1000, policy_terms: 1}]");
  rig.begin();
  rig.run_for(1s);
  rig.kill(0);
  rig.run_for(20s);
  rig.start(0, 20s);
  rig.run_for(10s);
  const Record record = rig.finish();
  const Figures total = record.total();
  EXPECT_EQ(total.session_resets, 4);
  EXPECT_EQ(total.backbone_withdrawals, 0) << evidence_in(record);
  EXPECT_EQ(total.backbone_updates, 2 * 801) << "the routers' routes and the marker, at each reflector";
  EXPECT_EQ(total.wrong_routes + total.packets_misdelivered + total.stale_accepted, 0) << evidence_in(record);
  EXPECT_THAT(total.longest_stale, AllOf(Ge(20s), Le(30s)));
  ASSERT_EQ(record.outages.size(), 1);
  EXPECT_THAT(record.outages[0].until.value_or(0s), AllOf(Ge(21s), Le(31s)));
}

TEST(Peers, BlameNobodyForSweepingWhatChurnWithdrewDuringARestart) {
  Rig rig("[{group: a, count: 1, routes: 1000}]", kBusy);
  rig.begin();
  rig.kill(0);
  rig.run_for(900ms);
  rig.start(0, 900ms);
  rig.run_for(10s);
  const Record record = rig.finish();
  EXPECT_EQ(record.total().backbone_withdrawals + record.total().wrong_routes, 0) << evidence_in(record);
}

TEST(Peers, CountARouteThatARestartLostAsWithdrawn) {
  Rig rig("[{group: a, count: 1, routes: 1000, policy_terms: 1}]", "{}");
  rig.begin();
  rig.start(0, 0s);
  rig.configure(0, 0, [](nlohmann::json& config) { config["neighbours"][0].erase("import_policy"); });
  rig.run_for(10s);
  EXPECT_EQ(rig.finish().total().backbone_withdrawals, 2 * 400);
}

TEST(Peers, FlushWhenTheTimersThatWereOfferedRunOut) {
  Rig rig("[{group: a, count: 1, routes: 1000, policy_terms: 1}]", "{}");
  rig.begin();
  rig.kill(0);
  rig.run_for(130s);
  const Record record = rig.finish();
  EXPECT_EQ(record.total().backbone_withdrawals, 2 * 801);
  EXPECT_THAT(record.total().longest_stale, AllOf(Ge(60s), Le(120s)));
  EXPECT_FALSE(record.outages.at(0).until);
}

TEST(Peers, LoseNoPacketWhileAReflectorRestarts) {
  Rig rig("[{group: a, count: 2, routes: 500}]", kBusy);
  rig.begin();
  rig.run_for(1s);
  rig.shard().set_running(rig.now(), {0, Role::reflector, 0}, Running::killed);
  rig.run_for(3s);
  rig.shard().set_running(rig.now(), {0, Role::reflector, 0}, Running::yes);
  rig.run_for(15s);
  const Record record = rig.finish();
  const Figures total = record.total();
  EXPECT_EQ(total.session_resets, 2);
  EXPECT_EQ(total.packets_lost + total.packets_misdelivered + total.wrong_routes + total.backbone_withdrawals,
            0)
      << faults_in(record) << evidence_in(record);
}

TEST(Peers, KeepTheirSessionsThroughAShortPause) {
  Rig rig("[{group: a, count: 2, routes: 500}]", kBusy);
  rig.begin();
  rig.run_for(1s);
  rig.shard().set_running(rig.now(), {0, Role::reflector, 1}, Running::paused);
  rig.run_for(3s);
  rig.shard().set_running(rig.now(), {0, Role::reflector, 1}, Running::yes);
  rig.run_for(1s);
  EXPECT_GT(expect_faultless(rig).route_delay.max, 2s);
}

}  // namespace
}  // namespace perch::lab
