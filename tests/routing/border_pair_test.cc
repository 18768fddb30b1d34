// Two borders pass on the same changes, each at its own pace.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "base/random.h"
#include "base/tagged_archive.h"
#include "fixtures.h"
#include "routing/state.h"

namespace perch::routing::testing {
namespace {

using ::testing::ElementsAre;

// A version of a route is its label.
using Version = uint32_t;
constexpr Version kNone = 0;
constexpr Version kLooping = 1000;  // which import filters
constexpr Version kLongStale = 1001;
constexpr Version kBetter = 2000;  // these two have another LOCAL_PREF, as every version above them
constexpr Version kWorse = 3000;
constexpr size_t kA = 0;
constexpr size_t kB = 1;

ImportRules filtering(Version version) { return {.policy = Policy::accept_all(), .own_asns = {version}}; }

Attributes attributes_of(Version version) {
  Attributes attributes = through({version});
  if (version == kLongStale) attributes.add(kLlgrStale);
  if (version >= kBetter) attributes.local_pref = version >= kWorse ? 50 : 200;
  return attributes;
}

class TwoBorders {
 public:
  TwoBorders() {
    for (const size_t side : {kA, kB}) {
      borders[side] = table.add_peer(address(side == kA ? "100.64.0.1" : "100.64.0.2"), Protocol::ibgp,
                                     filtering(kLooping));
    }
    wait(0s);
  }

  void send(size_t side, std::initializer_list<Version> versions, uint32_t route = 0) {
    const Prefix prefix = slash24(route);
    for (const Version version : versions) {
      const NextHop hop{NextHop::Kind::backbone,
                        address(fmt::format("100.64.1.{}", pe_of(side, version))),
                        {},
                        config::Label{version}};
      Attributes attributes = attributes_of(path_of(version));
      if (drains[side]) drains[side](attributes);
      version == kNone ? table.withdraw(borders[side], kRd, {&prefix, 1})
                       : table.announce(borders[side], {kRd, hop}, attributes, {&prefix, 1});
      look(route);
    }
  }

  void wait(Duration duration) {
    for (const Time end = now_ + duration;;
         now_ = std::min({end, table.review_borders(now_, borders), table.ping_at()})) {
      table.review_borders(now_, borders);
      finish_work(table);
      for (const Ipv4Address pe : table.take_pes_to_ping(now_)) {
        if (pes_answer) table.note_answer_of(now_, pe);
      }
      look(0);
      if (now_ == end) return;
    }
  }

  void let_only_the_pe_change() {
    pe_of = [](size_t /*side*/, Version version) { return version % 256; };
    path_of = [](Version version) { return version == kLooping ? kLooping : 1; };
  }

  void let_reflectors_be_next_hops() {
    pe_of = [](size_t side, Version /*version*/) { return 1 + side; };
  }

  [[nodiscard]] PathReport best() const { return table.read(slash24(0), 1).routes.at(0).paths.at(0); }

  bool pes_answer = true;
  std::function<size_t(size_t, Version)> pe_of = [](size_t /*side*/, Version /*version*/) { return 9; };
  std::function<Version(Version)> path_of = std::identity();
  std::array<std::function<void(Attributes&)>, 2> drains;  // what each one's reflector does to its routes
  Table table;
  std::array<PeerId, 2> borders{};
  std::map<uint32_t, std::vector<Version>> seen;  // by which each route has forwarded

  static constexpr config::RouteDistinguisher kRd{7};

 private:
  void look(uint32_t route) {
    const auto hops = table.lookup(slash24(route).address);
    const Version version = hops.empty() ? kNone : raw(hops.front().label);
    if (version != (seen[route].empty() ? kNone : seen[route].back())) seen[route].push_back(version);
  }

