#include <gtest/gtest.h>

#include "../known_bug.h"
#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr auto kKept = "20.0.0.0/24";
constexpr auto kGone = "20.0.1.0/24";
constexpr auto kRemote = "20.0.2.0/24";

// Customer router 0 has two routes, and the backbone one.
void start_with_routes(Sim& sim) {
  sim.start();
  sim.ce(0).announce(kKept);
  sim.ce(0).announce(kGone);
  for (const size_t n : {0, 1}) sim.reflector(n).announce(kRemote, from_backbone());
  sim.settle();
}

void go_away(Sim& sim, FakeRouter& router) {
  router.listens = false;
  router.close();
  sim.settle();
}

void come_back(Sim& sim, FakeRouter& router) {
  router.connect();
  sim.settle();
  ASSERT_TRUE(router.established);
}

TEST(Helper, KeepsRoutesThroughARestartAndDropsWhatIsNotSentAgain) {
  Sim sim;
  start_with_routes(sim);
  go_away(sim, sim.ce(0));
  sim.run_for(25s);
  EXPECT_EQ(sim.peer(sim.ce(0))["stale"], 2);
  come_back(sim, sim.ce(0));
  sim.ce(0).announce(kKept);
  sim.run_for(25s);
  EXPECT_TRUE(sim.reflector(0).has(kGone));
  sim.ce(0).send_end_of_rib();
  sim.settle();
  EXPECT_FALSE(sim.reflector(0).has(kGone));
  EXPECT_EQ(sim.reflector(0).announced + sim.reflector(0).withdrawn + sim.reflector(0).redundant, 3);
}

TEST(Helper, LetsANewConnectionReplaceOneThatStillLooksAlive) {
  Sim sim;
  start_with_routes(sim);
  come_back(sim, sim.ce(0));
  EXPECT_EQ(sim.peer(sim.ce(0))["last_error"], "the peer restarted");
  EXPECT_EQ(sim.reflector(0).withdrawn, 0);
}

TEST(Helper, GivesUpAtTheRestartTimeOrIfEndOfRibNeverComes) {
  for (const bool returns : {false, true}) {
    Sim sim;
    start_with_routes(sim);
    go_away(sim, sim.ce(0));
    if (returns) come_back(sim, sim.ce(0));
    sim.run_for(returns ? 179s : 29s);
    EXPECT_TRUE(sim.routes("20.0.0.1"));
    sim.run_for(2s);
    EXPECT_FALSE(sim.routes("20.0.0.1"));
  }
}

TEST(Helper, FlushesIfForwardingDidNotSurvive) {
  Sim sim;
  start_with_routes(sim);
  go_away(sim, sim.ce(0));
  sim.ce(0).open.graceful_restart->forwarding = {AfiSafi::ipv6};
  come_back(sim, sim.ce(0));
  EXPECT_FALSE(sim.routes("20.0.0.1"));
}

TEST(Helper, KeepsRoutesOnlyWhereTheRfcsAllow) {
  const auto notify = [](ErrorCode code) { return [code](Sim& sim) { sim.ce(0).notify({code}); }; };
  const auto silence = [](Sim& sim) { sim.ce(0).silent = true; };
  const auto twice = [](Sim& sim) {
    come_back(sim, sim.ce(0));
    sim.ce(0).close();
  };
  const struct {
    const char* name;
    std::function<void(Sim&)> event;
    bool kept_without_n_bit;
    bool kept_with_n_bit;
  } cases[] = {
      {"closed", [](Sim& sim) { sim.ce(0).close(); }, true, true},
      {"notified", notify(ErrorCode::administrative_reset), false, true},
      {"hard reset", notify(ErrorCode::hard_reset), false, false},
      {"hold timer", silence, false, true},
      {"second restart", twice, false, true},
  };
  for (const auto& c : cases) {
    for (const bool n_bit : {false, true}) {
      Sim sim;
      sim.ce(0).open.graceful_restart->notification = n_bit;
      start_with_routes(sim);
      sim.ce(0).listens = false;
      c.event(sim);
      sim.run_for(10s);
      EXPECT_EQ(sim.routes("20.0.0.1"), n_bit ? c.kept_with_n_bit : c.kept_without_n_bit) << c.name << n_bit;
    }
  }
}

