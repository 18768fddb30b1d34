// Internet access. Each site has a gateway. Every route ends in a blackhole, so that drop counts the
// packets that have arrived.

#include "config/internet.h"

#include "bgp/tenant_mark.h"
#include "config/text.h"
#include "sites.h"

namespace perch::test {
namespace {

using border::target;

class Internet : public Sites {
 protected:
  static constexpr uint32_t kTableRoutes = 100;

  void SetUp() override {
    Sites::SetUp();
    for (Router*& gateway : gateways) {
      config::Customer customer{.name = fmt::format("gateway-{}", routers.size()),
                                .static_routes = static_routes(8, kTableRoutes),
                                .internet = config::Internet::gateway};
      for (const char* text : {"0.0.0.0/0", "::/0"}) customer.static_routes.push_back({prefix(text)});
      gateway = &add_sandbox(static_cast<uint8_t>(&gateway - gateways.data()), customer);
    }
    for (Router& router : routers) {
      router.configure_site(now, [](config::Site& site) {
        site.borders->internet_targets = {target(101), target(102), target(103)};
      });
      if (!router.config().border()) add_circuit(router);
    }
    buy(west, config::Internet::default_route, {"203.0.113.0/25", "2001:db8:1::/48"});
    buy(stranger, config::Internet::full, {"203.0.113.128/25"});
    run_for(3s);
  }

  static Vni circuit_of(const Router& router) { return Vni{100 + raw(router.config().id)}; }

  void add_circuit(Router& router) {
    router.configure(now, [&](config::Customer& customer) {
      customer.circuits = {{.name = "lan",
                            .vni = circuit_of(router),
                            .switches = router.config().site.core.switches,
                            .addresses = {prefix("192.168.0.1/24"), prefix("fd00::1/64")}}};
    });
  }

  void buy(Router* office, config::Internet access, const std::vector<const char*>& prefixes) {
    office->configure(now, [&](config::Customer& customer) {
      customer.internet = access;
      for (const char* text : prefixes) {
        customer.public_prefixes.push_back(prefix(text));
        customer.static_routes.push_back({prefix(text)});
      }
    });
  }

  void add_static(Router* router, const config::StaticRoute& route) {
    router->configure(now, [&](config::Customer& customer) { customer.static_routes.push_back(route); });
    run_for(1s);
  }

  void keep_statics(Router* router, size_t count) {
    router->configure(now, [&](config::Customer& customer) { customer.static_routes.resize(count); });
    run_for(1s);
  }

  // Where a frame ends, and why: "office-4 blackhole".
  std::string fate_of(const Sent& frame) {
    const auto all_drops = [&] {
      std::map<std::string, uint64_t> counts;
      for (const Router& router : routers) {
        const nlohmann::json page = router.show(now, "circuits");
        for (const auto& [reason, count] : page["drops"].items()) {
          if (reason != "not_for_us") counts[router.config().customer.name + " " + reason] = count;
        }
      }
      return counts;
    };
    auto before = all_drops();
    inject(frame);
    run_for(10ms);
    std::string fate;
    for (const auto& [place, count] : all_drops()) fate += count != before[place] ? place : "";
    return fate;
  }

  std::string fate_of(const Router* at, const Udp& packet) {
    return fate_of(frame_of({{circuit_of(*at)}, mac(2), *at->config().customer.identity.mac}, udp(packet)));
  }

  static std::string at(const Router* router, std::string_view drop = "blackhole") {
    return fmt::format("{} {}", router->config().customer.name, drop);
  }

  std::set<std::string> fates_of_flows(const Router* from, std::string_view source) {
    std::set<std::string> fates;
    for (uint16_t port = 1; port <= 16; ++port) fates.insert(fate_of(from, {source, "8.0.1.1", port}));
    return fates;
  }

  // Each border of the other site has exactly these claims of the west's tenant within `space`.
  void expect_claims(const char* space, const std::vector<std::string>& prefixes) {
    for (const Router* border : borders) {
      if (border->config().site.number == west->config().site.number) continue;
      const nlohmann::json page = border->show(now, "claims", {{"prefix", space}});
      std::vector<std::string> claimed;
      for (const auto& claim : page["claims"]) {
        claimed.push_back(claim["prefix"]);
        EXPECT_EQ(claim["holder"],
                  config::to_string(bgp::holder_mark(west->config().customer.tenant_or_name())));
      }
      EXPECT_EQ(claimed, prefixes);
    }
  }

