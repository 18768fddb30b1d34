// Promise 4 through borders: what is lost is kept for a replacement's sake, and is gone by 120 s.

#include "../known_bug.h"
#include "border/timing.h"
#include "sites.h"
#include "wire/pe_probe.h"

namespace perch::test {
namespace {

constexpr Duration kPatienceOfA = border::patience_of(config::BorderId::a);
constexpr Duration kPatienceOfB = border::patience_of(config::BorderId::b);
constexpr Duration kKeepalive = 2500ms;

using Losses = Sites;

TEST_F(Losses, ASandboxThatRestartsWithNoCopyTellsTheBackboneNothing) {
  const uint64_t updates = updates_outside();
  for (Router* office : {west, stranger}) office->crash();
  run_for(20s);
  for (Router* office : {west, stranger}) office->start_replacement(now, 20s);
  run_for(100s);
  EXPECT_TRUE(is_whole());
  EXPECT_FALSE(west->owner().summary().recovering);
  EXPECT_EQ(updates_outside(), updates);
}

TEST_F(Losses, ASandboxThatNeverReturnsIsWithdrawnAndForgotten) {
  west->crash();
  EXPECT_EQ(watch(east, kPatienceOfA - kKeepalive), 2 * kRoutes);
  run_for(kKeepalive + 100ms);
  EXPECT_EQ(routes_at(east), kRoutes);
  EXPECT_EQ(seen_outside()["resets"], 0);
  run_for(121s - kPatienceOfA);
  EXPECT_EQ(borders[0]->show(now, "peers")["peers"].size(), 3);
}

TEST_F(Losses, ItsRoutesGoBy120SecondsThoughEachBorderDiesJustBeforeWithdrawingThem) {
  west->crash();
  run_for(kPatienceOfB - kKeepalive);
  borders[1]->crash();
  run_for(kPatienceOfA - kPatienceOfB);
  borders[0]->crash();
  EXPECT_EQ(watch(east, 100s - kPatienceOfA), 2 * kRoutes);
  run_for(15s);
  EXPECT_EQ(seen_outside(0)["received"], 0);
  EXPECT_EQ(seen_outside(1)["received"], 0);
}

TEST_F(Losses, ItsRoutesGoBy120SecondsThoughTheBordersReplacementWaitsForItAndThenDies) {
  for (const bool has_copy : {false, true}) {
    const Time fault = now;
    give_shadow(borders[0]);
    west->crash();
    run_for(60s);
    borders[0]->crash();
    has_copy ? borders[0]->restart_shadow(now, 0s) : replace_border(borders[0], 0s, 60s);
    run_for(45s);
    for (Router* lost : {borders[0], borders[1]}) lost->crash();  // or B would stand in for A
    run_for(fault + 115s - now);
    EXPECT_EQ(seen_outside()["received"], kRoutes);

    west->start_replacement(now, 115s);
    for (Router* lost : {borders[0], borders[1]}) replace_border(lost, 10s);
    run_for(10s);
    ASSERT_TRUE(is_whole());
  }
}

// The east's borders cannot know that the withdrawal is lost, and are heard by their clients all the while.
TEST_F(Losses, ItsRoutesGoBy120SecondsThoughAReflectorThatOffersLongIsLostWithThem) {
  Router& reflector = add_reflector(1);
  for (Router* border : {borders[2], borders[3]})
    border->configure_site(now, [&](config::Site& site) { site.borders->peers = {peering_with(reflector)}; });
  run_for(15s);
  ASSERT_EQ(routes_at(east), kRoutes);
  cuts = [&](const Sent& frame) {  // as a PE it is dead
    const auto packet = wire::parse_ip(frame.ethernet());
    return packet && (packet->protocol == wire::Protocol::icmp || wire::probe_in_tunnel(*packet));
  };
  run_for(70s);
  reflector.crash();
  EXPECT_EQ(watch(east, 35s), kRoutes);
  run_for(14s);
  EXPECT_EQ(routes_at(east), 0);
}

TEST_F(Losses, ALostReflectorsRoutesDoNotOutvoteTheOthersWithdrawals) {
  Router& first = add_reflector(1);
  Router& second = add_reflector(1);
  for (Router* border : {borders[2], borders[3]}) {
    border->configure_site(now, [&](config::Site& site) {
      site.borders->peers = {peering_with(first), peering_with(second)};
    });
  }
  run_for(10s);
  ASSERT_EQ(borders[2]->owner().summary().routes, 3 * kRoutes);
  first.crash();
  second.configure(now, [](config::Customer& customer) { customer.static_routes.pop_back(); });
  EXPECT_EQ(watch(east, 10s), kRoutes - 1);
}

TEST_F(Losses, NorThoseOfItsLastRoutesOfAnRd) {
  const KnownBug bug("RA1", "the withdrawn routes stay");
  Router& first = add_reflector(1);
  Router& second = add_reflector(1);
  for (Router* border : {borders[2], borders[3]}) {
    border->configure_site(now, [&](config::Site& site) {
      site.borders->peers = {peering_with(first), peering_with(second)};
    });
  }
  run_for(10s);
  first.crash();
  second.configure(now, [](config::Customer& customer) { customer.static_routes = {}; });
  EXPECT_EQ(watch(east, 10s), 0) << "the withdrawn routes stay";
}

TEST_F(Losses, ALostReflectorsRoutesStayIfTheOtherCeasedToCarryTheirRdLongAgo) {
  Router& first = add_reflector(1);
  Router& second = add_reflector(1);
  for (Router* border : {borders[2], borders[3]}) {
    border->configure_site(now, [&](config::Site& site) {
      site.borders->peers = {peering_with(first), peering_with(second)};
    });
  }
  run_for(10s);
  second.configure(now, [](config::Customer& customer) { customer.static_routes = {}; });
  run_for(30s);
  first.crash();
  EXPECT_EQ(watch(east, 10s), kRoutes);
}

class OneReflectorEach : public Sites {
 protected:
  void SetUp() override {
    Sites::SetUp();
    reflectors = {&add_reflector(1), &add_reflector(1)};
    for (Router* border : {borders[2], borders[3]}) {
      border->configure_site(now, [&](config::Site& site) {
        site.borders->peers = {peering_with(*reflectors[0]), peering_with(*reflectors[1])};
        for (const config::BorderId id : config::kBorderIds) site.borders->peers[raw(id)].border = id;
      });
    }
    cuts = [this](const Sent& frame) {  // as sandboxes, they would be clients of the other border
      const auto packet = wire::parse_ip(frame.ethernet());
      return packet && std::ranges::any_of(std::array{0U, 1U}, [&](uint32_t each) {
               return packet->source.v4() == peering_with(*reflectors[each]).address &&
                      packet->destination.v4() == address(1, 2 - each);
             });
    };
    run_for(10s);
    ASSERT_EQ(east->owner().summary().routes, 2 * kRoutes);
  }