TEST(Helper, DoesNothingWhereItIsSwitchedOff) {
  Sim sim;
  sim.neighbour(0).graceful_restart = false;
  start_with_routes(sim);
  go_away(sim, sim.ce(0));
  EXPECT_FALSE(sim.ce(0).received_open.graceful_restart);
  EXPECT_FALSE(sim.routes("20.0.0.1"));
}

TEST(Helper, DropsTheStaleRoutesThatAChangeOfConfigRulesOut) {
  const struct {
    const char* name;
    void (*change)(config::Neighbour&);
    bool keeps_ipv4;
  } cases[] = {
      {"asn", [](config::Neighbour& it) { it.asn = 65050; }, false},
      {"no IPv4", [](config::Neighbour& it) { it.families = {Family::ipv6}; }, false},
      {"no IPv6", [](config::Neighbour& it) { it.families = {Family::ipv4}; }, true},
      {"MD5", [](config::Neighbour& it) { it.md5_password = "new"; }, true},
  };
  for (const auto& c : cases) {
    Sim sim;
    start_with_routes(sim);
    go_away(sim, sim.ce(0));
    c.change(sim.neighbour(0));
    sim.reconfigure();
    EXPECT_EQ(sim.routes("20.0.0.1"), c.keeps_ipv4) << c.name;
    EXPECT_EQ(sim.reflector(0).has(kKept), c.keeps_ipv4) << c.name;
    sim.run_for(31s);
    EXPECT_FALSE(sim.routes("20.0.0.1")) << c.name;
  }
}

TEST(Helper, KeepsTheRoutesOfASandboxThatIsLaterBackFromAPartition) {
  Sim sim;
  for (const size_t n : {0, 1}) sim.reflector(n).open.graceful_restart->restart_s = 120;
  start_with_routes(sim);
  for (const size_t n : {0, 1}) go_away(sim, sim.reflector(n));
  sim.run_for(45s);
  come_back(sim, sim.reflector(0));
  sim.reflector(0).send_end_of_rib();  // the other sandbox's short offer has run out there
  sim.run_for(3s);
  sim.reflector(0).announce(kRemote, from_backbone());
  sim.settle();
  EXPECT_EQ(sim.ce(0).withdrawn, 0);
}

TEST(Helper, DropsWhatNoSandboxBringsBackAfterAPartitionWithinThePromise) {
  for (const auto& [away, kept_for] : {std::pair(45s, 10s), std::pair(110s, 5s)}) {
    Sim sim;
    for (const size_t n : {0, 1}) sim.reflector(n).open.graceful_restart->restart_s = 120;
    start_with_routes(sim);
    for (const size_t n : {0, 1}) go_away(sim, sim.reflector(n));
    sim.run_for(away);
    come_back(sim, sim.reflector(0));
    sim.reflector(0).send_end_of_rib();
    sim.settle();
    sim.move();
    sim.run_for(kept_for);
    EXPECT_FALSE(sim.ce(0).has(kRemote)) << away.count();
  }
}

TEST(Helper, KeepsLongLivedRoutesAsALastResort) {
  Sim sim;
  sim.ce(0).open.long_lived = sim.ce(1).open.long_lived = {{AfiSafi::ipv4}, {AfiSafi::ipv4}, 60};
  start_with_routes(sim);
  routing::Attributes opted_out = via_ases({65001});
  opted_out.add(routing::kNoLlgr);
  sim.ce(0).announce("20.0.3.0/24", opted_out);
  sim.reflector(0).announce(kGone, from_backbone({1, 2, 3, 4}));
  go_away(sim, sim.ce(0));
  sim.run_for(31s);
  EXPECT_TRUE(sim.ce(1).route(kKept).attributes.has(routing::kLlgrStale));
  EXPECT_FALSE(sim.ce(2).has(kKept)) << "it would not know to prefer any other route";
  EXPECT_EQ(sim.ce(1).route(kGone).path(), "64500 1 2 3 4");
  EXPECT_FALSE(sim.routes("20.0.3.1"));
  sim.run_for(60s);
  EXPECT_FALSE(sim.routes("20.0.0.1"));
}