  void give_silent_prefixes() {
    west->configure(now, [](config::Customer& customer) {
      for (const char* text : {"198.51.100.0/24", "2001:db8:7::/48"})
        customer.public_prefixes.push_back(prefix(text));
    });
    run_for(1s);
  }

  std::array<Router*, 2> gateways{};
};

TEST_F(Internet, IsNotLetIntoAVpnThatHasItsTargetsInASiteThatSellsNone) {
  const auto before = routes_at(east);
  const auto at_gateway = routes_at(gateways[0]);
  east->configure_site(now, [](config::Site& site) { site.borders->internet_targets.reset(); });
  east->configure(now, [](config::Customer& customer) {
    for (auto* targets : {&customer.vpn.import_targets, &customer.vpn.export_targets})
      targets->insert(targets->end(), {target(101), target(102), target(103)});
  });
  run_for(5s);
  EXPECT_EQ(routes_at(east), before);
  EXPECT_EQ(routes_at(gateways[0]), at_gateway);
}

TEST_F(Internet, EachCustomerIsSentWhatItHasBoughtAndGatewaysOnlyPublicPrefixes) {
  EXPECT_EQ(routes_at(west), 2 * kRoutes + 2 * 2);
  EXPECT_EQ(routes_at(stranger), 2 * (kTableRoutes + 2));
  EXPECT_EQ(routes_at(east), 2 * kRoutes + 2) << "the west's public prefixes are in its VPN too";
  EXPECT_EQ(routes_at(gateways[0]), 3);
}

TEST_F(Internet, FlowsAreSharedAmongTheGateways) {
  const std::set both{at(gateways[0]), at(gateways[1])};
  EXPECT_EQ(fates_of_flows(west, "203.0.113.1"), both);
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), both);
  EXPECT_TRUE(both.contains(fate_of(west, {"2001:db8:1::1", "2001:db8:99::1"})));
}

TEST_F(Internet, ACustomerSendsOnlyFromItsPublicPrefixes) {
  EXPECT_EQ(fate_of(west, {"24.0.0.1", "8.0.1.1"}), at(west, "not_public"));
  EXPECT_EQ(fate_of(west, {"203.0.113.129", "8.0.1.1"}), at(west, "not_public"));
  EXPECT_EQ(fate_of(west, {"fd00::2", "2001:db8:99::1"}), at(west, "not_public"));
  EXPECT_EQ(fate_of(west, {"24.0.0.1", "26.0.0.1"}), at(east));
}

TEST_F(Internet, ItReachesOnlyPublicPrefixes) {
  EXPECT_EQ(fate_of(gateways[0], {"8.0.1.1", "203.0.113.1"}), at(west));
  EXPECT_EQ(fate_of(gateways[0], {"2001:db8:99::1", "2001:db8:1::1"}), at(west));
  EXPECT_EQ(fate_of(gateways[0], {"8.0.1.1", "24.0.0.1"}), at(gateways[0]));

  // As a gateway would send it that had a wrong route.
  const config::Identity& own = west->config().customer.identity;
  const Buffer tunnel =
      labelled(to_string(*gateways[0]->config().customer.identity.address), to_string(*own.address),
               raw(config::public_label(*own.label)), udp({"8.0.1.1", "24.0.0.1"}));
  EXPECT_EQ(fate_of(frame_of({{Vni{1}}, mac(1), *own.mac}, tunnel)), at(west, "not_public"));
}

TEST_F(Internet, CustomersReachEachOtherThroughAGateway) {
  EXPECT_EQ(fate_of(west, {"203.0.113.1", "203.0.113.129"}), at(stranger));
  EXPECT_NE(fate_of(west, {"203.0.113.1", "27.0.0.1"}), at(stranger));
}

TEST_F(Internet, AVpnRouteBeatsABetterOneFromTheInternet) {
  gateways[0]->configure(now, [](config::Customer& customer) {
    customer.vpn.export_policy = "prefer";
    customer.policies = {{"prefer", {{.name = "all", .set = {.local_pref = 500}}}}};
  });
  east->configure(
      now, [](config::Customer& customer) { customer.static_routes.push_back({prefix("0.0.0.0/0")}); });
  run_for(1s);
  EXPECT_EQ(fates_of_flows(west, "203.0.113.1"), std::set{at(east)});
}

