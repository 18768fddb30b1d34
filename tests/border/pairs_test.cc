// The west gets a second pair of borders, and its offices go there and back.

#include "../known_bug.h"
#include "sites.h"

namespace perch::test {
namespace {

class Pairs : public Sites {
 protected:
  void SetUp() override {
    Sites::SetUp();
    config::Site site = site_config(0);
    config::Borders& wanted = *site.borders;
    wanted.pairs = 2;
    wanted.addresses.insert(wanted.addresses.end(), {address(0, 3), address(0, 4)});
    for (Router* office : {west, west_annex, stranger})
      office->configure_site(now, [&](config::Site& own) { own = site; });
    const auto site_for = [&](config::PairNumber pair) {
      config::Site own = site;
      own.borders->peers = wanted.peers_of(pair);
      return own;
    };
    edit_west_borders([&](config::Site& own) { own = site_for(1); });
    for (const config::BorderId id : config::kBorderIds) {
      const auto number = static_cast<uint8_t>(kFirstId + routers.size());
      config::Customer border = config::border_sandbox(wanted, id, 2);
      border.identity = {border.identity.address, mac(number), config::RouteDistinguisher{number},
                         config::Label{100U + number}};
      borders.push_back(&add({CustomerId{number}, Revision{1}, site_for(2), std::move(border)}));
    }
    for (Router* border : {borders[2], borders[3]}) {
      border->configure_site(now, [](config::Site& own) {
        for (config::BorderPeer peer : std::vector(own.borders->peers)) {
          peer.address.value += 2;
          own.borders->peers.push_back(peer);
        }
      });
    }
    const auto is_joined = [](Router* border) { return border->owner().summary().established == 2; };
    ASSERT_TRUE(run_until([&] { return std::ranges::all_of(borders, is_joined); }, 10s));
    run_for(1s);
  }

  void move(Router* office, config::PairNumber pair) {
    office->configure(now, [&](config::Customer& customer) { customer.border_pair = pair; });
  }

  static bool is_moving(Router* office) { return office->owner().summary().sessions != 2; }

  // Runs until `done`, or to the limit. No office may be without a route meanwhile, and no border may take
  // one from an office that stays.
  bool runs_whole_until(const std::function<bool()>& done, Duration limit) {
    std::map<Router*, uint64_t> paths;
    for (const Time end = now + limit; now < end; run_round()) {
      for (Router* office : {west, west_annex, east}) {
        const uint64_t held = office->owner().summary().routes;
        if (std::exchange(paths[office], held) == held) continue;
        if (routes_at(office) == 2 * kRoutes && (is_moving(office) || loses_sessions || held >= 4 * kRoutes))
          continue;
        ADD_FAILURE() << office->config().customer.name << " has only " << held << " paths";
        return false;
      }
      if (done()) return true;
    }
    return false;
  }

  void expect_to_stay(Router* office, Duration duration) {
    EXPECT_FALSE(runs_whole_until([&] { return !is_moving(office); }, duration));
  }

  void expect_to_arrive(Router* office, uint32_t first_border) {
    EXPECT_TRUE(runs_whole_until([&] { return !is_moving(office); }, 30s));
    runs_whole_until([] { return false; }, 2s);
    EXPECT_TRUE(is_whole());
    EXPECT_EQ(office->owner().resets(), 0);
    for (const uint32_t host : {first_border, first_border + 1})
      EXPECT_EQ(peer_of(office, address(0, host))["accepted"], 2 * kRoutes);
  }

  void cut(std::vector<std::pair<Ipv4Address, Ipv4Address>> ends) {
    cuts = [ends = std::move(ends)](const Sent& frame) {
      const auto packet = wire::parse_ip(frame.ethernet());
      if (!packet) return false;
      const Ipv4Address from = packet->source.v4();
      const Ipv4Address to = packet->destination.v4();
      return std::ranges::count(ends, std::pair(from, to)) + std::ranges::count(ends, std::pair(to, from)) !=
             0;
    };
  }
  void cut_second_pair_from_east() { cut({{address(0, 3), address(1, 1)}, {address(0, 4), address(1, 2)}}); }