TEST(Helper, NoPolicyRemovesTheTagOfALongLivedRoute) {
  Sim sim;
  config::Policy& scrub = sim.config.customer.policies.emplace_back();
  scrub.name = "scrub";
  scrub.terms.emplace_back().set.remove_communities.standard = {routing::kLlgrStale};
  sim.neighbour(0).import_policy = sim.neighbour(1).export_policy = scrub.name;
  sim.ce(0).open.long_lived = sim.ce(1).open.long_lived = {{AfiSafi::ipv4}, {AfiSafi::ipv4}, 60};
  start_with_routes(sim);
  go_away(sim, sim.ce(0));
  sim.run_for(31s);
  EXPECT_TRUE(sim.ce(1).route(kKept).attributes.has(routing::kLlgrStale));
  EXPECT_FALSE(sim.ce(2).has(kKept));
}

uint32_t total_offered_s(const Open& open) {
  return open.hold_s + open.graceful_restart->restart_s + open.long_lived->stale_s;
}

// All that was there before the crash, but for kGone.
void feed_again(Sim& sim, FakeRouter& router) {
  if (&router == &sim.ce(0)) router.announce(kKept);
  if (router.open.asn == kSiteAsn) router.announce(kRemote, from_backbone());
  if (router.open.graceful_restart) router.send_end_of_rib();
}

void feed_again_but_for(Sim& sim, const FakeRouter* late) {
  for (FakeRouter& router : sim.routers) {
    if (&router != late) feed_again(sim, router);
  }
  sim.settle();
}

TEST(Offer, NeverLetsRoutesOutliveTheFaultBy120Seconds) {
  for (const uint16_t hold_s : {3, 9, 90, 600}) {
    for (const Duration outage : {0s, 5s, 50s, 79s, 81s, 200s}) {
      Sim sim;
      sim.config.site.hold_s = hold_s;
      sim.start();
      const Open& open = sim.reflector(0).received_open;
      EXPECT_EQ(total_offered_s(open), 110);
      EXPECT_TRUE(open.graceful_restart->notification);
      EXPECT_FALSE(open.graceful_restart->restarted);

      sim.crash(outage, false);
      const bool keeps_old_routes = open.graceful_restart->forwarding.has(AfiSafi::vpnv4);
      EXPECT_TRUE(open.graceful_restart->restarted);
      EXPECT_EQ(keeps_old_routes, outage < 80s);
      EXPECT_LE(total_offered_s(open) + (keeps_old_routes ? outage / 1s : 0), 110);
      EXPECT_GE(total_offered_s(open), 30);
    }
  }
}

TEST(Offer, CapsTheHoldTimeOfACustomersRouterWithOrWithoutGracefulRestart) {
  Sim sim;
  sim.neighbour(0).hold_s = sim.neighbour(1).hold_s = 180;
  sim.neighbour(1).graceful_restart = false;
  sim.start();
  EXPECT_EQ(total_offered_s(sim.ce(0).received_open), 110);
  EXPECT_EQ(sim.ce(0).received_open.hold_s, 90);
  EXPECT_EQ(sim.ce(1).received_open.hold_s, 90);
}

// Customer router 0 accepts no hold time under 60 s.
void crash_beside_a_minimum_hold_time(Sim& sim, bool with_copy, Duration outage) {
  sim.neighbour(0).hold_s = sim.neighbour(1).hold_s = 90;
  sim.ce(0).minimum_hold_s = 60;
  start_with_routes(sim);
  sim.ce(1).announce("20.0.9.0/24");
  sim.run_for(1s);
  sim.crash(outage, with_copy);
  sim.run_for(2s);
}