TEST_F(Internet, ABlackholeRouteReachesTheGatewaysOnlyForItsOwnAddresses) {
  west->configure(now, [](config::Customer& customer) {
    for (const char* text : {"203.0.113.7/32", "203.0.113.130/32"})
      customer.static_routes.push_back({prefix(text)});
    customer.vpn.export_policy = "tag";
    customer.policies = {
        {"tag", {{.name = "all", .set = {.add_communities = {.standard = {routing::kBlackhole}}}}}}};
  });
  run_for(1s);
  const auto routes_for = [&](const char* text) {
    return gateways[0]->show(now, "routes", {{"prefix", text}}).dump();
  };
  EXPECT_NE(routes_for("203.0.113.7/32").find("blackhole"), std::string::npos);
  EXPECT_EQ(routes_for("203.0.113.130/32").find("blackhole"), std::string::npos);
}

TEST_F(Internet, AGatewayImportsNoVpn) {
  gateways[0]->configure(now, [&](config::Customer& customer) {
    customer.tenant = west->config().customer.tenant_or_name();
    customer.vpn = west->config().customer.vpn;
  });
  run_for(3s);
  EXPECT_EQ(routes_at(gateways[0]), 3);
}

TEST_F(Internet, MoreSpecificsAreExportedUpToEightBitsBeyondAListedPrefix) {
  west->configure(now, [](config::Customer& customer) {
    for (const char* text : {"2001:db8:1::/56", "2001:db8:1::/57", "2001:db8:1::1/128"})
      customer.static_routes.push_back({prefix(text)});
  });
  run_for(1s);
  EXPECT_EQ(routes_at(gateways[0]), 3 + 1);
  west->configure(
      now, [](config::Customer& customer) { customer.public_prefixes.push_back(prefix("2001:db8:1::/52")); });
  run_for(1s);
  EXPECT_EQ(routes_at(gateways[0]), 3 + 2);
  west->configure(now, [](config::Customer& customer) { customer.public_prefixes.pop_back(); });
  run_for(1s);
  EXPECT_EQ(routes_at(gateways[0]), 3 + 1);
}

TEST_F(Internet, WhatCustomersMayExportDoesNotCountAgainstAGatewaysLimit) {
  gateways[0]->configure(now, [](config::Customer& customer) { customer.limits.routes = 10; });
  for (int host = 1; host <= 10; ++host) add_static(west, {prefix(fmt::format("203.0.113.{}/32", host))});
  EXPECT_EQ(gateways[0]->owner().resets(), 0);
  EXPECT_EQ(routes_at(gateways[0]), 13);
}

TEST_F(Internet, ABorderKnowsOtherSitesPublicPrefixesThoughItsSiteHasNoGateway) {
  for (Router* gateway : gateways)
    gateway->configure(now, [](config::Customer& customer) { customer.internet = config::Internet::none; });
  run_for(3s);
  add_static(west, {prefix("203.0.113.0/26")});
  for (Router& router : routers) {
    if (!router.config().border()) continue;
    const nlohmann::json claims = router.show(now, "claims", {{"prefix", "203.0.113.0/27"}})["claims"];
    ASSERT_EQ(claims.size(), router.config().site.number == west->config().site.number ? 0 : 1);
    for (const auto& claim : claims)
      EXPECT_EQ(claim["holder"],
                config::to_string(bgp::holder_mark(west->config().customer.tenant_or_name())));
  }
}

TEST_F(Internet, APrefixWithNoRouteIsClaimedUntilItIsGivenUpAndDrawsNoPackets) {
  stranger->configure(
      now, [](config::Customer& customer) { customer.vpn.import_targets.push_back(config::kClaimTarget); });
  give_silent_prefixes();
  expect_claims("198.51.100.0/25", {"198.51.100.0/24"});
  expect_claims("2001:db8:7::/64", {"2001:db8:7::/48"});
  EXPECT_EQ(routes_at(gateways[0]), 3);
  EXPECT_EQ(routes_at(stranger), 2 * (kTableRoutes + 2));
  EXPECT_EQ(fate_of(gateways[1], {"8.0.1.1", "198.51.100.1"}), at(gateways[1]));

  give_shadow(west);
  west->hand_over(now);
  west->configure(now, [](config::Customer& customer) { customer.public_prefixes.pop_back(); });
  run_for(1s);
  expect_claims("2001:db8:7::/64", {});
  west->configure(now, [](config::Customer& customer) { customer.tenant = "heir"; });
  run_for(1s);
  expect_claims("198.51.100.0/25", {"198.51.100.0/24"});
  west->shut_down(now);
  run_for(1s);
  expect_claims("198.51.100.0/25", {});
}

