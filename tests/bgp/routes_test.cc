#include <gmock/gmock.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

using Kind = routing::NextHop::Kind;
using ::testing::ElementsAre;

constexpr auto kPrefix = "198.51.100.0/24";
constexpr auto kHost = "198.51.100.1";

routing::Attributes tagged(config::Community community, routing::Attributes attributes = via_ases({65001})) {
  attributes.add(community);
  return attributes;
}

TEST(Routes, GoFromACustomerToTheBackboneAndToItsOtherRouters) {
  Sim sim;
  sim.start();
  routing::Attributes attributes = tagged(config::Community{7});
  attributes.med = 50;
  attributes.local_pref = 500;
  sim.ce(0).announce(kPrefix, attributes);
  sim.settle();

  EXPECT_THAT(sim.lookup(kHost), ElementsAre(routing::NextHop{Kind::neighbour, ip("10.0.0.2"), Vni{1000}}));
  EXPECT_FALSE(sim.ce(0).has(kPrefix));
  EXPECT_EQ(sim.ce(1).route(kPrefix),
            (Route{tagged(config::Community{7}, via_ases({64500, 65001})), ip("10.0.1.1")}));
  EXPECT_EQ(sim.ce(2).route(kPrefix).next_hop, ip("10.0.2.1"));
  Route vpn_route{tagged(config::Community{7}, from_backbone({65001})),
                  ip("100.64.128.1"),
                  {*sim.config.customer.identity.rd, config::Label{1007}}};
  vpn_route.attributes.med = 50;
  vpn_route.attributes.add(kMplsInUdpCommunity);
  vpn_route.attributes.add(kOwnMark);
  EXPECT_EQ(sim.reflector(0).route(kPrefix), vpn_route);

  sim.ce(0).withdraw(kPrefix);
  sim.settle();
  for (const FakeRouter& router : sim.routers) EXPECT_EQ(router.routes.size() + router.redundant, 0);
}

TEST(Routes, GoFromTheBackboneToTheCustomerOnceAndWithoutTargets) {
  Sim sim;
  sim.start();
  for (const size_t n : {0, 1}) {
    sim.reflector(n).announce(kPrefix, from_backbone());
    sim.reflector(n).announce("2001:db8:aa::/48", from_backbone());
    sim.settle();
  }
  const routing::NextHop far_pe{Kind::backbone, ip("100.65.0.9"), {}, config::Label{2099}};
  EXPECT_THAT(sim.lookup(kHost), ElementsAre(far_pe));
  EXPECT_THAT(sim.lookup("2001:db8:aa::1"), ElementsAre(far_pe));
  EXPECT_EQ(sim.ce(0).route(kPrefix), (Route{via_ases({64500, 65100}), ip("10.0.0.1")}));
  EXPECT_EQ(sim.ce(1).route("2001:db8:aa::/48").next_hop, ip("2001:db8:1::1"));

  sim.reflector(0).withdraw(kPrefix);
  sim.settle();
  EXPECT_EQ(sim.ce(0).announced + sim.ce(0).withdrawn + sim.ce(0).redundant, 2);
  EXPECT_TRUE(sim.reflector(0).routes.empty() && sim.reflector(1).routes.empty());
}

TEST(Routes, OfBothFamiliesTravelOverAnIpv6Session) {
  config::Router config = default_config();
  config.customer.neighbours[1].address = ip("2001:db8:1::2");
  Sim sim(config);
  sim.start();
  sim.ce(1).announce(kPrefix);
  sim.ce(1).announce("2001:db8:aa::/48");
  sim.ce(0).announce("203.0.113.0/24");
  sim.settle();
  EXPECT_EQ(sim.lookup(kHost).at(0).address, ip("10.0.1.2"));
  EXPECT_EQ(sim.reflector(0).route("2001:db8:aa::/48").next_hop, ip("100.64.128.1"));
  EXPECT_EQ(sim.ce(1).route("203.0.113.0/24").next_hop, ip("10.0.1.1"));
}