// So late that End-of-RIB and that router's hold time no longer fit.
TEST(Offer, IsWholeForARouterThatRefusesTheShortHoldTime) {
  for (const bool with_copy : {false, true}) {
    Sim sim;
    crash_beside_a_minimum_hold_time(sim, with_copy, 35s);
    ASSERT_TRUE(sim.ce(0).established);
    const Open& open = sim.ce(0).received_open;
    EXPECT_EQ(open.hold_s, 90);
    EXPECT_EQ(total_offered_s(open), 110);
    EXPECT_TRUE(open.graceful_restart->forwarding.empty()) << "a second loss would keep old routes too long";
    EXPECT_EQ(total_offered_s(sim.ce(1).received_open), 30);

    feed_again_but_for(sim, nullptr);
    sim.run_for(90s);
    EXPECT_TRUE(sim.reflector(0).has(kKept));
    EXPECT_TRUE(sim.ce(0).has(kRemote));
    EXPECT_EQ(sim.ce(0).sessions, 2);
  }
}

TEST(Offer, LetsARouterWithAMinimumHoldTimeKeepTheOldRoutes) {
  for (const bool with_copy : {false, true}) {
    Sim sim;
    crash_beside_a_minimum_hold_time(sim, with_copy, 1s);
    ASSERT_TRUE(sim.ce(0).established);
    EXPECT_TRUE(sim.ce(0).received_open.graceful_restart->forwarding.has(AfiSafi::ipv4));
    EXPECT_TRUE(sim.ce(0).has(kRemote));
    feed_again_but_for(sim, nullptr);
    sim.run_for(90s);
    EXPECT_TRUE(sim.ce(0).has(kRemote));
    EXPECT_EQ(sim.ce(0).sessions, 2);
  }
}

TEST(Offer, ThatIsLongerForAMinimumHoldTimeBringsEndOfRibForward) {
  for (const bool with_copy : {false, true}) {
    Sim sim;
    crash_beside_a_minimum_hold_time(sim, with_copy, 1s);
    feed_again_but_for(sim, &sim.ce(1));
    const auto is_stale = [](const auto& entry) { return entry.second.stale; };
    const Duration latest = 110s - total_offered_s(sim.ce(0).received_open) * 1s - 3s;
    sim.run_for(latest - 2s);
    EXPECT_TRUE(std::ranges::any_of(sim.ce(0).routes, is_stale)) << "those of the router that is late";
    sim.run_for(2s);
    EXPECT_TRUE(std::ranges::none_of(sim.ce(0).routes, is_stale)) << "a second loss would keep them too long";
    EXPECT_TRUE(sim.ce(0).has(kRemote));
  }
}

TEST(Offer, HasLongLivedRestartWithNoTimeInWhichRoutesCouldBeTagged) {
  Sim sim;
  sim.start();
  EXPECT_EQ(sim.reflector(0).received_open.long_lived.value().stale_s, 0);
}

bool holds_stale_routes(const FakeRouter& router) {
  return std::ranges::any_of(router.routes, [](const auto& entry) { return entry.second.stale; });
}

class Restart : public ::testing::TestWithParam<bool> {
 protected:
  void crash(Duration outage) { sim.crash(outage, GetParam()); }

  // The customer has sent its table again, and the reflectors have had none of it.
  void restart_with_no_allowance(const std::vector<Prefix>& table) {
    start_with_routes(sim);
    sim.ce(0).announce(table, via_ases({65001}));
    sim.run_for(1s);
    sim.backbone_allowance = 0;
    crash(1s);
    sim.ce(0).announce(table, via_ases({65001}));
    feed_again_but_for(sim, nullptr);
  }

  Sim sim;
};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutACopy, Restart, ::testing::Bool());