  std::array<Router*, 2> reflectors{};
};

TEST_F(OneReflectorEach, ALostOnesRoutesDoNotOutvoteTheOthersWithdrawals) {
  reflectors[0]->crash();
  reflectors[1]->configure(now, [](config::Customer& customer) { customer.static_routes = {}; });
  give_shadow(borders[3]);
  borders[3]->hand_over(now);
  EXPECT_EQ(watch(east, 9s + kKeepalive), 0);
}

TEST_F(OneReflectorEach, NorDoTheyBesideAPeerThatIsShutDown) {
  for (Router* border : {borders[2], borders[3]}) {
    border->configure_site(now, [&](config::Site& site) {
      config::BorderPeer retired = site.borders->peers.back();
      retired.address.value += 50;
      retired.shutdown = true;
      site.borders->peers.push_back(retired);
    });
  }
  reflectors[0]->crash();
  reflectors[1]->configure(now, [](config::Customer& customer) { customer.static_routes = {}; });
  EXPECT_EQ(watch(east, 9s + kKeepalive), 0);
}

// The parameter is the border whose reflector is lost first, and when in the round of their keepalives.
class SilentReflector : public OneReflectorEach, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void SetUp() override {
    OneReflectorEach::SetUp();
    run_for(20s + std::get<1>(GetParam()) * 500ms);
  }
  uint64_t routes_at_border(int which) { return borders[2 + which]->owner().summary().routes; }