  Time now_{65'500s};  // just before the ends of holds go round
};

class EitherLeads : public TwoBorders, public ::testing::TestWithParam<size_t> {
 protected:
  const size_t fast = GetParam();
  const size_t slow = 1 - GetParam();
};

INSTANTIATE_TEST_SUITE_P(BorderPair, EitherLeads, ::testing::Values(kA, kB));

TEST_P(EitherLeads, AWithdrawnRouteStaysWithdrawn) {
  send(fast, {1, kNone});
  wait(46s);
  send(slow, {1});
  wait(2s);
  send(slow, {kNone});
  wait(200s);
  EXPECT_THAT(seen[0], ElementsAre(1, kNone));
}

TEST_P(EitherLeads, EndingHoldsCostsNoMoreInALargeTable) {
  const auto cost_of_churn = [&](Version first) {
    const Cost before = table.spent();
    for (Version version = first; version < first + 200; ++version) {
      send(fast, {version});
      wait(1s);
      send(slow, {version});
    }
    return table.spent() - before;
  };
  const Cost alone = cost_of_churn(1);
  for (uint32_t route = 1; route <= 20'000; ++route) {
    for (const size_t side : {fast, slow}) send(side, {1}, route);
  }
  wait(200s);
  EXPECT_LT(cost_of_churn(201), 2 * alone);
}

TEST_P(EitherLeads, MoreHoldsThanAreListedAllEnd) {
  constexpr uint32_t kRoutes = 20'000;
  for (uint32_t route = 0; route < kRoutes; ++route) {
    for (const size_t side : {fast, slow}) send(side, {1}, route);
  }
  for (uint32_t route = 0; route < kRoutes; ++route) {
    send(fast, {2, kNone}, route);
    if (route % 5000 != 0) continue;
    wait(1s);
    table = copy_at_once(table).value();
  }
  wait(110s);
  EXPECT_EQ(table.counts(borders[fast], Family::ipv4).received, 0);
  for (uint32_t route = 0; route < kRoutes; ++route)
    ASSERT_EQ(raw(table.lookup(slash24(route).address).front().label), 1) << route;
}

// As when both borders have restarted, and the one that lags sends much of a table first.
class ManyHolds : public EitherLeads {
 protected:
  static constexpr uint32_t kInASecond = 5000;
  static constexpr uint32_t kSeconds = 30;

  ManyHolds() {
    send(fast, {1, kNone}, kInASecond * kSeconds);
    wait(0s);
  }

  // In no order of their addresses.
  static uint32_t route_at(uint32_t second, uint32_t place) { return place * kSeconds + second; }

  void send_for_a_second(uint32_t second) {
    for (uint32_t place = 0; place < kInASecond; ++place) send(slow, {1}, route_at(second, place));
  }

  [[nodiscard]] uint32_t in_use_of(uint32_t second) const {
    uint32_t count = 0;
    for (uint32_t place = 0; place < kInASecond; ++place)
      count += table.lookup(slash24(route_at(second, place)).address).empty() ? 0 : 1;
    return count;
  }
};

INSTANTIATE_TEST_SUITE_P(BorderPair, ManyHolds, ::testing::Values(kA, kB));

TEST_P(ManyHolds, EachEndsAtItsSecondThroughCopies) {
  for (uint32_t second = 0; second < kSeconds + 10; ++second) {
    if (second < kSeconds) send_for_a_second(second);
    if (second % 7 == 0) table = copy_at_once(table).value();
    if (second >= 10) {
      EXPECT_EQ(in_use_of(second - 10), kInASecond) << second;
    }
    if (second >= 9 && second - 9 < kSeconds) {
      EXPECT_EQ(in_use_of(second - 9), 0) << second;
    }
    wait(1s);
  }
}

TEST_P(ManyHolds, EndingThemCostsNoMoreAsTheTableGrows) {
  std::vector<Cost> costs;
  for (uint32_t second = 0; second < kSeconds; ++second) {
    send_for_a_second(second);
    const Cost before = table.spent();
    wait(1s);
    costs.push_back(table.spent() - before);
  }
  ASSERT_EQ(in_use_of(kSeconds - 10), kInASecond);
  EXPECT_LT(costs.back(), costs[kSeconds / 2] * 21 / 20);
}

TEST_P(ManyHolds, ThoseOfEveryLengthOfBothFamiliesEnd) {
  for (const uint32_t second : {0, 1}) send_for_a_second(second);
  wait(1s);
  std::vector<Prefix> prefixes;
  for (const IpAddress& longest :
       {address("255.255.255.255"), address("ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff")}) {
    for (uint8_t length = 0; length <= 8 * longest.bytes().size(); ++length)
      prefixes.push_back(Prefix{longest, length}.network());
  }
  const NextHop hop{NextHop::Kind::backbone, address("100.64.1.9"), {}, config::Label{1}};
  for (const Prefix& each : prefixes) table.announce(borders[slow], {kRd, hop}, attributes_of(1), {&each, 1});
  const auto accepted = [&] {
    return table.counts(borders[slow], Family::ipv4).accepted +
           table.counts(borders[slow], Family::ipv6).accepted;
  };
  wait(9s);
  EXPECT_EQ(accepted(), 2 * kInASecond);
  wait(1s);
  EXPECT_EQ(accepted(), 2 * kInASecond + prefixes.size());
}

TEST_P(ManyHolds, AllEndAtOnceIfTheOtherLosesItsSession) {
  for (uint32_t second = 0; second < 5; ++second, wait(1s)) send_for_a_second(second);
  ASSERT_EQ(in_use_of(4), 0);
  table.flush(borders[fast], Family::ipv4);
  wait(0s);
  for (uint32_t second = 0; second < 5; ++second) EXPECT_EQ(in_use_of(second), kInASecond) << second;
}

TEST_P(EitherLeads, AReplacedRouteStaysReplacedThroughACopyAndNewRules) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, 3, kNone});
  table = copy_at_once(table).value();
  table.set_import_rules(borders[slow], {.policy = Policy::accept_all(), .allowas_in = 1});
  wait(9s);
  send(slow, {2, 3, kNone});
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 3, kNone));
}