TEST_P(Restart, WaitsForEveryTableAndWithdrawsOnlyWhatIsGone) {
  for (FakeRouter& router : sim.routers) router.open.graceful_restart->forwarding = {};
  start_with_routes(sim);
  crash(2s);
  EXPECT_EQ(sim.speaker().summary().established, 5);
  EXPECT_EQ(sim.routes("20.0.0.1"), GetParam());
  const size_t updates = sim.ce(1).updates.size();
  feed_again_but_for(sim, &sim.ce(0));
  sim.run_for(20s);
  EXPECT_EQ(sim.ce(1).updates.size(), updates);
  EXPECT_TRUE(sim.reflector(0).end_of_ribs.empty());
  EXPECT_TRUE(sim.speaker().summary().recovering);

  feed_again(sim, sim.ce(0));
  sim.settle();
  EXPECT_FALSE(sim.speaker().summary().recovering);
  EXPECT_FALSE(sim.reflector(0).route(kKept).stale);
  EXPECT_TRUE(sim.ce(1).has(kRemote));
  EXPECT_EQ(sim.reflector(0).withdrawn, 1);
  EXPECT_EQ(sim.ce(1).withdrawn, 1);
}

TEST_P(Restart, HoldsBackOnlyEndOfRibForARouterThatStaysAwayAndOnlyUntilTheDeadline) {
  start_with_routes(sim);
  sim.ce(0).silent = true;
  crash(10s);
  feed_again_but_for(sim, &sim.ce(0));
  sim.ce(1).announce("20.0.9.0/24");
  sim.run_for(6s);
  EXPECT_TRUE(sim.reflector(0).has("20.0.9.0/24"));
  sim.run_for(58s);
  EXPECT_TRUE(sim.reflector(0).has(kKept));
  sim.run_for(2s);
  EXPECT_FALSE(sim.reflector(0).has(kKept));
  EXPECT_FALSE(sim.routes("20.0.0.1"));
  sim.run_for(53s);
  EXPECT_TRUE(sim.speaker().summary().recovering) << "the absent router may still hold routes of ours";
  sim.run_for(2s);
  EXPECT_FALSE(sim.speaker().summary().recovering);
}

TEST_P(Restart, AnnouncesNoRouteOfItsCopyUntilItsRouterHasSentItAgain) {
  start_with_routes(sim);
  sim.ce(0).silent = true;
  // As if the last owner had withdrawn them.
  for (FakeRouter* router : {&sim.reflector(0), &sim.ce(1)}) router->routes.clear();
  crash(1s);
  feed_again_but_for(sim, &sim.ce(0));
  sim.run_for(10s);
  EXPECT_EQ(sim.routes("20.0.1.1"), GetParam());
  EXPECT_TRUE(sim.ce(1).has(kRemote));
  EXPECT_FALSE(sim.reflector(0).has(kKept));
  EXPECT_FALSE(sim.ce(1).has(kGone));

  sim.ce(0).silent = false;
  sim.run_for(10s);
  feed_again(sim, sim.ce(0));
  sim.settle();
  EXPECT_TRUE(sim.reflector(0).has(kKept));
  EXPECT_FALSE(sim.reflector(0).has(kGone));
}

TEST_P(Restart, AnnouncesASecondRoutersPathThoughItsCopyHasABetterOne) {
  start_with_routes(sim);
  sim.ce(0).silent = true;
  sim.reflector(0).routes.clear();
  crash(1s);
  sim.ce(1).announce(kKept, via_ases({sim.ce(1).open.asn, 64999}));
  feed_again_but_for(sim, &sim.ce(0));
  sim.run_for(10s);
  ASSERT_TRUE(sim.reflector(0).has(kKept));
  EXPECT_TRUE(sim.reflector(0).route(kKept).path().ends_with("64999"));

  sim.ce(1).withdraw(kKept);
  sim.settle();
  EXPECT_FALSE(sim.reflector(0).has(kKept));
}

