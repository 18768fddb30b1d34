// What happens to routes when a border returns, or when one loss meets another.

#include "../known_bug.h"
#include "border/timing.h"
#include "sites.h"

namespace perch::test {
namespace {

class SecondLosses : public Sites {
 protected:
  static Ipv4Address address_of(const Router* router) { return *router->config().customer.identity.address; }

  // With no `other`, from everybody.
  void cut_sessions(const Router* one, const Router* other = nullptr) {
    cuts = [=](const Sent& frame) {
      const auto packet = wire::parse_ip(frame.ethernet());
      const auto is_end = [&](const Router* end) {
        return end == nullptr || packet->source.v4() == address_of(end) ||
               packet->destination.v4() == address_of(end);
      };
      return packet && packet->protocol == wire::Protocol::tcp && is_end(one) && is_end(other);
    };
  }

  uint64_t most_routes_at(Router* office, Duration duration) {
    uint64_t most = 0;
    for (const Time end = now + duration; now < end; run_for(10ms)) most = std::max(most, routes_at(office));
    return most;
  }

  bool is_east_back() { return peer_of(east, address(1, 1))["state"] == "Established"; }

  Router& give_the_east_a_reflector() {
    Router& reflector = add_reflector(1);
    for (Router* border : {borders[2], borders[3]})
      border->configure_site(
          now, [&](config::Site& site) { site.borders->peers.push_back(peering_with(reflector)); });
    run_for(15s);
    return reflector;
  }
};

TEST_F(SecondLosses, BordersThatResumeAfterALongSilenceWaitForTheirClients) {
  const std::array lost{borders[0], borders[1], west, west_annex, stranger};
  for (Router* each : lost) give_shadow(each);
  for (Router* each : lost) each->crash();
  run_for(50s);
  for (Router* each : {borders[0], borders[1]}) each->resume_shadow(now);
  EXPECT_EQ(watch(east, 15s), 2 * kRoutes);
  EXPECT_EQ(seen_outside(1)["received"], 2 * kRoutes) << "B's offer has not run out";
  for (Router* each : {west, west_annex, stranger}) each->resume_shadow(now);
  EXPECT_EQ(watch(east, 15s), 2 * kRoutes);
  EXPECT_TRUE(is_whole());
}

TEST_F(SecondLosses, ASandboxThatIsBackFirstWithAKeepsForAWhileTheRoutesThatOnlyBHas) {
  run_for(10s);
  borders[2]->crash();
  run_for(30s);
  cut_sessions(west);
  run_for(11s);
  cut_sessions(west, borders[1]);
  run_for(7s);
  ASSERT_EQ(peer_of(west, address(0, 1))["state"], "Established");
  EXPECT_EQ(peer_of(west, address(0, 2))["accepted"], kRoutes);
  run_for(10s);
  EXPECT_EQ(peer_of(west, address(0, 2))["accepted"], 0) << "they may have been withdrawn during the cut";
}

TEST_F(SecondLosses, ARestartedBordersNewRoutesStayWhileTheOthersAreOnTheirWay) {
  run_for(15s);
  const uint64_t before = routes_at(west);
  cut_sessions(west, borders[0]);
  set_routes(west_annex, kRoutes + 10);
  run_for(500ms);
  ASSERT_EQ(routes_at(west), before + 10);
  borders[1]->crash();
  replace_border(borders[1], 0s);
  EXPECT_EQ(watch(west, 2s), before + 10);
  cuts = {};
  EXPECT_EQ(watch(west, 20s), before + 10);
}

TEST_F(SecondLosses, ASandboxThatIsLostWithBorderAHas70SecondsAllTheSame) {
  for (Router* lost : {borders[0], west}) lost->crash();
  replace_border(borders[0], 0s);
  EXPECT_EQ(watch(west_annex, 67s), 2 * kRoutes);
  EXPECT_EQ(seen_outside(1)["received"], 2 * kRoutes);
  EXPECT_EQ(watch(west_annex, 4s), kRoutes);
  EXPECT_EQ(seen_outside(1)["received"], kRoutes);
}

TEST_F(SecondLosses, ALostBordersRoutesStayIfTheOtherLacksTheirPeerAndOutvoteNothing) {
  Router& reflector = add_reflector(1);
  cut_sessions(&reflector, borders[3]);  // or it would be a client there
  config::BorderPeer peering = peering_with(reflector);
  peering.border = config::BorderId::a;
  for (Router* border : {borders[2], borders[3]})
    border->configure_site(now, [&](config::Site& site) { site.borders->peers.push_back(peering); });
  run_for(15s);
  ASSERT_EQ(routes_at(east), 3 * kRoutes);

  borders[2]->crash();
  set_routes(west, 0);
  run_for(10s);
  give_shadow(east);
  east->hand_over(now);
  EXPECT_EQ(peer_of(east, address(1, 1))["accepted"], kRoutes);
  set_routes(west_annex, 0);
  EXPECT_EQ(watch(east, 100s), kRoutes);
  EXPECT_EQ(watch(east, 6s), 0);
}

TEST_F(SecondLosses, AReplacementKeepsTheRoutesOfASiteThatIsRestarting) {
  for (Router* lost : {borders[0], borders[1], west, west_annex, stranger, east}) lost->crash();
  east->start_replacement(now, 0s);
  run_for(1s);
  EXPECT_EQ(watch(east, 80s), 2 * kRoutes);
  EXPECT_EQ(watch(east, 5s), 0);
}

TEST_F(SecondLosses, ABorderThatWasOutOfReachBringsBackNoRouteAndWithdrawsNoLiveOne) {
  cut_sessions(borders[0]);
  run_for(12s);
  set_routes(west, 100);
  west_annex->shut_down(now);
  run_for(3s);
  ASSERT_EQ(routes_at(east), 100);
  cut_sessions(borders[0], west);
  borders[2]->configure_site(now, [](config::Site& site) { site.borders->peers[0].shutdown = true; });
  borders[2]->configure_site(now, [](config::Site& site) { site.borders->peers[0].shutdown = false; });
  EXPECT_EQ(most_routes_at(east, 3s), 100);
  ASSERT_EQ(seen_outside()["state"], "Established");
  cuts = nullptr;
  for (const Time end = now + 20s; now < end; run_for(10ms)) {
    ASSERT_EQ(routes_at(east), 100);
    ASSERT_EQ(routes_at(west), kRoutes);
  }
  EXPECT_EQ(seen_outside()["received"], 100);
}

// The east's A stands still for just over a hold time, in which the reflector withdraws all its routes.
class Woken : public SecondLosses {
 protected:
  void SetUp() override {
    SecondLosses::SetUp();
    reflector = &give_the_east_a_reflector();
    set_routes(reflector, 10'000);
    run_for(5s);
    give_shadow(borders[2]);
    borders[2]->crash();
    set_routes(reflector, 0);
    run_for(9500ms);
    ASSERT_EQ(routes_at(east), 2 * kRoutes);
  }

  uint64_t most_paths_at_the_east(Duration duration) {
    uint64_t most = 0;
    for (const Time end = now + duration; now < end; run_round())
      most = std::max<uint64_t>(most, east->owner().summary().routes);
    return most;
  }

  Router* reflector = nullptr;
};

TEST_F(Woken, ItBringsBackNoRouteThoughItHasYetToHearFromItsSibling) {
  cuts = [this](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    return packet && packet->destination.v4() == address_of(borders[2]) &&
           packet->protocol == wire::Protocol::tcp && packet->source.v4() != address_of(east);
  };
  borders[2]->resume_shadow(now);
  EXPECT_LE(most_paths_at_the_east(6s), 4 * kRoutes);
  ASSERT_EQ(peer_of(east, address(1, 1))["state"], "Established");
  cuts = nullptr;
  run_for(20s);
  EXPECT_TRUE(is_whole());
}

TEST_F(Woken, NorOneThatItHasYetToSweep) {
  cut_sessions(borders[2], reflector);
  borders[2]->resume_shadow(now);
  ASSERT_TRUE(run_until([&] { return is_east_back(); }));
  cuts = nullptr;
  EXPECT_LE(most_paths_at_the_east(20s), 4 * kRoutes);
  EXPECT_TRUE(is_whole());
}

TEST_F(Woken, NorIfItsReflectorIsLate) {
  const KnownBug bug("IR1b", "the old table was sent");
  cut_sessions(borders[2], reflector);
  borders[2]->resume_shadow(now);
  EXPECT_LE(most_paths_at_the_east(20s), 4 * kRoutes) << "the old table was sent";
}

TEST_F(SecondLosses, NorDoesOneWhoseSessionToItsSiblingHasOutlastedTheCut) {
  Router& reflector = give_the_east_a_reflector();
  cut_sessions(borders[2]);
  set_routes(&reflector, 0);
  run_for(9500ms);
  ASSERT_EQ(routes_at(east), 2 * kRoutes);
  cut_sessions(borders[2], &reflector);
  ASSERT_TRUE(run_until([&] { return is_east_back(); }));
  cuts = nullptr;
  EXPECT_EQ(most_routes_at(east, 20s), 2 * kRoutes);
  EXPECT_TRUE(is_whole());
}

TEST_F(SecondLosses, ABorderThatLacksOneSessionOutvotesNoWithdrawal) {
  cut_sessions(borders[0], west);
  run_for(12s);
  set_routes(west, 100);
  EXPECT_EQ(watch(west_annex, 5s), kRoutes + 100);
  EXPECT_EQ(routes_at(east), kRoutes + 100);
}

TEST_F(SecondLosses, ButItKeepsThoseRoutesForAPeerThatTheOtherBorderLacks) {
  borders[3]->crash();
  cut_sessions(borders[0], west);
  run_for(12s);
  set_routes(west, 100);
  run_for(5s);
  EXPECT_EQ(peer_of(west_annex, address(0, 1))["received"], kRoutes) << "the east's";
  EXPECT_EQ(peer_of(west_annex, address(0, 2))["received"], 100);
  EXPECT_EQ(watch(east, 30s), 2 * kRoutes);
  cuts = nullptr;
  EXPECT_EQ(watch(east, 10s), kRoutes + 100);
  EXPECT_EQ(peer_of(west_annex, address(0, 1))["received"], kRoutes + 100);
}

TEST_F(SecondLosses, ALostReflectorsRoutesGetNoMoreTimeWhenTheBordersRestart) {
  give_the_east_a_reflector().crash();
  run_for(85s);
  for (Router* lost : {borders[2], borders[3]}) {
    lost->crash();
    lost->start_replacement(now, 0s, {{.clients = {as_client(east)}}});
  }
  EXPECT_EQ(watch(east, 20s), 3 * kRoutes);
  give_shadow(east);
  east->hand_over(now);
  EXPECT_EQ(watch(east, 11s), 2 * kRoutes);
  for (const uint32_t border : {1, 2}) EXPECT_EQ(peer_of(east, address(1, border))["received"], 2 * kRoutes);
}

TEST_F(SecondLosses, ARestartedPesFreshRoutesStayThoughABorderStillHasOthersStale) {
  for (Router* lost : {east, west_annex}) lost->crash();
  east->start_replacement(now, 0s);
  run_for(60s);
  for (Router* lost : {borders[0], borders[1]}) {
    lost->crash();
    replace_border(lost, 0s);
  }
  EXPECT_EQ(watch(west, 70s), kRoutes);
}

TEST_F(SecondLosses, ARouterDropsADeadRouteThoughItsSandboxIsReplacedJustBeforeTheWithdrawal) {
  const auto attach = [&](config::Customer& customer, const char* own, const char* other, config::Asn asn) {
    customer.circuits = {{.name = "lan",
                          .vni = Vni{100},
                          .switches = site_config(0).core.switches,
                          .addresses = {prefix(own)}}};
    customer.policies = {{.name = "all", .terms = {{.action = config::Action::accept}}}};
    for (const char* address : {other, "192.168.0.9"})  // which is always away
      customer.neighbours.push_back(
          {.address = ip(address), .asn = asn, .import_policy = "all", .export_policy = "all"});
  };
  config::Router router_config{
      CustomerId{99},
      Revision{1},
      site_config(0),
      {.name = "router",
       .identity = {address(3, 99), mac(99), config::RouteDistinguisher{99}, config::Label{99}}}};
  router_config.site.borders.reset();
  router_config.site.asn = 65001;
  attach(router_config.customer, "192.168.0.2/24", "192.168.0.1", 64500);
  Router& router = add(router_config);
  west_annex->configure(
      now, [&](config::Customer& customer) { attach(customer, "192.168.0.1/24", "192.168.0.2", 65001); });
  run_for(10s);
  const uint64_t routes = routes_at(&router);
  ASSERT_GE(routes, 3 * kRoutes);

  west->crash();
  run_for(66s);
  west_annex->crash();
  west_annex->start_replacement(now, 0s);
  EXPECT_EQ(watch(&router, 40s), routes);
  EXPECT_EQ(watch(&router, 10s), routes - kRoutes);
}

}  // namespace
}  // namespace perch::test