  bool loses_sessions = false;  // so one border may drop stale routes that the other has again
};

TEST_F(Pairs, ANewPairIsSentNothingThatItsClientsDoNotImport) {
  EXPECT_EQ(borders[4]->owner().summary().routes, 0);
  EXPECT_EQ(west->owner().summary().sessions, 2);
}

TEST_F(Pairs, AnOfficeGoesThereAndBackAndNobodyLacksARoute) {
  move(west, 2);
  expect_to_arrive(west, 3);
  EXPECT_EQ(seen_outside()["received"], kRoutes) << "the annex's alone";
  set_routes(west, kRoutes + 1);
  EXPECT_TRUE(run_until([&] { return routes_at(west_annex) + routes_at(east) == 4 * kRoutes + 2; }, 1s));
  set_routes(west, kRoutes);
  EXPECT_TRUE(run_until([&] { return is_whole(); }, 1s));
  EXPECT_EQ(routes_at(stranger), 0);
  move(west, 1);
  expect_to_arrive(west, 1);
  EXPECT_EQ(borders[4]->owner().summary().routes, 0);
}

TEST_F(Pairs, AWholeTenantGoesAtOnceOverALossyCore) {
  loss = 0.05;
  jitter_rounds = 20;
  move(west, 2);
  move(west_annex, 2);
  expect_to_arrive(west, 3);
  expect_to_arrive(west_annex, 3);
  EXPECT_EQ(seen_outside()["received"], 0);
}

TEST_F(Pairs, AnOfficeStaysWhileItsNewPairLacksARoute) {
  for (Router* border : {borders[4], borders[5]}) {
    border->configure_site(now, [](config::Site& site) { site.borders->peers[1].shutdown = true; });
  }
  move(west, 2);
  expect_to_stay(west, 60s);
  for (Router* border : {borders[4], borders[5]})
    border->configure_site(now, [](config::Site& site) { site.borders->peers[1].shutdown = false; });
  expect_to_arrive(west, 3);
}

TEST_F(Pairs, AnOfficeStaysUntilThePeersOfItsNewPairHaveItsRoutes) {
  move(west_annex, 2);
  expect_to_arrive(west_annex, 3);
  cut_second_pair_from_east();
  move(west, 2);
  expect_to_stay(west, 20s);
  loses_sessions = true;
  cuts = {};
  expect_to_arrive(west, 3);
}

TEST_F(Pairs, ARouteThatGetsWorseDoesNotLoseToTheOtherPairsLateCopy) {
  move(west, 2);
  expect_to_stay(west, 1s);
  cut({{address(0, 1), address(0, 3)}, {address(0, 2), address(0, 4)}});
  west->configure(now, [](config::Customer& customer) {
    customer.policies = {{.name = "low", .terms = {{.set = {.local_pref = 50}}}}};
    customer.vpn.export_policy = "low";
  });
  expect_to_stay(west, 2s);
  cuts = {};
  expect_to_arrive(west, 3);
}

TEST_F(Pairs, ARouteThatIsNewerThanTheAnswerIsNotWithdrawn) {
  const KnownBug bug("PA1", "watch");
  move(west, 2);
  expect_to_stay(west, 4s);
  cut_second_pair_from_east();
  set_routes(west, kRoutes + 1);
  ASSERT_TRUE(run_until([&] { return routes_at(east) == 2 * kRoutes + 1; }, 500ms));
  EXPECT_EQ(watch(east, 5s), 2 * kRoutes + 1);
}

TEST_F(Pairs, TheSecondCopiesDoNotCountTowardTheLimit) {
  west->configure(now, [](config::Customer& customer) { customer.limits.routes = 4 * kRoutes; });
  move(west, 2);
  expect_to_arrive(west, 3);
}

TEST_F(Pairs, AMoveCanBeTakenBackHalfWay) {
  cut_second_pair_from_east();
  move(west, 2);
  expect_to_stay(west, 3s);
  move(west, 1);
  cuts = {};
  expect_to_arrive(west, 1);
}

TEST_F(Pairs, AMoveGoesOnWhileItsSandboxesChangeHosts) {
  move(west_annex, 2);
  expect_to_arrive(west_annex, 3);
  cut_second_pair_from_east();
  move(west, 2);
  expect_to_stay(west, 1s);
  for (Router* router : {west, borders[4]}) {
    give_shadow(router);
    router->hand_over(now);
  }
  cuts = {};
  expect_to_arrive(west, 3);
}

TEST_F(Pairs, AnOfficeAsksAgainWhenItsNewBorderHasRestarted) {
  move(west, 2);
  expect_to_stay(west, 2s);
  borders[4]->crash();
  borders[4]->start_replacement(now, 1s, bgp::ToldPeers{.clients = {as_client(west)}});
  EXPECT_TRUE(runs_whole_until([&] { return !is_moving(west); }, 60s));
  runs_whole_until([] { return false; }, 5s);
  EXPECT_TRUE(is_whole());
}

TEST_F(Pairs, AReplacementGoesStraightToItsNewPair) {
  move(west, 2);
  expect_to_stay(west, 1s);
  west->crash();
  west->start_replacement(now, 1s);
  EXPECT_EQ(watch(east, 20s), 2 * kRoutes);
  EXPECT_EQ(seen_outside()["received"], kRoutes) << "the annex's alone";
  EXPECT_EQ(watch(east, 110s), 2 * kRoutes);
  EXPECT_TRUE(is_whole());
}

}  // namespace
}  // namespace perch::test