  int first = std::get<0>(GetParam());
};

TEST_P(SilentReflector, ItsRoutesGoWithItsHoldTimeAndWaitForNoKeepaliveOfTheOther) {
  const uint64_t before = routes_at_border(first);
  reflectors[first]->crash();
  run_for(9s + 200ms);
  EXPECT_EQ(routes_at_border(first), before - kRoutes);
}

TEST_P(SilentReflector, TheyStayIfTheOtherIsLostWithinAKeepalivesInterval) {
  const uint64_t before = routes_at_border(first);
  reflectors[first]->crash();
  run_for(2900ms);
  reflectors[1 - first]->crash();
  run_for(20s);
  EXPECT_EQ(routes_at_border(0), before);
  EXPECT_EQ(routes_at_border(1), before);
}

INSTANTIATE_TEST_SUITE_P(AnyPhase, SilentReflector,
                         testing::Combine(testing::Values(0, 1), testing::Range(0, 6)));

TEST_F(Losses, AnotherSitesBorderThatIsLostForGoodOutvotesNoWithdrawal) {
  borders[1]->crash();
  set_routes(west, 0);
  EXPECT_EQ(watch(east, 9s + kKeepalive), kRoutes);
}

// The reflector's routes lead to itself, and its replacement answers probes but reaches no border.
TEST_F(Losses, ARestartedPesOldRoutesGoBy120SecondsThoughItsReflectorIsLostBeforeItsEndOfRib) {
  Router& reflector = add_reflector(1);
  for (Router* border : {borders[2], borders[3]})
    border->configure_site(
        now, [&](config::Site& site) { site.borders->peers.push_back(peering_with(reflector)); });
  run_for(15s);
  for (Router* restarted : {&reflector, west}) {
    restarted->crash();
    restarted->start_replacement(now, 0s);
  }
  run_for(10s);
  reflector.configure(now, [](config::Customer& customer) { customer.identity.label = config::Label{98}; });
  run_for(50s);  // in a new session, which offers 110 s
  cuts = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    return packet && packet->protocol == wire::Protocol::tcp &&
           packet->source.v4() == reflector.config().customer.identity.address;
  };
  EXPECT_EQ(watch(east, 45s), 3 * kRoutes);
  EXPECT_EQ(watch(east, 15s), 2 * kRoutes) << "the west's routes came another way, and stay";
}

TEST_F(Losses, ABlackoutOf60SecondsLosesNoRouteThoughBorderBWasReplacedBefore) {
  const nlohmann::json updates = peer_of(east, address(1, 2))["counters"]["updates_received"];
  borders[1]->crash();
  replace_border(borders[1], 0s);
  run_for(20s);
  EXPECT_EQ(peer_of(east, address(1, 2))["counters"]["updates_received"], updates.get<int>() + 4)
      << "kRelaysStaleRoutes came and went twice, and no route did";
  for (Router* lost : {borders[0], borders[1], west, west_annex, stranger}) lost->crash();
  EXPECT_EQ(watch(east, 60s), 2 * kRoutes);
}