TEST_P(EitherLeads, AReplacedRouteStaysReplacedWhileTheLeaderHasIt) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, 3});
  table = copy_at_once(table).value();
  table.set_import_rules(borders[slow], {.policy = Policy::accept_all(), .allowas_in = 1});
  wait(46s);
  send(fast, {kNone});
  send(slow, {2, 3, kNone});
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 3, kNone));
}

TEST_P(EitherLeads, OneThatHasLostItsSessionBringsNothingBack) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, 3, kNone});
  wait(9s);
  table.mark_stale(borders[slow], Family::ipv4);
  wait(37s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 3, kNone));
}

TEST_P(EitherLeads, ARouteThatOneChangesAndLosesPassesToTheOtherWithNoGap) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2});
  wait(2s);
  table.note_lost_peer_of(borders[fast]);
  send(fast, {kNone, kNone});
  table = copy_at_once(table).value();
  table.set_import_rules(borders[fast], filtering(3));
  wait(10s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
  EXPECT_EQ(table.counts(borders[fast], Family::ipv4).received, 0);
}

TEST_P(EitherLeads, TheOtherMayChangeARouteThatIsPassingToIt) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, kNone});
  wait(5s);
  table.note_lost_peer_of(borders[fast]);
  send(slow, {3});
  wait(5s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 3));
}

TEST_P(EitherLeads, ACopyInDoubtTakesOverWithNoGap) {
  send(fast, {1, kNone}, /*route=*/1);
  for (const size_t side : {fast, slow}) send(side, {1});
  send(slow, {kBetter});
  wait(5s);
  send(fast, {kNone});
  wait(5s);
  EXPECT_THAT(seen[0], ElementsAre(1, kBetter));
}

TEST_P(EitherLeads, AFilteredCopyHidesNoOther) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {kLooping, 1, 2, kLooping});
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
}

TEST_P(EitherLeads, ACopyThatIsFilteredLaterHidesNoOther) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2});
  table.set_import_rules(borders[fast], filtering(2));
  wait(1s);
  EXPECT_EQ(seen[0].back(), 1);
}

TEST_P(EitherLeads, ALongLivedStaleCopyHidesNoOther) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, kLongStale});
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
}

TEST_P(EitherLeads, ARouteThatKeepsChangingWaitsNoLongerThanAnother) {
  send(fast, {1, kNone});
  for (const Version version : {2, 3}) {
    send(slow, {version});
    wait(5s);
  }
  EXPECT_THAT(seen[0], ElementsAre(1, kNone, 3));
}

TEST_P(EitherLeads, OneThatStaysAStepBehindNeverCounts) {
  send(fast, {1});
  for (Version version = 2; version <= 30; ++version) {
    send(fast, {version});
    send(slow, {version - 1});
    wait(1s);
    ASSERT_EQ(seen[0].size(), version);
  }
}