TEST(Routes, OfAFamilyThatTheCircuitLacksAreNotOffered) {
  Sim sim;
  sim.config.customer.circuits[0].addresses.pop_back();
  sim.start();
  EXPECT_EQ(sim.ce(0).received_open.families, AfiSafiSet{AfiSafi::ipv4});
}

TEST(Routes, CannotBeLeakedIntoAnotherVpnByACustomer) {
  Sim sim;
  sim.start();
  routing::Attributes attributes = via_ases({65001});
  for (const auto* text : {"target:64500:8", "target:192.0.2.1:8", "target:200000:8", "origin:1:1"}) {
    attributes.add(extended(text));
  }
  sim.ce(0).announce(kPrefix, attributes);
  sim.settle();
  EXPECT_THAT(sim.reflector(0).route(kPrefix).attributes.extended_communities,
              ::testing::UnorderedElementsAre(extended("origin:1:1"), extended("target:64500:7"),
                                              kMplsInUdpCommunity, kOwnMark));
}

TEST(Routes, OfAnotherVpnOrOfOurOwnAreNotTakenFromAReflector) {
  Sim sim;
  sim.start();
  routing::Attributes foreign = via_ases({65100});
  foreign.add(extended("target:64500:8"));
  sim.reflector(0).announce(kPrefix, foreign);
  const auto reflected = [](std::string_view originator, std::string_view network) {
    const std::string attributes = fmt::format(
        "800e20 000180 0c 0000000000000000 64410009 00 70 003ef1 0000fbf400000063 {} 400101 00 400200 "
        "800904 {} c01008 0002fbf400000007",
        network, originator);
    return message(MessageType::update, update_body("", attributes, ""));
  };
  sim.reflector(0).send(reflected("64408001", "cb0071"));
  sim.reflector(0).send(reflected("64408002", "c00002"));
  sim.settle();
  EXPECT_FALSE(sim.routes(kHost));
  EXPECT_FALSE(sim.routes("203.0.113.1"));
  EXPECT_TRUE(sim.routes("192.0.2.1"));
}

TEST(Routes, NeedANextHopOnTheirOwnCircuit) {
  Sim sim;
  sim.start();
  for (const auto& [next_hop, usable] : {std::pair{"10.0.0.3", true},
                                         {"10.0.1.2", false},
                                         {"10.0.0.2", true},
                                         {"10.0.0.1", false},
                                         {"0.0.0.0", false}}) {
    sim.ce(0).next_hops.ipv4 = ip(next_hop);
    sim.ce(0).announce(kPrefix);
    sim.settle();
    EXPECT_EQ(sim.routes(kHost), usable) << next_hop;
  }
  EXPECT_EQ(sim.peer(sim.ce(0))["counters"]["treated_as_withdrawn"], 3);
}

TEST(Routes, InAMalformedUpdateAreWithdrawnAndOnlyTheWorstEndsThatSession) {
  Sim sim;
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.settle();
  sim.ce(0).send(
      message(MessageType::update, update_body("", "400101 09 400200 400304 0a000002", "18 c63364")));
  sim.ce(2).send(message(MessageType::update, update_body("21", "", "")));
  sim.settle();
  EXPECT_FALSE(sim.ce(1).has(kPrefix));
  EXPECT_EQ(sim.ce(2).last_notification(), "invalid network field");
  EXPECT_EQ(sim.speaker().summary().established, 4);
}

TEST(Routes, NeedAPolicyInEachDirection) {
  Sim sim;
  sim.neighbour(0).import_policy = sim.neighbour(0).export_policy = "";
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.ce(1).announce("203.0.113.0/24");
  sim.settle();
  EXPECT_FALSE(sim.routes(kHost));
  EXPECT_TRUE(sim.ce(0).routes.empty());
  EXPECT_EQ(sim.peer(sim.ce(0))["received"], 1);
  EXPECT_EQ(sim.peer(sim.ce(0))["accepted"], 0);
}