TEST_F(Losses, AVpnThatStaysAwayDelaysNoOthersEndOfRib) {
  for (Router* lost : {borders[0], borders[1], stranger}) lost->crash();
  set_routes(west, kRoutes - 1);
  set_routes(east, kRoutes - 2);
  run_for(2s);
  for (Router* lost : {borders[0], borders[1]}) replace_border(lost, 2s);
  EXPECT_EQ(watch(east, 8s), 2 * kRoutes - 1);
  EXPECT_EQ(routes_at(west_annex), 2 * kRoutes - 3);
}

TEST_F(Losses, ASiteThatIsCutOffKeepsFarRoutesForTheOfferAndResetsNoSandboxThoughItsBordersMove) {
  cuts = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    const Prefix pool = east->config().site.core.sandbox_addresses;
    return packet && pool.contains(packet->source) != pool.contains(packet->destination);
  };
  const Time fault = now;
  EXPECT_EQ(watch(west, 20s), 2 * kRoutes);
  for (Router* border : {borders[0], borders[1]}) give_shadow(border);
  borders[0]->hand_over(now);
  borders[1]->crash();
  borders[1]->resume_shadow(now);
  EXPECT_EQ(watch(west, fault + border::offer_of(config::BorderId::b) - kKeepalive - now), 2 * kRoutes);
  EXPECT_EQ(watch(west, kKeepalive + 100ms), kRoutes);
  cuts = nullptr;
  EXPECT_TRUE(run_until([&] { return is_whole(); }, 20s));
  for (Router* office : {west, west_annex, east}) EXPECT_EQ(office->owner().resets(), 0);
  for (const uint32_t border : {0, 1}) EXPECT_EQ(seen_outside(border)["resets"], 1);
}

TEST_F(Losses, ABorderThatLosesBothHostsWithdrawsNothing) {
  borders[0]->crash();
  run_for(2s);
  replace_border(borders[0], 2s);
  for (const Time end = now + 6s; now < end; run_round())
    ASSERT_TRUE(is_whole() || routes_at(east) == 2ULL * kRoutes);
  EXPECT_TRUE(is_whole());
  EXPECT_EQ(seen_outside()["resets"], 1);
  EXPECT_EQ(seen_outside()["stale"], 0);
  EXPECT_FALSE(borders[0]->owner().summary().recovering);
}

TEST_F(Losses, AReplacedBorderWaitsForASandboxThatStartsLongAfterIt) {
  const auto updates_at_east = [&] { return peer_of(east, address(1, 1))["counters"]["updates_received"]; };
  const nlohmann::json updates = updates_at_east();
  for (Router* lost : {borders[0], borders[1], west}) lost->crash();
  run_for(2s);
  for (Router* lost : {borders[0], borders[1]}) replace_border(lost, 2s, 2s);
  EXPECT_EQ(watch(west_annex, 60s), 2 * kRoutes);
  west->start_replacement(now, 62s);
  EXPECT_EQ(watch(west_annex, 2s), 2 * kRoutes);
  EXPECT_EQ(updates_at_east(), updates.get<int>() + 2)
      << "kRelaysStaleRoutes came and went, and no route did";
  for (Router* lost : {borders[0], borders[1], west}) EXPECT_FALSE(lost->owner().summary().recovering);
}

TEST_F(Losses, EndOfRibRemovesWhatWasWithdrawnWhileBothBordersWereLost) {
  for (Router* lost : {borders[0], borders[1], west}) lost->crash();
  set_routes(west_annex, kRoutes - 1);
  set_routes(east, kRoutes - 2);
  run_for(2s);
  for (Router* lost : {borders[0], borders[1]}) replace_border(lost, 2s, 2s);
  west->start_replacement(now, 2s);
  EXPECT_EQ(watch(east, 6s), 2 * kRoutes - 1);
  EXPECT_EQ(routes_at(east), 2 * kRoutes - 1);
  EXPECT_EQ(routes_at(west_annex), 2 * kRoutes - 2);
}