TEST_P(EitherLeads, AChangeThatWasUndoneIsNotMadeAgain) {
  for (const size_t side : {fast, slow}) send(side, {1});
  for (const size_t side : {fast, slow}) send(side, {2, 1});
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
}

TEST_P(EitherLeads, ARouteThatBothHaveStaysUntilBothHaveLostIt) {
  for (const size_t side : {fast, slow}) send(side, {1, 2});
  send(fast, {kNone});
  wait(45s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2));
  send(slow, {kNone});
  send(fast, {3});
  EXPECT_THAT(seen[0], ElementsAre(1, 2, kNone, 3));
}

TEST_P(EitherLeads, ARouteThatOnlyTheSlowOneHasWaitsTenSecondsAtMost) {
  send(fast, {1, kNone});
  send(slow, {2});
  wait(10s);
  EXPECT_THAT(seen[0], ElementsAre(1, kNone, 2));
}

TEST_P(EitherLeads, CopiesThatAlwaysDifferNeverWaitForEachOther) {
  Random random{fast};
  for (int flap = 0; flap < 100; ++flap) {
    const size_t first = random.below(2);
    for (const size_t side : {first, 1 - first}) {
      const Version own = side == kA ? 1 : 2;
      send(side, {own, kNone, own});
    }
    ASSERT_NE(seen[0].back(), kNone) << "after flap " << flap;
  }
}

TEST_P(EitherLeads, NothingWaitsForOneThatHasLostItsSession) {
  send(fast, {1, kNone});
  send(slow, {2});
  table.mark_stale(borders[fast], Family::ipv4);
  wait(0s);
  send(slow, {kNone, 3});
  EXPECT_THAT(seen[0], ElementsAre(1, kNone, 2, kNone, 3));
}

// Both have restarted and send their tables anew, each in its own order. `slow` is found to lag, but ends
// first.
class BothRestart : public EitherLeads {
 protected:
  void restart() {
    for (const PeerId border : borders) table.mark_stale(border, Family::ipv4);
    wait(0s);
    send(fast, {1, 2}, /*route=*/1);
  }

  void end_table() {
    wait(1s);
    for (const PeerId border : borders) table.flush_stale(border, Family::ipv4);
    wait(20s);
  }
};

INSTANTIATE_TEST_SUITE_P(BorderPair, BothRestart, ::testing::Values(kA, kB));

TEST_P(BothRestart, ARouteThatIsSentAgainStaysInUse) {
  for (const size_t side : {fast, slow}) send(side, {1});
  restart();
  send(slow, {1});
  end_table();
  EXPECT_THAT(seen[0], ElementsAre(1));
}

TEST_P(BothRestart, SoDoesOneThatHasChangedMeanwhile) {
  for (const size_t side : {fast, slow}) send(side, {1});
  restart();
  send(slow, {2});
  end_table();
  EXPECT_THAT(seen[0], ElementsAre(1, 2));
}

TEST_P(BothRestart, SoDoesOneThatOnlyEitherHad) {
  for (const size_t side : {fast, slow}) {
    send(side, {1});
    restart();
    send(slow, {1});
    end_table();
    EXPECT_THAT(seen[0], ElementsAre(1));
    wait(200s);
    send(slow, {kNone});
    wait(200s);
    seen.clear();
  }
}

TEST_P(BothRestart, ButAnEchoStillWaits) {
  restart();
  send(fast, {1, kNone});
  send(slow, {1});
  wait(9s);
  send(slow, {kNone});
  EXPECT_THAT(seen[0], ElementsAre(1, kNone));
}

TEST_P(EitherLeads, OneThatIsAheadCeasesToLag) {
  send(slow, {1, kNone}, /*route=*/1);
  for (Version version = 1; version <= 5; ++version) {
    for (const size_t side : {fast, slow}) send(side, {version});
    wait(26s);
  }
  send(fast, {1}, /*route=*/2);
  EXPECT_THAT(seen[2], ElementsAre(1));
}