TEST_P(Restart, DrawsNoPacketsFromTheBackboneThatItWouldSendBack) {
  sim.start();
  for (const size_t n : {0, 1}) sim.reflector(n).announce(kRemote, from_backbone());
  sim.ce(0).announce(kRemote, via_ases({sim.ce(0).open.asn, 64998, 64999}));
  sim.settle();
  ASSERT_FALSE(sim.reflector(1).has(kRemote));
  sim.reflector(0).silent = true;
  crash(1s);
  sim.ce(0).announce(kRemote, via_ases({sim.ce(0).open.asn, 64998, 64999}));
  for (FakeRouter& router : sim.routers) {
    if (&router != &sim.reflector(0)) router.send_end_of_rib();
  }
  sim.run_for(10s);
  EXPECT_EQ(sim.reflector(1).has(kRemote),
            sim.lookup("20.0.2.1").at(0).kind == routing::NextHop::Kind::neighbour);

  sim.run_for(120s);
  EXPECT_TRUE(sim.reflector(1).has(kRemote));
}

TEST_P(Restart, DrawsNoPacketsFromALateReflectorThatItWouldSendBack) {
  sim.start();
  for (const size_t n : {0, 1}) sim.reflector(n).announce(kRemote, from_backbone());
  sim.ce(0).announce(kRemote, via_ases({sim.ce(0).open.asn, 64998, 64999}));
  sim.settle();
  for (const size_t n : {0, 1}) sim.reflector(n).silent = true;
  crash(1s);
  sim.ce(0).announce(kRemote, via_ases({sim.ce(0).open.asn, 64998, 64999}));
  for (FakeRouter& router : sim.routers) {
    if (!router.silent) router.send_end_of_rib();
  }
  sim.run_for(10s);

  sim.reflector(1).silent = false;  // and the other PE has lost the prefix
  come_back(sim, sim.reflector(1));
  sim.run_for(2s);
  const auto sends_back = [&] {
    const Ipv4Address other_pe = ip("100.65.0.9").v4();
    const auto next_hops = sim.table().lookup_from_backbone(ip("20.0.2.1"), other_pe, {}).next_hops;
    return sim.reflector(1).has(kRemote) &&
           (next_hops.empty() || next_hops[0].kind != routing::NextHop::Kind::neighbour);
  };
  const bool did_send_back = sends_back();
  sim.reflector(1).send_end_of_rib();
  sim.run_for(2s);
  EXPECT_TRUE(sim.reflector(1).has(kRemote));
  EXPECT_FALSE(sends_back());
  EXPECT_FALSE(did_send_back);
}

TEST_P(Restart, CountsItsDeadlineFromTheFirstFault) {
  start_with_routes(sim);
  sim.ce(0).silent = true;
  crash(10s);
  sim.run_for(40s);
  sim.crash(1s, true);
  EXPECT_LE(total_offered_s(sim.reflector(0).received_open), 59);
  sim.run_for(50s);
  EXPECT_FALSE(sim.reflector(0).has(kKept));
}

TEST_P(Restart, TakesSilenceForEndOfRibFromARouterWithoutGracefulRestart) {
  sim.ce(0).open.graceful_restart.reset();
  start_with_routes(sim);
  crash(1s);
  feed_again_but_for(sim, &sim.ce(0));
  EXPECT_FALSE(sim.ce(0).route(kRemote).stale) << "it has dropped our routes, so it does not wait";
  sim.run_for(4s);
  feed_again(sim, sim.ce(0));
  sim.run_for(4s);
  EXPECT_TRUE(sim.reflector(0).end_of_ribs.empty());
  sim.run_for(2s);
  EXPECT_TRUE(sim.reflector(0).has(kKept));
  EXPECT_FALSE(sim.reflector(0).has(kGone));
}

TEST_P(Restart, NeedsOnlyOneReflector) {
  start_with_routes(sim);
  sim.reflector(1).silent = true;
  crash(1s);
  feed_again_but_for(sim, &sim.reflector(1));
  sim.run_for(6s);
  EXPECT_TRUE(sim.ce(1).has_end_of_rib(AfiSafi::ipv4));
  EXPECT_TRUE(sim.ce(1).has(kRemote));
}

TEST_P(Restart, KeepsKnockingAtAPeerThatRefuses) {
  start_with_routes(sim);
  sim.reflector(0).listens = false;
  crash(1s);
  sim.run_for(14s);
  sim.reflector(0).listens = true;
  sim.run_for(550ms);
  EXPECT_EQ(sim.reflector(0).sessions, 2);
}