TEST_F(Internet, ABorderKnowsOtherSitesClaimsBeforeItsSiteSellsInternetAccess) {
  for (Router& router : routers) {
    if (router.config().site.number != west->config().site.number)
      router.configure_site(now, [](config::Site& site) { site.borders->internet_targets.reset(); });
  }
  run_for(3s);
  give_silent_prefixes();
  expect_claims("198.51.100.0/25", {"198.51.100.0/24"});
}

TEST_F(Internet, ASandboxWithAnEmptyTableClaimsItsPrefixes) {
  for (Router* gateway : gateways) gateway->shut_down(now);
  west->configure(now, [](config::Customer& customer) {
    customer.static_routes = {};
    customer.vpn.import_targets = {};
  });
  run_for(1s);
  give_silent_prefixes();
  expect_claims("198.51.100.0/25", {"198.51.100.0/24"});
}

TEST_F(Internet, AClaimOutlastsItsSandboxsRestart) {
  give_silent_prefixes();
  west->crash();
  run_for(1s);
  west->start_replacement(now, 1s);
  for (int second = 0; second < 130; ++second) {
    run_for(1s);
    expect_claims("198.51.100.0/25", {"198.51.100.0/24"});
  }
}

TEST_F(Internet, AHundredMoreHostsAreBlackholedAndTheRestWaitForRoom) {
  const std::vector<config::StaticRoute> others = west->config().customer.static_routes;
  const auto exported_of_hosts = [&](int first, int end) {
    west->configure(now, [&](config::Customer& customer) {
      customer.static_routes = others;
      for (int host = first; host < end; ++host)
        customer.static_routes.push_back({prefix(fmt::format("2001:db8:1::{}/128", host))});
      customer.vpn.export_policy = "tag";
      customer.policies = {
          {"tag", {{.name = "all", .set = {.add_communities = {.standard = {routing::kBlackhole}}}}}}};
    });
    run_for(1s);
    return routes_at(gateways[0]) - 3;
  };
  EXPECT_EQ(exported_of_hosts(0, 100), 100);
  give_shadow(west);
  west->hand_over(now);
  EXPECT_EQ(exported_of_hosts(0, 150), 100);
  EXPECT_EQ(exported_of_hosts(80, 150), 70);
  EXPECT_EQ(exported_of_hosts(0, 0), 0);
}

TEST_F(Internet, APrefixThatIsTakenAwayIsWithdrawnAndUnreachableAtOnce) {
  west->configure(now,
                  [](config::Customer& customer) { customer.public_prefixes = {prefix("2001:db8:1::/48")}; });
  EXPECT_EQ(fate_of(west, {"203.0.113.1", "8.0.1.1"}), at(west, "not_public"));
  EXPECT_EQ(routes_at(gateways[0]), 2);
  west->configure(now, [](config::Customer& customer) {
    customer.public_prefixes = {};
    customer.internet = config::Internet::none;
  });
  run_for(1s);
  EXPECT_EQ(routes_at(gateways[0]), 1);
  EXPECT_EQ(routes_at(west), 2 * kRoutes);
  EXPECT_EQ(west->owner().resets(), 0);
}

TEST_F(Internet, AGatewayThatCeasesToBeOneIsLeft) {
  gateways[0]->configure(now, [](config::Customer& customer) { customer.internet = config::Internet::none; });
  run_for(100ms);
  EXPECT_EQ(fates_of_flows(west, "203.0.113.1"), std::set{at(gateways[1])});
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[1])});
}

TEST_F(Internet, WithBfdALostGatewayIsLeftWithinTwoSeconds) {
  for (Router* border : borders) {
    border->configure_site(now, [](config::Site& site) {
      for (config::BorderPeer& peer : site.borders->peers) peer.bfd = config::Bfd{};
    });
  }
  run_for(5s);
  cuts = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    return packet && site_config(1).core.sandbox_addresses.contains(packet->source);
  };
  run_for(1500ms);
  EXPECT_EQ(fates_of_flows(west, "203.0.113.1"), std::set{at(gateways[0])});
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[0])});
}