TEST_P(EitherLeads, ACopyWhosePeFallsSilentHidesNoneByAnotherPe) {
  let_only_the_pe_change();
  path_of = std::identity();
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2});
  table.set_import_rules(borders[fast],
                         {.policy = Policy::accept_all(), .silent_next_hops = {address("100.64.1.2").v4()}});
  wait(1s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
}

TEST_P(EitherLeads, NorDoesAStandIn) {
  let_only_the_pe_change();
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, kNone});
  table.set_import_rules(borders[fast],
                         {.policy = Policy::accept_all(), .silent_next_hops = {address("100.64.1.2").v4()}});
  wait(1s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
}

TEST_P(EitherLeads, ARouteThatWasChangedAndWithdrawnOutlastsALongLag) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, 3, kNone});
  wait(50s);
  send(slow, {2});
  wait(50s);
  send(slow, {kNone});
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 3, kNone));
}

TEST_P(EitherLeads, AStandInForAnotherPesCopyLastsOnlyWhileItsOwnPeAnswers) {
  let_only_the_pe_change();
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, kNone});
  wait(50s);
  pes_answer = false;
  wait(7s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2));
  wait(3s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
  wait(15s);
  EXPECT_EQ(table.ping_at(), kNever);
}

TEST_P(EitherLeads, OneWhosePeNeverAnswersLastsTenSeconds) {
  let_only_the_pe_change();
  pes_answer = false;
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, kNone});
  wait(9s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2));
  wait(1s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
}

TEST_P(EitherLeads, AStandInKeepsThePromiseCountedFromItsAnnouncement) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2});
  wait(100s);
  send(fast, {kNone});
  wait(10s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, 1));
}

TEST_P(EitherLeads, AStateThatTheFasterSkippedDoesNotFollowItsWithdrawal) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {3});
  send(slow, {2});
  send(fast, {kNone});
  send(slow, {kNone});
  EXPECT_THAT(seen[0], ElementsAre(1, 3, kNone));
}

TEST_P(EitherLeads, BadNewsWaitsForBothAndKeepsItsPlace) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {kWorse});
  EXPECT_THAT(seen[0], ElementsAre(1));
  table = copy_at_once(table).value();
  table.set_import_rules(borders[slow], filtering(9));
  wait(200s);
  send(fast, {kBetter, 2});
  send(slow, {kWorse, kBetter, 2});
  EXPECT_THAT(seen[0], ElementsAre(1, kBetter, 2));
}

TEST_P(EitherLeads, AWorseRouteHidesABetterCopyForTenSecondsAtMost) {
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, kWorse});
  wait(10s);
  EXPECT_THAT(seen[0], ElementsAre(1, 2, kWorse, 1));
}

TEST_P(EitherLeads, ADrainedReflectorHidesNoCopyOfTheOther) {
  const std::array<std::function<void(Attributes&)>, 3> ways{
      [](Attributes& attributes) { attributes.local_pref = 10; },
      [](Attributes& attributes) { attributes.as_path.prepend(64500); },
      [](Attributes& attributes) { attributes.origin = Origin::incomplete; }};
  for (const auto& way : ways) {
    TwoBorders site;
    for (const size_t side : {fast, slow}) site.send(side, {1});
    site.drains[fast] = way;
    site.send(fast, {1});
    EXPECT_EQ(site.best().peer_id, site.borders[slow]);
    for (const size_t side : {fast, slow}) site.send(side, {2});
    EXPECT_EQ(site.best().peer_id, site.borders[slow]);
    EXPECT_THAT(site.seen[0], ElementsAre(1, 2));
  }
}

TEST_P(EitherLeads, NorDoesOneWhoseNewRoutesComeFirstWithALowerPreference) {
  drains[fast] = [](Attributes& attributes) { attributes.local_pref = 10; };
  for (const Version version : {1U, 2U, kNone, 3U}) {
    for (const size_t side : {fast, slow}) send(side, {version});
    ASSERT_TRUE(version == kNone || best().peer_id == borders[slow]) << version;
  }
}