TEST_F(Losses, WithoutBordersSandboxesKeepTheirRoutesFor115Seconds) {
  for (Router* lost : {borders[0], borders[1]}) lost->crash();
  EXPECT_EQ(watch(west, 115s - kKeepalive), 2 * kRoutes);
  run_for(kKeepalive + 100ms);
  EXPECT_EQ(routes_at(west), 0);
}

TEST_F(Losses, ABlackoutOf60SecondsLosesNoRouteAtFarPes) {
  for (Router* lost : {borders[0], borders[1], west, west_annex, stranger}) lost->crash();
  EXPECT_EQ(watch(east, 60s), 2 * kRoutes);
  for (Router* lost : {borders[0], borders[1]}) replace_border(lost, 60s, 60s);
  for (Router* lost : {west, west_annex, stranger}) lost->start_replacement(now, 60s);
  EXPECT_EQ(watch(east, 60s), 2 * kRoutes);
  EXPECT_TRUE(is_whole());
}

TEST_F(Losses, TheBordersOfTwoSitesRestartTogether) {
  for (Router* lost : borders) lost->crash();
  run_for(1s);
  for (Router* lost : {borders[0], borders[1]}) replace_border(lost, 1s);
  for (Router* lost : {borders[2], borders[3]})
    lost->start_replacement(now, 1s, {{.clients = {as_client(east)}}});
  EXPECT_EQ(watch(east, 6s), 2 * kRoutes);
  for (Router* lost : borders) EXPECT_FALSE(lost->owner().summary().recovering);
}

TEST_F(Losses, ASandboxThatIsCutOffFromBothBordersForAMinuteLosesNothing) {
  const uint64_t updates = seen_outside()["counters"]["updates_received"];
  cuts = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    const IpAddress own = IpAddress::from(*west->config().customer.identity.address);
    return packet && packet->protocol == wire::Protocol::tcp &&
           (packet->source == own || packet->destination == own);
  };
  EXPECT_EQ(watch(west, 55s), 2 * kRoutes);
  cuts = nullptr;
  EXPECT_EQ(watch(west, 60s), 2 * kRoutes);
  EXPECT_TRUE(is_whole());
  EXPECT_EQ(seen_outside()["counters"]["updates_received"], updates);
}

TEST_F(Losses, ABorderThatRestartsFromAnOldCopyBringsBackNoWithdrawnRoute) {
  give_shadow(borders[0]);
  borders[0]->divert_journal = [](const Buffer& /*batch*/) {};
  set_routes(west, 100);
  run_for(300ms);
  borders[0]->crash();
  west->crash();  // so it cannot say which of its routes in the copy are gone
  borders[0]->restart_shadow(now, 0s);
  uint64_t most = 0;
  for (const Time end = now + 80s; now < end; run_for(20ms))
    most = std::max<uint64_t>(most, seen_outside()["received"]);
  EXPECT_EQ(most, kRoutes + 100);
  EXPECT_EQ(seen_outside()["state"], "Established");
  EXPECT_EQ(seen_outside()["stale"], 0);
}

TEST_F(Losses, ARestartedBorderPacesWhatItSendsToReflectors) {
  set_routes(west, 5000);
  edit_west_borders([](config::Site& site) {
    site.recovery_updates_per_s = 2000;
    site.borders->peers[0].role = config::PeerRole::reflector;
    site.borders->peers[0].vpns = config::Vpns::all;
  });
  run_for(2s);
  borders[0]->crash();
  replace_border(borders[0], 0s);
  ASSERT_TRUE(run_until([&] { return borders[0]->owner().summary().routes > 5000; }));
  run_for(2s);
  EXPECT_NEAR(seen_outside()["stale"], 2500, 1100);
  for (const Time end = now + 7s; now < end; run_for(20ms))
    ASSERT_EQ(seen_outside()["received"], 5000 + kRoutes);
  EXPECT_EQ(seen_outside()["stale"], 0);
}

}  // namespace
}  // namespace perch::test