TEST_F(Internet, AGatewayIsLeftWithItsDefaultRouteThoughItsTableIsStillThere) {
  const std::vector<config::StaticRoute> all = gateways[0]->config().customer.static_routes;
  gateways[0]->configure(now,
                         [](config::Customer& customer) { customer.static_routes.resize(kTableRoutes); });
  run_for(100ms);
  give_shadow(stranger);
  stranger->hand_over(now);
  EXPECT_EQ(routes_at(stranger), 2 * kTableRoutes + 2 + 1) << "the last keeps the drained one a known PE";
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[1])});

  gateways[0]->configure(now, [&](config::Customer& customer) { customer.static_routes = all; });
  run_for(100ms);
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129").size(), 2);
}

TEST_F(Internet, ASandboxThatStartsAfterADrainAvoidsThatGatewayToo) {
  gateways[0]->configure(now,
                         [](config::Customer& customer) { customer.static_routes.resize(kTableRoutes); });
  stranger->crash();
  run_for(1s);
  stranger->start_replacement(now, 1s);
  run_for(3s);
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[1])});
}

TEST_F(Internet, SoDoesOneWithADefaultRouteOfItsOwn) {
  const std::vector<config::StaticRoute> all = gateways[0]->config().customer.static_routes;
  stranger->configure(
      now, [](config::Customer& customer) { customer.static_routes.push_back({prefix("0.0.0.0/0")}); });
  gateways[0]->configure(now,
                         [](config::Customer& customer) { customer.static_routes.resize(kTableRoutes); });
  run_for(1s);
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[1])});
  gateways[0]->configure(now, [&](config::Customer& customer) { customer.static_routes = all; });
  run_for(1s);
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129").size(), 2);
}

TEST_F(Internet, ADefaultRouteOfItsOwnLeavesADrainedGatewayNotEvenTheLongestMatch) {
  add_static(stranger, {prefix("0.0.0.0/0")});
  keep_statics(gateways[0], kTableRoutes);
  add_static(gateways[0], {prefix("8.0.1.0/25")});
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[1])});
}

TEST_F(Internet, NorDoesItLeaveThatToAGatewayWhichIsDrainedInOneFamily) {
  add_static(stranger, {prefix("0.0.0.0/0")});
  keep_statics(gateways[0], kTableRoutes);
  add_static(gateways[0], {prefix("::/0")});
  add_static(gateways[0], {prefix("8.0.1.0/25")});
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[1])});
}

TEST_F(Internet, ADrainedGatewayKeepsAFamilyThatNoOtherServes) {
  buy(stranger, config::Internet::full, {"2001:db8:2::/48"});
  add_static(stranger, {prefix("0.0.0.0/0")});
  keep_statics(gateways[0], kTableRoutes);
  add_static(gateways[0], {prefix("2001:4860::/32")});
  keep_statics(gateways[1], kTableRoutes + 1);
  EXPECT_EQ(fate_of(stranger, {"2001:db8:2::1", "2001:4860::1"}), at(gateways[0]));
}

TEST_F(Internet, WhatADrainedGatewayStillDeliversIsAccepted) {
  add_static(stranger, {prefix("0.0.0.0/0")});
  keep_statics(gateways[0], kTableRoutes);
  run_for(125s);
  EXPECT_EQ(fate_of(gateways[0], {"8.0.1.1", "203.0.113.1"}), at(west));
  EXPECT_EQ(fate_of(gateways[0], {"8.0.1.1", "203.0.113.129"}), at(stranger));
}

TEST_F(Internet, AnOfficeThatAnnouncesNoneOfItsPublicPrefixesStillSendsFromThem) {
  east->configure(now, [](config::Customer& customer) {
    customer.internet = config::Internet::default_route;
    customer.public_prefixes = {prefix("203.0.113.0/25")};
  });
  run_for(1s);
  EXPECT_EQ(fates_of_flows(east, "203.0.113.1"), (std::set{at(gateways[0]), at(gateways[1])}));
  east->configure(now, [](config::Customer& customer) {
    customer.internet = config::Internet::none;
    customer.public_prefixes = {};
  });
  run_for(1s);
  EXPECT_EQ(routes_at(gateways[0]), 3);
}