TEST_P(EitherLeads, OneThatGetsItsRoutesAgainBringsNoWithdrawnOneBack) {
  constexpr uint32_t kRoutes = 3;
  for (uint32_t late = 0; late < kRoutes; ++late) {
    TwoBorders site;
    for (uint32_t route = 0; route < kRoutes; ++route) {
      for (const size_t side : {fast, slow}) site.send(side, {1}, route);
      site.send(slow, {kNone}, route);
    }
    site.wait(5s);
    for (uint32_t route = 0; route < kRoutes; ++route) {
      if (route == late) site.send(fast, {kNone}, late);
      site.send(slow, {1}, route);
    }
    site.wait(3s);
    site.send(slow, {kNone}, late);
    EXPECT_THAT(site.seen[late], ElementsAre(1, kNone)) << late;
  }
}

TEST_P(EitherLeads, NorTheOnlyRouteOfAnRdIfItHasSaidThatItLostAPeer) {
  for (const size_t first : {fast, slow}) {
    TwoBorders site;
    for (const size_t side : {fast, slow}) site.send(side, {1});
    site.table.note_lost_peer_of(site.borders[slow]);
    for (const size_t side : {first, 1 - first}) site.send(side, {kNone});
    site.send(slow, {1, kNone});
    EXPECT_THAT(site.seen[0], ElementsAre(1, kNone));
  }
}

TEST_P(EitherLeads, RoutesThatBothHaveLostComeBackAtOnceWithEither) {
  for (const size_t returns : {fast, slow}) {
    TwoBorders site;
    for (const Version version : {1U, kNone}) {
      for (const size_t side : {fast, slow}) {
        if (version == kNone) site.table.note_lost_peer_of(site.borders[side]);
        for (const uint32_t route : {0, 1}) site.send(side, {version}, route);
      }
    }
    site.send(returns, {1});
    EXPECT_THAT(site.seen[0], ElementsAre(1, kNone, 1));
  }
}

TEST_P(EitherLeads, AWithdrawalThatIsOwedForOneRouteExcusesNoneOfAnother) {
  for (const size_t side : {fast, slow}) send(side, {1}, /*route=*/1);
  send(slow, {kNone}, /*route=*/1);
  for (const size_t side : {fast, slow}) send(side, {1, kNone});
  EXPECT_THAT(seen[0], ElementsAre(1, kNone));
}

TEST_P(EitherLeads, ALostBordersRoutesStayIfTheOtherHadOnlyLostTheirPeer) {
  for (const size_t side : {fast, slow}) send(side, {1});
  table.note_lost_peer_of(borders[fast]);
  send(fast, {kNone});
  wait(45s);
  table.mark_stale(borders[slow], Family::ipv4);
  for (const Duration pause : {0s, 1s}) {  // the second answer follows the walks
    wait(pause);
    EXPECT_FALSE(table.outvote_stale(borders[slow]));
  }
  EXPECT_THAT(seen[0], ElementsAre(1));
}

TEST_P(EitherLeads, ALostBordersNewsIsSparedForAWhileButNothingThatTheOtherHasWithdrawn) {
  for (const uint32_t route : {1, 2}) {
    for (const size_t side : {fast, slow}) send(side, {1}, route);
  }
  send(fast, {1});
  table.note_lost_peer_of(borders[slow]);  // or the lost one is behind, and none of its routes is spared
  send(slow, {kNone}, /*route=*/1);
  table.mark_stale(borders[fast], Family::ipv4);
  const auto is_in_use = [&](uint32_t route) { return !table.lookup(slash24(route).address).empty(); };
  for (const Duration pause : {0s, 9s}) {
    wait(pause);
    EXPECT_FALSE(table.outvote_stale(borders[fast]));
  }
  EXPECT_TRUE(is_in_use(0));
  EXPECT_FALSE(is_in_use(1));
  wait(1s);
  table.outvote_stale(borders[fast]);
  wait(0s);
  EXPECT_TRUE(table.outvote_stale(borders[fast]));
}

TEST_P(EitherLeads, ALostBordersNewsIsSparedNoLongerIfTheOtherThenWithdrawsAllOfThatRd) {
  for (const size_t side : {fast, slow}) send(side, {1}, /*route=*/1);
  wait(200s);
  send(fast, {1});
  table.mark_stale(borders[fast], Family::ipv4);
  for (const Duration pause : {0s, 2s}) {
    wait(pause);
    ASSERT_FALSE(table.outvote_stale(borders[fast]));
  }
  send(slow, {kNone}, /*route=*/1);
  wait(8s);
  table.outvote_stale(borders[fast]);
  wait(0s);
  EXPECT_TRUE(table.outvote_stale(borders[fast]));
}