TEST(Routes, ObeyTheWellKnownCommunities) {
  Sim sim;
  sim.start();
  sim.ce(0).announce("20.0.1.0/24", tagged(routing::kNoExport));
  sim.ce(0).announce("20.0.2.0/24", tagged(routing::kNoExportSubconfed));
  sim.ce(0).announce("20.0.3.0/24", tagged(routing::kNoAdvertise));
  sim.settle();
  EXPECT_TRUE(sim.routes("20.0.3.1"));
  EXPECT_TRUE(sim.ce(1).routes.empty());
  EXPECT_EQ(sim.reflector(0).routes.size(), 2);
  EXPECT_FALSE(sim.reflector(0).has("20.0.3.0/24"));
}

TEST(Routes, GetWhatTheExportPolicySetsBeforeOurOwnAs) {
  Sim sim;
  const config::Set set{
      .local_pref = 7, .med = 10, .prepend = {64501}, .add_communities = {{routing::kNoExport}}};
  sim.config.customer.policies.push_back({"edit", {{.set = set}}});
  sim.neighbour(1).export_policy = sim.config.customer.vpn.export_policy = "edit";
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.settle();
  routing::Attributes expected = tagged(routing::kNoExport, via_ases({64500, 64501, 65001}));
  expected.med = 10;
  EXPECT_EQ(sim.ce(1).route(kPrefix).attributes, expected);
  EXPECT_EQ(sim.reflector(0).route(kPrefix).attributes.local_pref, 7);
}

TEST(Routes, WithAsOverrideReachOtherSitesButNotTheirOwn) {
  config::Router config = default_config();
  for (config::Neighbour& neighbour : config.customer.neighbours) {
    neighbour.asn = 65001;
    neighbour.as_override = true;
    neighbour.site_of_origin = extended("origin:64500:1");
  }
  config.customer.neighbours[2].site_of_origin = extended("origin:64500:2");
  Sim sim(config);
  sim.start();
  sim.ce(0).announce(kPrefix, via_ases({65001, 65001, 7}));
  sim.settle();
  EXPECT_FALSE(sim.ce(1).has(kPrefix));
  EXPECT_EQ(sim.ce(2).route(kPrefix).path(), "64500 64500 64500 7");
  EXPECT_TRUE(sim.reflector(0).route(kPrefix).attributes.has(extended("origin:64500:1")));
}

TEST(Routes, ThroughOurOwnAsNeedAllowasIn) {
  Sim sim;
  sim.start();
  sim.ce(0).announce(kPrefix, via_ases({65001, 64500, 7}));
  sim.settle();
  EXPECT_FALSE(sim.routes(kHost));
  sim.neighbour(0).allowas_in = 1;
  sim.reconfigure();
  EXPECT_TRUE(sim.routes(kHost));
}

// What a router makes of a route that it passes on.
routing::Attributes echo_of(const Route& route, config::Asn asn) {
  routing::Attributes attributes = route.attributes;
  attributes.as_path.prepend(asn);
  return attributes;
}

TEST(Routes, SentUnderALocalAsAreNotTakenBackOnAnotherLine) {
  Sim sim;
  sim.neighbour(1).local_as = 777;
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.settle();
  sim.ce(2).announce(kPrefix, echo_of(sim.ce(1).route(kPrefix), 65003));
  sim.settle();
  EXPECT_EQ(sim.peer(sim.ce(2))["accepted"], 0);

  sim.ce(2).announce(kPrefix, via_ases({65003, 777, 65001}));
  sim.settle();
  EXPECT_EQ(sim.peer(sim.ce(2))["accepted"], 1) << "it comes from the network that really has that number";

  sim.neighbour(2).allowas_in = 1;
  sim.reconfigure();
  sim.ce(2).announce(kPrefix, echo_of(sim.ce(1).route(kPrefix), 65003));
  sim.settle();
  EXPECT_EQ(sim.peer(sim.ce(2))["accepted"], 0) << "it could only displace the route that it echoes";
}

