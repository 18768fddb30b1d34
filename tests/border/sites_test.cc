// What borders do while nothing is lost for long.

#include "sites.h"

namespace perch::test {
namespace {

TEST_F(Sites, RoutesGoOnlyWhereTheirTargetIsImported) {
  EXPECT_EQ(routes_at(stranger), 0);
  EXPECT_EQ(seen_outside()["received"], 2 * kRoutes) << "not the stranger's";
  Router& newcomer = add_office(1, 2);
  EXPECT_TRUE(
      run_until([&] { return routes_at(stranger) == kRoutes && routes_at(&newcomer) == kRoutes; }, 2s));
  newcomer.shut_down(now);
  EXPECT_TRUE(run_until([&] { return routes_at(stranger) == 0; }, 1s));
  run_for(1s);
  EXPECT_EQ(seen_outside()["received"], 2 * kRoutes);
}

TEST_F(Sites, ACustomerWhoseRoutesHideAllOfAStrangersLeavesTheirRd) {
  const config::Customer hidden = east->config().customer;
  set_routes(east, 0);
  run_for(1s);
  stranger->configure(now, [&](config::Customer& customer) {
    customer.identity.rd = hidden.identity.rd;
    customer.static_routes = hidden.static_routes;
  });
  run_for(20s);
  set_routes(east, kRoutes);
  run_for(5s);
  EXPECT_EQ(routes_at(west), 2 * kRoutes);
  EXPECT_EQ(routes_at(stranger), 0);
}

TEST_F(Sites, ABorderListsItsRoutesAPageAtATime) {
  const auto list = [&](nlohmann::json arguments) {
    std::vector<nlohmann::json> rows;
    while (true) {
      const nlohmann::json page = borders[0]->show(now, "routes", arguments);
      rows.insert(rows.end(), page["routes"].begin(), page["routes"].end());
      if (!page.contains("next")) return rows;
      arguments["after"] = page["next"];
    }
  };
  EXPECT_EQ(list(nlohmann::json::object()).size(), 4 * kRoutes);
  EXPECT_EQ(list({{"peer", to_string(address(1, 1))}}).size(), kRoutes);
  const auto found = list({{"prefix", "26.0.7.1"}});
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0]["prefix"], "26.0.7.0/24");
  EXPECT_EQ(found[0]["paths"][0]["next_hop"]["address"], to_string(address(1, 26)));
  EXPECT_EQ(found[0]["paths"][0]["communities"][0], "target:64500:1");
}

TEST_F(Sites, ALoneSiteNeedsNoPeer) {
  edit_west_borders([](config::Site& site) { site.borders->peers.clear(); });
  run_for(15s);
  EXPECT_EQ(routes_at(east), 0);
  EXPECT_EQ(routes_at(west), kRoutes);
  EXPECT_EQ(borders[0]->owner().summary().sessions, 0);
}

TEST_F(Sites, AReflectorIsSentOnlyExternalCustomers) {
  edit_west_borders([](config::Site& site) {
    for (config::BorderPeer& peer : site.borders->peers) peer.role = config::PeerRole::reflector;
  });
  run_for(1s);
  EXPECT_EQ(routes_at(east), 0);

  const auto updates_at_annex = [&] {
    return peer_of(west_annex, address(0, 1))["counters"]["updates_received"];
  };
  const nlohmann::json before = updates_at_annex();
  for (const bool external : {true, false}) {
    west->configure(now, [&](config::Customer& customer) { customer.vpn.external = external; });
    run_for(1s);
    EXPECT_EQ(routes_at(east), external ? kRoutes : 0);
  }
  EXPECT_EQ(updates_at_annex(), before);
  EXPECT_EQ(west->owner().resets(), 0);

  edit_west_borders([](config::Site& site) {
    for (config::BorderPeer& peer : site.borders->peers) peer.vpns = config::Vpns::all;
  });
  run_for(1s);
  EXPECT_EQ(routes_at(east), 2 * kRoutes);
  EXPECT_EQ(seen_outside()["resets"], 0);
}

TEST_F(Sites, AnotherTenantWithTheSameTargetIsStillRefused) {
  east->configure(now, [](config::Customer& customer) { customer.tenant = "other"; });
  run_for(1s);
  EXPECT_EQ(routes_at(east), 0);
  EXPECT_EQ(routes_at(west), kRoutes);
  EXPECT_EQ(west->owner().session_states().refused.value().tenant, "other");
}

TEST_F(Sites, ASandboxWithoutTheSitesPasswordIsNoClient) {
  Router& newcomer = add_office(0, 1);
  newcomer.configure_site(now, [](config::Site& site) { site.borders->client_password = "wrong"; });
  run_for(5s);
  EXPECT_EQ(routes_at(&newcomer), 0);
  EXPECT_EQ(borders[0]->show(now, "peers")["peers"].size(), 4);
}

TEST_F(Sites, ABorderMovesAndFailsOverUnderChurnAndLossUnnoticed) {
  loss = 0.02;
  for (uint32_t round = 1; round <= 12; ++round) {
    set_routes(west, kRoutes + 3000 * (round % 2));
    run_for(round * 1ms);
    give_shadow(borders[0]);
    run_for(7ms);
    if (round % 3 == 0) {
      borders[0]->crash();
      run_for(50ms);
      borders[0]->resume_shadow(now);
    } else {
      borders[0]->hand_over(now);
    }
  }
  EXPECT_TRUE(run_until([&] { return is_whole(); }));
  run_for(20s);
  EXPECT_EQ(seen_outside()["resets"], 0);
  for (Router* office : {west, west_annex, stranger}) EXPECT_EQ(office->owner().resets(), 0);
}

TEST_F(Sites, AMoveOrAFailoverOfABorderSendsNoUpdate) {
  const uint64_t updates = updates_outside();
  give_shadow(borders[0]);
  borders[0]->hand_over(now);
  give_shadow(borders[0]);
  borders[0]->crash();
  run_for(500ms);
  borders[0]->resume_shadow(now);
  run_for(20s);
  EXPECT_EQ(updates_outside(), updates);
  EXPECT_EQ(seen_outside()["resets"], 0);
}

}  // namespace
}  // namespace perch::test