TEST_P(EitherLeads, ALostTableLeavesNoWalkToMake) {
  for (uint32_t route = 0; route < 20'000; ++route) {
    for (const size_t side : {fast, slow}) send(side, {1}, route);
  }
  for (uint32_t route = 0; route < 20'000; ++route) send(fast, {kNone}, route);
  const Cost before = table.spent();
  wait(200s);
  EXPECT_EQ(table.spent(), before);
}

// As a release that knows no holds reads it.
struct EarlierLedger : Ledger {
  template <class Archive>
  void fields(Archive& archive) {
    archive(peers, policies, local_prefixes, unwritten_routes, max_paths, upkeep, laps_owed, untidy,
            has_old_policies, known_pes, next_hops, rechecks, revalidation);
  }
};

TEST(BorderPair, OnlyAReleaseThatKnowsNoHoldsRevisitsTheBordersOfACopy) {
  TableState table;
  table.peers.resize(3);
  table.border_pair.review(table, Time{1s}, {PeerId{0}, PeerId{2}});  // which begins a walk for holds
  Buffer saved;
  TaggedSaver saver(saved, TaggedSaver::Fields::critical);
  table.save(saver);
  const auto revisits = [](const Ledger& ledger) {
    return std::array{ledger.upkeep && ledger.upkeep->thorough, ledger.peers.at(0).revisit,
                      ledger.peers.at(1).revisit, ledger.peers.at(2).revisit};
  };

  PeerSettings settings;
  EarlierLedger earlier;
  TaggedLoader{saved}(settings, earlier);
  EXPECT_THAT(revisits(earlier), ElementsAre(true, true, false, true));

  Ledger present;
  TaggedLoader loader(saved);
  present.load(loader, {});
  EXPECT_THAT(revisits(present), ::testing::Each(false));
  EXPECT_THAT(revisits(table), ::testing::Each(false));
}

bool is_in_order(std::vector<Version> seen) {
  std::erase(seen, kNone);
  return std::ranges::adjacent_find(seen, std::greater_equal()) == seen.end();
}

enum class NextHops : uint8_t { one_pe, changing_pes, reflectors };

class AnyNextHops : public ::testing::TestWithParam<NextHops> {
 protected:
  static TwoBorders make_site() {
    TwoBorders site;
    if (GetParam() == NextHops::changing_pes) site.let_only_the_pe_change();
    if (GetParam() == NextHops::reflectors) site.let_reflectors_be_next_hops();
    return site;
  }
};

INSTANTIATE_TEST_SUITE_P(BorderPair, AnyNextHops,
                         ::testing::Values(NextHops::one_pe, NextHops::changing_pes, NextHops::reflectors));

TEST_P(AnyNextHops, NoRouteGoesBackHoweverTheBordersTakeTurns) {
  constexpr uint32_t kRoutes = 3;
  for (uint64_t seed = 1; seed <= 3000; ++seed) {
    Random random{mix(seed)};
    std::vector<std::pair<uint32_t, Version>> changes;
    std::array<Version, kRoutes> last{};
    for (Version version = 1; version <= 20; ++version) {
      const auto route = static_cast<uint32_t>(random.below(kRoutes));
      last[route] = last[route] != kNone && random.chance(0.4) ? kNone : version;
      changes.emplace_back(route, last[route]);
    }
    TwoBorders site = make_site();
    std::string story;
    std::array<size_t, 2> sent{};
    for (size_t side = kA; sent[kA] + sent[kB] < 2 * changes.size(); side ^= random.chance(0.4) ? 1 : 0) {
      if (sent[side] == changes.size()) continue;
      const auto [route, version] = changes[sent[side]++];
      site.send(side, {version}, route);
      story += fmt::format(" {}:{}={}", side == kA ? 'A' : 'B', route, version);
    }
    for (const auto& [route, seen] : site.seen) {
      ASSERT_TRUE(is_in_order(seen)) << fmt::format("route {} was {} after{}", route, fmt::join(seen, " "),
                                                    story);
      ASSERT_EQ(seen.empty() ? kNone : seen.back(), last[route]) << story;
    }
  }
}

// Each may skip a state that has been replaced, as a border does whose client is slow.
TEST(BorderPair, NoRouteGoesBackThoughStatesAreSkippedOrWorse) {
  constexpr uint32_t kRoutes = 2;
  for (uint64_t seed = 1; seed <= 20'000; ++seed) {
    Random random{mix(seed)};
    std::vector<std::pair<uint32_t, Version>> changes;
    std::array<Version, kRoutes> last{};
    for (Version version = 1; version <= 8; ++version) {
      const auto route = static_cast<uint32_t>(random.below(kRoutes));
      const Version merit = std::array{0U, kBetter, kWorse}[random.below(3)];
      last[route] = last[route] != kNone && random.chance(0.3) ? kNone : merit + version;
      changes.emplace_back(route, last[route]);
    }
    TwoBorders site;
    std::string story;
    std::array<size_t, 2> sent{};
    for (size_t side = kA; sent[kA] + sent[kB] < 2 * changes.size(); side ^= random.chance(0.4) ? 1 : 0) {
      if (sent[side] == changes.size()) continue;
      const auto [route, version] = changes[sent[side]++];
      const bool is_replaced = std::ranges::count(std::span(changes).subspan(sent[side]), route,
                                                  &std::pair<uint32_t, Version>::first) != 0;
      if (is_replaced && random.chance(0.3)) continue;
      site.send(side, {version}, route);
      story += fmt::format(" {}:{}={}", side == kA ? 'A' : 'B', route, version);
    }
    for (auto [route, seen] : site.seen) {
      ASSERT_EQ(seen.empty() ? kNone : seen.back(), last[route]) << story;
      for (Version& version : seen) version %= 1000;
      ASSERT_TRUE(is_in_order(seen)) << fmt::format("route {} was {} after{}", route, fmt::join(seen, " "),
                                                    story);
    }
  }
}

TEST_P(EitherLeads, NoRouteGoesBackThoughEachIsAheadWithAnother) {
  send(fast, {1});
  send(slow, {1, kNone}, /*route=*/1);
  send(fast, {kNone, 2});
  send(slow, {1, kNone, 2});
  EXPECT_THAT(seen[0], ElementsAre(1, kNone, 2));
}

TEST_P(EitherLeads, AWithdrawnCopyIsOutOfUseWithinTenSeconds) {
  const KnownBug bug("XD6d", "still forwards");
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2, kNone});
  wait(10s);
  EXPECT_NE(seen[0].back(), 2) << "the withdrawn copy still forwards";
}