TEST(Routes, HaveNoLoopMarkIfAllLinesShowTheSameAs) {
  Sim sim;
  for (config::Neighbour& neighbour : sim.config.customer.neighbours) neighbour.local_as = 777;
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.settle();
  EXPECT_TRUE(sim.ce(1).route(kPrefix).attributes.extended_communities.empty());
}

TEST(Routes, KeepTheNeighboursOwnPrivateAsUnlessItIsOverridden) {
  Sim sim;
  sim.neighbour(2).remove_private_as = true;
  sim.start();
  sim.ce(0).announce(kPrefix, via_ases({65001, 65003}));
  sim.settle();
  EXPECT_EQ(sim.ce(2).route(kPrefix).path(), "64500 65003");
  sim.neighbour(2).as_override = true;
  sim.reconfigure();
  EXPECT_EQ(sim.ce(2).route(kPrefix).path(), "64500 64500");
}

TEST(Routes, ShowOnlyTheLocalAsAndNoPrivateOnesWhereAsked) {
  Sim sim;
  sim.neighbour(1).local_as = 200'000;
  sim.neighbour(2).remove_private_as = true;
  sim.start();
  sim.ce(0).announce(kPrefix, via_ases({65001, 7, 4'200'000'000}));
  sim.settle();
  EXPECT_EQ(sim.ce(1).received_open.asn, 200'000);
  EXPECT_EQ(sim.ce(1).route(kPrefix).path(), "200000 65001 7 4200000000");
  EXPECT_EQ(sim.ce(2).route(kPrefix).path(), "64500 7");
}

TEST(Routes, KeepFourByteNumbersThroughAnOldSpeaker) {
  Sim sim;
  sim.ce(0).open.four_byte_as = sim.ce(1).open.four_byte_as = false;
  sim.start();
  sim.ce(0).announce(kPrefix, via_ases({65001, 200'000}));
  sim.settle();
  EXPECT_EQ(sim.ce(2).route(kPrefix).path(), "64500 65001 200000");
  EXPECT_EQ(
      sim.ce(1).updates.back(),
      update_body(
          "", "400101 00 400208 0203 fbf4 fde9 5ba0 400304 0a000101 c0110e 0203 0000fbf4 0000fde9 00030d40",
          "18 c63364"));
}

TEST(Routes, ThatWouldNotFitAMessageAreWithdrawn) {
  Sim sim;
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.settle();
  routing::Attributes attributes = via_ases({65001});
  for (uint32_t n = 0; n < 998; ++n) attributes.communities.push_back(config::Community{n});
  sim.ce(0).announce(kPrefix, attributes);
  sim.settle();
  EXPECT_TRUE(sim.routes(kHost));
  EXPECT_FALSE(sim.reflector(0).has(kPrefix));
}

TEST(Routes, LeaveALinkInGracefulShutdown) {
  Sim sim;
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.ce(1).announce(kPrefix, via_ases({65002, 65002}));
  sim.settle();
  sim.neighbour(0).graceful_shutdown = true;
  sim.reconfigure();
  EXPECT_EQ(sim.lookup(kHost).at(0).address, ip("10.0.1.2"));
  EXPECT_TRUE(sim.ce(0).route(kPrefix).attributes.has(routing::kGracefulShutdown));
}

TEST(Routes, AreBlackholedOnlyForANeighbourThatMay) {
  Sim sim;
  sim.neighbour(0).blackhole = true;
  sim.start();
  sim.ce(0).announce("198.51.100.1/32", tagged(routing::kBlackhole));
  sim.ce(1).announce("198.51.100.2/32", tagged(routing::kBlackhole, via_ases({65002})));
  sim.settle();
  EXPECT_EQ(sim.lookup("198.51.100.1").at(0).kind, Kind::discard);
  EXPECT_EQ(sim.lookup("198.51.100.2").at(0).kind, Kind::neighbour);
  EXPECT_FALSE(sim.ce(2).has("198.51.100.1/32"));
}

TEST(Routes, OfOurOwnAreOriginated) {
  Sim sim;
  sim.config.customer.static_routes = {{prefix(kPrefix), {ip("10.0.0.9")}}};
  sim.config.customer.advertise_connected = true;
  sim.neighbour(0).export_policy = "";
  sim.neighbour(0).default_originate = true;
  sim.start();
  EXPECT_EQ(sim.reflector(0).route(kPrefix).path(), "");
  EXPECT_EQ(sim.ce(1).route("10.0.2.0/24").path(), "64500");
  EXPECT_EQ(sim.ce(0).routes.size(), 2);
  EXPECT_TRUE(sim.ce(0).has("0.0.0.0/0") && sim.ce(0).has("::/0"));
}

TEST(Routes, AreSentAgainOnRequest) {
  Sim sim;
  sim.start();
  sim.ce(0).announce(kPrefix);
  sim.ce(0).announce("2001:db8:aa::/48");
  sim.settle();
  sim.ce(1).send(message(MessageType::route_refresh, hex("0002 00 01")));
  sim.settle();
  EXPECT_EQ(sim.ce(1).redundant, 1);
}

TEST(Limits, MaxPrefixWarnsThenTearsDownThenRetries) {
  Sim sim;
  sim.neighbour(0).max_prefix = {.limit = 10, .retry_s = 30};
  sim.neighbour(1).max_prefix = {.limit = 10, .tear_down = false};
  sim.start();
  sim.ce(0).announce(many_prefixes(10), via_ases({65001}));
  sim.ce(1).announce(many_prefixes(11, 100), via_ases({65002}));
  sim.settle();
  EXPECT_EQ(sim.peer(sim.ce(0))["max_prefix"]["state"], "warning");
  EXPECT_EQ(sim.peer(sim.ce(1))["max_prefix"]["state"], "exceeded");

  sim.ce(0).announce(kPrefix);
  sim.settle();
  EXPECT_THAT(sim.ce(0).notifications,
              ElementsAre(Notification{ErrorCode::prefix_limit, hex("0001 01 0000000a")}));
  EXPECT_EQ(sim.ce(2).routes.size(), 11);
  sim.ce(0).connect();
  sim.run_for(29s);
  EXPECT_EQ(sim.peer(sim.ce(0))["state"], "Idle");
  sim.run_for(2s);
  EXPECT_TRUE(sim.ce(0).established);
}

TEST(Limits, MaxPrefixWithNoRetryWaitsForThatNeighboursConfig) {
  Sim sim;
  sim.neighbour(0).max_prefix = {.limit = 1, .retry_s = 0};
  sim.start();
  sim.ce(0).announce(many_prefixes(2), via_ases({65001}));
  sim.run_for(600s);
  sim.neighbour(1).default_originate = true;
  sim.reconfigure();
  EXPECT_FALSE(sim.ce(0).established);
  sim.neighbour(0).max_prefix->limit = 2;
  sim.reconfigure();
  EXPECT_TRUE(sim.ce(0).established);
}

TEST(Limits, MaxPrefixWithNoRetryOutlastsOtherLimitsAndARestartFromACopy) {
  Sim sim;
  sim.neighbour(0).max_prefix = {.limit = 1, .retry_s = 0};
  sim.start();
  sim.ce(0).announce(many_prefixes(2), via_ases({65001}));
  sim.run_for(10s);
  sim.config.customer.limits.data_pps = 1000;
  sim.reconfigure();
  sim.run_for(10s);
  EXPECT_EQ(sim.ce(0).sessions, 1);
  sim.crash(1s, /*with_copy=*/true);
  for (FakeRouter& router : sim.routers) {
    if (router.established) router.send_end_of_rib();
  }
  sim.run_for(10s);
  EXPECT_EQ(sim.ce(0).sessions, 1);
  EXPECT_FALSE(sim.speaker().summary().recovering) << "it is not waited for";
  sim.neighbour(0).max_prefix->limit = 2;
  sim.reconfigure();
  EXPECT_TRUE(sim.ce(0).established);
}

TEST(Families, OneWhoseOnlyAddressIsLinkLocalIsOffered) {
  for (const auto& [router, ipv4, ipv6] : {std::array{"2001:db8::2", "169.254.1.1/30", "2001:db8::1/64"},
                                           std::array{"10.0.0.2", "10.0.0.1/24", "fe80::1/64"}}) {
    config::Router config = default_config(1);
    config.customer.circuits[0].addresses = {prefix(ipv4), prefix(ipv6)};
    config.customer.neighbours[0].address = ip(router);
    const config::Packed packed(config);
    const PeerConfig peer = PeerConfig::all_of(packed).back().second;
    EXPECT_EQ(peer.session_settings(ip(router)).families, (AfiSafiSet{AfiSafi::ipv4, AfiSafi::ipv6}))
        << router;
    EXPECT_EQ(peer.own_next_hop(Family::ipv4), prefix(ipv4).address);
    EXPECT_EQ(peer.own_next_hop(Family::ipv6), prefix(ipv6).address);
  }
}

TEST(Limits, MaxPrefixHoldsThroughOneGracefulRestartAfterAnother) {
  Sim sim;
  sim.neighbour(0).max_prefix = {.limit = 100};
  sim.ce(0).open.graceful_restart->notification = true;
  sim.start();
  sim.ce(1).announce(many_prefixes(50'000, 100'000), via_ases({65002}));  // makes a flush take many slices
  sim.run_for(2s);
  size_t most = 0;
  sim.before_step = [&] { most = std::max(most, sim.reflector(0).routes.size() - 50'000); };
  for (uint32_t restart = 0; restart < 20; ++restart) {
    sim.ce(0).connect();
    sim.run_for(10ms);
    for (const Prefix& prefix : many_prefixes(100, 100 * restart))
      sim.ce(0).announce(std::array{prefix}, via_ases({65001}));
    sim.run_for(500ms);
  }
  EXPECT_EQ(sim.reflector(0).routes.size() - 50'000, 100);
  EXPECT_LE(most, 101) << "the UPDATE that breaks a limit is taken whole";
  EXPECT_THAT(sim.ce(0).notifications, ::testing::IsEmpty()) << "it never had too many in one session";
}

TEST(Limits, MaxPrefixKeepsStaleRoutesThatFitAndWarnsOfThem) {
  Sim sim;
  sim.neighbour(0).max_prefix = {.limit = 10};
  sim.start();
  sim.ce(0).announce(many_prefixes(9), via_ases({65001}));
  sim.settle();
  sim.ce(0).connect();
  sim.settle();
  sim.ce(0).announce(many_prefixes(2, 8), via_ases({65001}));
  sim.settle();
  EXPECT_EQ(sim.reflector(0).routes.size(), 10);
  EXPECT_EQ(sim.peer(sim.ce(0))["max_prefix"]["state"], "warning");
}

TEST(Limits, OfTheCustomerEndOnlyTheSessionThatBreaksThem) {
  for (const config::Limits limits : {config::Limits{.routes = 5000}, config::Limits{.memory_mb = 1}}) {
    Sim sim;
    sim.config.customer.limits = limits;
    sim.start();
    sim.ce(1).announce(many_prefixes(100, 500'000), via_ases({65002}));
    sim.ce(0).announce(many_prefixes(300'000), via_ases({65001}));
    for (int ms = 0; ms < 5000 && sim.ce(0).established; ++ms) sim.run_for(1ms);
    sim.ce(1).announce(kPrefix);
    sim.run_for(2s);
    EXPECT_EQ(sim.ce(0).last_notification(), "out of resources");
    EXPECT_EQ(sim.speaker().summary().established, 4);
    EXPECT_EQ(sim.reflector(0).routes.size(), 101);
  }
}

}  // namespace
}  // namespace perch::bgp::testing