TEST_P(Restart, SendsTheReflectorsNoMoreThanItIsAllowed) {
  restart_with_no_allowance(many_prefixes(5000, 100));
  sim.run_for(1s);
  EXPECT_TRUE(sim.ce(1).has_end_of_rib(AfiSafi::ipv4));
  EXPECT_EQ(sim.reflector(0).announced, 5002);
  EXPECT_FALSE(sim.speaker().has_work(false));

  sim.backbone_allowance = 100;
  sim.run_for(20ms);
  EXPECT_NEAR(sim.paced_prefixes, 2000, 600);
  EXPECT_TRUE(sim.reflector(0).end_of_ribs.empty());
  sim.run_for(1s);
  EXPECT_EQ(sim.paced_prefixes, 2 * 5001);
  EXPECT_EQ(sim.reflector(0).withdrawn + sim.reflector(1).withdrawn, 2);
}

TEST_P(Restart, LeavesNoRouteBehindThatIsWithdrawnDuringAFeedTooSlowToFinish) {
  const auto table = many_prefixes(5000, 100);
  restart_with_no_allowance(table);
  const auto trickle = [&] {
    sim.backbone_allowance = 100;
    sim.run_for(20ms);
    sim.backbone_allowance = 0;
  };
  trickle();
  const FakeRouter& reflector = sim.reflector(0);
  const std::string fed = to_string(table.front());
  const std::string not_fed = to_string(table.back());
  ASSERT_FALSE(reflector.route(fed).stale);
  ASSERT_TRUE(reflector.route(not_fed).stale);

  sim.ce(0).withdraw(fed);
  sim.ce(0).withdraw(not_fed);
  trickle();
  EXPECT_FALSE(reflector.has(fed)) << "it overtakes the feed";
  EXPECT_TRUE(reflector.end_of_ribs.empty());
  sim.run_for(79s);
  EXPECT_FALSE(reflector.has(not_fed)) << "End-of-RIB removes it, 80 s after the fault at the latest";
}

TEST_P(Restart, SendsEndOfRibByTheDeadlineEvenWithNoAllowance) {
  start_with_routes(sim);
  sim.backbone_allowance = 0;
  crash(1s);
  feed_again_but_for(sim, nullptr);
  sim.run_for(78s);
  EXPECT_TRUE(sim.reflector(0).has(kGone));
  sim.run_for(2s);
  EXPECT_FALSE(sim.reflector(0).has(kGone));
  EXPECT_TRUE(sim.reflector(0).has(kKept));
}

TEST_P(Restart, SendsEndOfRibByTheDeadlineEvenWithNoTurnAtLongWork) {
  start_with_routes(sim);
  sim.works = false;
  crash(1s);
  sim.run_for(78s);
  EXPECT_TRUE(sim.reflector(0).has(kGone));
  sim.run_for(2s);
  EXPECT_FALSE(sim.reflector(0).has(kGone));
}

TEST_P(Restart, SendsEndOfRibAtOnceWhenItStartsTooLateToSetTheFBits) {
  start_with_routes(sim);
  sim.ce(0).silent = true;
  for (const Duration outage : {95s, 200s}) {
    crash(outage);
    EXPECT_TRUE(sim.reflector(0).has_end_of_rib(AfiSafi::vpnv4));
    sim.run_for(121s);
  }
}

// A peer that follows RFC 8538 starts its timers again whenever a session ends, and keeps what is stale.
TEST_P(Restart, KeepsThePromiseIfItIsLostTooAtAnyMoment) {
  for (const Duration outage : {1s, 40s, 79s, 81s}) {
    Sim site;
    site.neighbour(1).hold_s = site.ce(1).open.hold_s = 90;
    start_with_routes(site);
    site.ce(0).silent = true;
    const Time fault = site.now;
    site.crash(outage, GetParam());
    feed_again_but_for(site, &site.ce(0));
    for (; site.now < fault + 120s; site.run_for(500ms)) {
      for (const FakeRouter* peer : {&site.ce(1), &site.reflector(0)}) {
        if (!holds_stale_routes(*peer)) continue;
        ASSERT_LE(site.now - fault + total_offered_s(peer->received_open) * 1s, 110s) << outage / 1s;
      }
    }
    EXPECT_FALSE(site.reflector(0).has(kKept));
  }
}