TEST_P(EitherLeads, NorThoughTheFasterLosesItsSessionWhileTheOtherLags) {
  const KnownBug bug("XD6b", "seen");
  for (const size_t side : {fast, slow}) send(side, {1});
  send(fast, {2});
  table.flush(borders[fast], Family::ipv4);
  wait(1s);
  send(slow, {2});
  EXPECT_THAT(seen[0], ElementsAre(1, 2));
}

TEST_P(AnyNextHops, NoRouteIsLostHoweverTheBordersDiffer) {
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    Random random{mix(seed)};
    TwoBorders site = make_site();
    const auto is_in_use = [&] { return !site.table.lookup(slash24(0).address).empty(); };
    std::array<bool, 2> has{};
    Duration hidden_for{};
    std::string story;
    for (int step = 0; step < 40; ++step) {
      const bool was_in_use = is_in_use();
      if (random.chance(0.3)) {
        const std::chrono::seconds pause(random.below(12));
        site.wait(pause);
        hidden_for += pause;
        story += fmt::format(" {}s", pause.count());
      } else {
        const size_t side = random.below(2);
        const Version version = std::array<Version, 6>{kNone, kNone, kLooping, 1, 2, 3}[random.below(6)];
        site.send(side, {version});
        has[side] = version != kNone && version != kLooping;
        story += fmt::format(" {}={}", side == kA ? 'A' : 'B', version);
      }
      const bool exists = has[kA] || has[kB];
      if (is_in_use() == exists) hidden_for = {};
      ASSERT_TRUE(is_in_use() == exists || (exists && !was_in_use && hidden_for < 10s)) << story;
    }
  }
}

}  // namespace
}  // namespace perch::routing::testing