TEST_F(Internet, AGatewayIsLeftInTheFamilyWhoseDefaultRouteItLacks) {
  add_static(gateways[0], {prefix("2001:4860::/32")});
  buy(stranger, config::Internet::full, {"2001:db8:2::/48"});
  gateways[0]->configure(now, [](config::Customer& customer) {
    customer.static_routes.erase(customer.static_routes.begin() + kTableRoutes);
  });
  run_for(1s);
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[1])});
  EXPECT_EQ(fate_of(stranger, {"2001:db8:2::1", "2001:4860::1"}), at(gateways[0]));
}

TEST_F(Internet, ASilentGatewayIsLeftAlsoWhereItHasTheLongestMatch) {
  add_static(gateways[1], {prefix("8.0.1.0/25")});
  run_for(5s);
  cuts = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    return packet && site_config(1).core.sandbox_addresses.contains(packet->source);
  };
  run_for(12s);
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(gateways[0])});
}

TEST_F(Internet, AFloatingRouteBeatsTheInternetsUnlessItIsADefaultRoute) {
  add_static(stranger, {.prefix = prefix("0.0.0.0/0"), .distance = 250});
  add_static(stranger, {.prefix = prefix("8.0.1.0/24"), .distance = 250});
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129"), std::set{at(stranger)});
  EXPECT_NE(fate_of(stranger, {"203.0.113.129", "9.9.9.9"}), at(stranger));
  keep_statics(stranger, stranger->config().customer.static_routes.size() - 1);
  EXPECT_EQ(routes_at(stranger), 2 * (kTableRoutes + 2));
  EXPECT_EQ(fates_of_flows(stranger, "203.0.113.129").size(), 2);
}

TEST_F(Internet, BothBordersAreSentTheSameHundredBlackholes) {
  keep_statics(west, west->config().customer.static_routes.size() - 1);
  for (const int first : {100, 0}) {
    west->configure(now, [&](config::Customer& customer) {
      for (int host = first; host < first + 100; ++host)
        customer.static_routes.push_back({prefix(fmt::format("2001:db8:1::{}/128", host))});
      customer.vpn.export_policy = "tag";
      customer.policies = {
          {"tag", {{.name = "all", .set = {.add_communities = {.standard = {routing::kBlackhole}}}}}}};
    });
    run_for(1s);
  }
  borders[1]->crash();
  run_for(1s);
  borders[1]->start_replacement(now, 1s);
  run_for(30s);
  EXPECT_EQ(routes_at(gateways[0]), 2 + 100);
  EXPECT_EQ(fate_of(gateways[0], {"2001:4860::1", "2001:db8:1::107"}), at(west));
  EXPECT_EQ(fate_of(gateways[0], {"2001:4860::1", "2001:db8:1::7"}), at(gateways[0]));
}

TEST_F(Internet, AVpnsAggregateBeatsMoreSpecificRoutesWhicheverComesFirst) {
  const auto add_route = [&](Router* router, const char* text) {
    router->configure(now,
                      [&](config::Customer& customer) { customer.static_routes.push_back({prefix(text)}); });
    run_for(1s);
  };
  Router& partner = add_office(0, 2);
  add_route(&partner, "8.0.0.0/8");
  give_shadow(stranger);
  stranger->hand_over(now);
  add_route(gateways[0], "8.1.0.0/24");
  for (const char* destination : {"8.0.1.1", "8.1.0.1"})
    EXPECT_EQ(fate_of(stranger, {"203.0.113.129", destination}), at(&partner));

  partner.shut_down(now);
  run_for(1s);
  EXPECT_EQ(routes_at(stranger), 2 * (kTableRoutes + 2) + 1);
}

TEST_F(Internet, ARouteToPrivateAddressesDoesNotBeatEvenTheVpnsDefault) {
  stranger->configure(
      now, [](config::Customer& customer) { customer.static_routes.push_back({prefix("0.0.0.0/0")}); });
  gateways[0]->configure(
      now, [](config::Customer& customer) { customer.static_routes.push_back({prefix("10.1.0.0/16")}); });
  run_for(1s);
  EXPECT_EQ(fate_of(stranger, {"27.0.0.1", "10.1.0.1"}), at(stranger));
}

TEST_F(Internet, TheChecksSurviveAMove) {
  give_shadow(west);
  west->hand_over(now);
  EXPECT_EQ(fate_of(west, {"24.0.0.1", "8.0.1.1"}), at(west, "not_public"));
  EXPECT_EQ(fate_of(gateways[1], {"8.0.1.1", "203.0.113.1"}), at(west));
}

}  // namespace
}  // namespace perch::test