TEST_P(Restart, IsNotOverUntilEndOfRibHasBeenAcknowledged) {
  start_with_routes(sim);
  crash(1s);
  feed_again_but_for(sim, &sim.ce(0));
  sim.reflector(1).silent = true;
  feed_again(sim, sim.ce(0));
  sim.run_for(1s);
  EXPECT_TRUE(sim.speaker().summary().recovering);
  sim.reflector(1).silent = false;
  sim.run_for(3s);
  EXPECT_FALSE(sim.speaker().summary().recovering);
}

TEST_P(Restart, ResetsASessionWhosePeerDoesNotReadItsWayToEndOfRib) {
  const auto table = many_prefixes(200'000, 100);
  FakeRouter& reflector = sim.reflector(0);
  start_with_routes(sim);
  crash(1s);
  reflector.reads = false;
  sim.ce(0).announce(table, via_ases({65001}));
  feed_again_but_for(sim, nullptr);
  sim.run_for(83s);
  ASSERT_TRUE(reflector.has(kGone));
  ASSERT_EQ(sim.peer(reflector)["state"], "Established");
  sim.run_for(2s);
  EXPECT_EQ(sim.peer(reflector)["last_error"], "connection timed out");

  reflector.reads = true;
  sim.run_for(1s);
  EXPECT_FALSE(reflector.has(kGone));
}

// A shadow in step is promoted late, as when its gate died with the owner and had to be fenced.
TEST(Resume, AfterThePeersHoldTimeKeepsTheDeadlineOfARestart) {
  Sim sim;
  sim.neighbour(1).hold_s = sim.ce(1).open.hold_s = 90;
  start_with_routes(sim);
  sim.move();
  sim.now += 60s;
  sim.reflector(0).close();
  sim.works = false;
  sim.speaker().resume(sim.now, 60s);
  sim.run_for(21s);
  EXPECT_EQ(sim.reflector(0).sessions, 2);
  EXPECT_TRUE(sim.reflector(0).has_end_of_rib(AfiSafi::vpnv4));
  EXPECT_EQ(sim.ce(1).sessions, 1) << "its hold time had not run out";
}

TEST(Resume, CountsFromTheOutageIfASessionTurnsOutToHaveEnded) {
  Sim sim;
  start_with_routes(sim);
  sim.works = false;
  sim.reflector(0).close();
  sim.speaker().resume(sim.now, 60s);
  sim.run_for(19s);
  EXPECT_EQ(total_offered_s(sim.reflector(0).received_open), 30)
      << "or a second loss would prolong the routes";
  EXPECT_TRUE(sim.reflector(0).end_of_ribs.empty());
  sim.run_for(2s);
  EXPECT_TRUE(sim.reflector(0).has_end_of_rib(AfiSafi::vpnv4));
}

TEST(Resume, BeforeARestartThatIsOverdueDoesNotKeepTheSessionsFromComingUp) {
  Sim sim;
  start_with_routes(sim);
  sim.speaker().resume(sim.now, 1s);
  sim.speaker().restart(sim.now, 200s);
  sim.run_for(5s);
  EXPECT_EQ(sim.speaker().summary().established, 5);
}

TEST(Reset, EndsAReflectorsWaitForEndOfRibInTimeEvenWithNoCrash) {
  Sim sim;
  start_with_routes(sim);
  go_away(sim, sim.reflector(0));
  sim.works = false;
  come_back(sim, sim.reflector(0));
  sim.run_for(99s);
  EXPECT_TRUE(sim.reflector(0).end_of_ribs.empty());
  sim.run_for(2s);
  EXPECT_TRUE(sim.reflector(0).has_end_of_rib(AfiSafi::vpnv4));
}

}  // namespace
}  // namespace perch::bgp::testing
