#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "config/text.h"
#include "scripted_leaf.h"

namespace perch::evpn {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr MacAddress kOtherMac{{2, 0xaa, 0, 0, 0, 2}};

IpAddress ip(std::string_view text) { return IpAddress::parse(text).value(); }

// The type 2 routes that the leaf has been sent since the last call.
std::vector<std::string> take_news(ScriptedLeaf& leaf) {
  std::vector<std::string> news;
  const Buffer received = std::exchange(leaf.received, {});
  for (Bytes rest = received; !rest.empty();) {
    const bgp::Header header = *bgp::decode_header(rest);
    const Bytes body =
        std::exchange(rest, rest.subspan(header.length)).first(header.length).subspan(bgp::kHeaderBytes);
    if (header.type != bgp::MessageType::update) continue;
    const Update update = *decode_update(body);
    for (const MacRoute& route : update.withdrawn) news.push_back(fmt::format("-{}", route.vni));
    for (const MacRoute& route : update.announced)
      news.push_back(
          fmt::format("{} #{}{}", route.vni, update.sequence, route.ip ? " " + to_string(*route.ip) : ""));
  }
  return news;
}

Buffer announcement(Ipv4Address vtep, const Route& route, uint32_t sequence) {
  Buffer message;
  encode_announcement(message, {vtep, kFabricAsn, kFabricAsn}, {&route, 1}, sequence);
  return message;
}

TEST(Vtep, AnnouncesMacsBeforeTheirAddresses) {
  ScriptedLeaf leaf;
  leaf.establish();
  leaf.vtep.set_station(kSandboxMac, {{{1, {ip("10.0.0.1")}}, {2, {ip("fd00::1")}}}, 6});
  leaf.run_for(1ms);
  EXPECT_THAT(take_news(leaf), ElementsAre("1 #6", "2 #6", "1 #6 10.0.0.1", "2 #6 fd00::1"));
}

TEST(Vtep, StaysInASharedVniUntilItsLastStationHasGone) {
  ScriptedLeaf leaf;
  leaf.establish();
  leaf.vtep.set_station(kSandboxMac, {{{7, {}}}, 2});
  leaf.vtep.set_station(kOtherMac, {{{7, {}}}, std::nullopt});
  const auto take_hex = [&] {
    leaf.run_for(1s);
    return absl::BytesToHexString(std::string(text_of(std::exchange(leaf.received, {}))));
  };
  const std::string flood_route = "03110001c000020100070000000020c0000201";
  EXPECT_THAT(take_hex(), HasSubstr(flood_route));
  leaf.vtep.set_station(kSandboxMac, {});
  EXPECT_THAT(take_hex(), Not(HasSubstr(flood_route)));
  leaf.vtep.set_station(kOtherMac, {});
  EXPECT_THAT(take_hex(), HasSubstr(flood_route));
  EXPECT_EQ(leaf.vtep.count_routes(), 0);
}

TEST(Vtep, SendsAllItsRoutesToEachNewSessionAndOnRequest) {
  ScriptedLeaf leaf;
  leaf.vtep.set_station(kSandboxMac, {{{7, {}}}, 2});
  for (int session = 0; session < 3; ++session) {
    leaf.establish();
    leaf.run_for(1s);
    EXPECT_THAT(take_news(leaf), ElementsAre("7 #2"));
    Buffer refresh;
    encode_route_refresh(refresh, bgp::AfiSafi::evpn);
    leaf.say(refresh);
    leaf.run_for(1s);
    EXPECT_THAT(take_news(leaf), ElementsAre("7 #2"));
    leaf.hang_up();
  }
}

TEST(Vtep, SaysWhyASessionIsDownAndTriesAgain) {
  ScriptedLeaf leaf;
  leaf.accepts = false;
  leaf.run_for(100ms);
  leaf.hang_up();
  EXPECT_EQ(to_string(*leaf.session().last_error()), "connection refused");
  leaf.run_for(60s);
  EXPECT_EQ(to_string(*leaf.session().last_error()), "connection timed out");
  leaf.accepts = true;
  leaf.establish();
  const uint64_t attempts = leaf.attempts;
  leaf.run_for(11s);
  EXPECT_THAT(to_string(*leaf.session().last_error()), HasSubstr("hold timer"));
  EXPECT_EQ(leaf.attempts, attempts + 1);
}

TEST(Vtep, QueuesLittleForAPeerThatDoesNotRead) {
  ScriptedLeaf leaf;
  leaf.establish();
  leaf.reads = false;
  Station station;
  for (uint32_t vni = 1; vni <= 5000; ++vni) station.vnis[vni] = {};
  for (station.sequence = 2; station.sequence <= 8U; *station.sequence += 2) {
    leaf.vtep.set_station(kSandboxMac, station);
    leaf.run_for(1s);
  }
  EXPECT_LT(leaf.received.size(), 100'000);
  leaf.reads = true;
  leaf.run_for(1s);
  EXPECT_THAT(take_news(leaf), testing::Contains(testing::EndsWith("#8")).Times(5000));
}

TEST(Vtep, NotesOnlyTheRoutesThatBeatItsOwnAndNeverOutbidsThem) {
  ScriptedLeaf leaf;
  leaf.vtep.set_station(kSandboxMac, {{{7, {}}}, 6});
  leaf.establish();
  const Route route{Route::Kind::mac, 7, kSandboxMac};
  leaf.say(announcement(kOtherVtep, route, 4));
  leaf.say(announcement(kOwnVtep, route, 6));
  leaf.say(announcement(kOtherVtep, {Route::Kind::mac, 8, kSandboxMac}, 10));
  EXPECT_THAT(leaf.vtep.take_contested(), IsEmpty());

  leaf.say(announcement(kOtherVtep, route, 8));
  EXPECT_THAT(leaf.vtep.take_contested(), ElementsAre(kSandboxMac));
  EXPECT_THAT(leaf.vtep.rivals_of(kSandboxMac), ElementsAre(testing::Field(&Rival::vtep, kOtherVtep)));
  leaf.run_for(2s);
  EXPECT_THAT(take_news(leaf), ElementsAre("7 #6"));

  Buffer withdrawal;
  encode_withdrawal(withdrawal, kOtherVtep, {&route, 1});
  leaf.say(withdrawal);
  EXPECT_THAT(leaf.vtep.rivals_of(kSandboxMac), IsEmpty());

  for (uint32_t vtep = 1; vtep <= 1000; ++vtep) leaf.say(announcement({vtep}, route, 8));
  EXPECT_EQ(leaf.vtep.rivals_of(kSandboxMac).size(), 4);
  leaf.hang_up();
  EXPECT_THAT(leaf.vtep.rivals_of(kSandboxMac), IsEmpty());
}

TEST(Vtep, KeepsItsSessionWhenAnotherRackGetsAPeer) {
  ScriptedLeaf leaf;
  leaf.establish();
  leaf.config.peers.push_back({kOtherVtep, kFabricAsn, "r2"});
  leaf.vtep.configure(leaf.now(), leaf.config);
  EXPECT_EQ(leaf.vtep.peers().size(), 1);
  EXPECT_NE(leaf.session().established(), nullptr);
}

TEST(EvpnRoutes, HaveTheTargetsOfTheGuide) {
  const auto targets = [](const std::vector<config::EvpnTarget>& rules) {
    std::vector<std::string> texts;
    for (const auto target : route_targets_of({.peer_asn = 65001, .targets = rules}, 1001))
      texts.push_back(config::to_string(target));
    return texts;
  };
  const auto fixed = config::parse_extended_community("target:65000:7");
  EXPECT_THAT(targets({}), ElementsAre("target:65001:1001"));
  EXPECT_THAT(targets({{.first_vni = 1002, .target = fixed}}), ElementsAre("target:65001:1001"));
  EXPECT_THAT(targets({{.form = config::TargetForm::rfc8365}}), ElementsAre("target:65001:268436457"));
  EXPECT_THAT(targets({{.asn = 0x10005}, {.last_vni = 1001, .target = fixed}}),
              ElementsAre("target:5:1001", "target:65000:7"));
}

TEST(EvpnRoutes, GiveEachVniItsOwnDistinguisher) {
  std::set<config::RouteDistinguisher> seen;
  for (const uint32_t vni : {0x000001U, 0x010001U, 0xff0001U}) {
    const Buffer message = announcement(kOwnVtep, {Route::Kind::mac, vni, kSandboxMac}, 2);
    const MacRoute route = decode_update(Bytes(message).subspan(bgp::kHeaderBytes))->announced.at(0);
    EXPECT_EQ(route.vni, vni);
    EXPECT_TRUE(seen.insert(route.rd).second);
  }
}

TEST(EvpnRoutes, FitAnUpdateWithTheMostTargets) {
  const std::vector<config::EvpnTarget> rules(256);
  const std::vector<Route> routes(kMaxRoutesInUpdate, {Route::Kind::mac_ip, 1, kSandboxMac, ip("fd00::1")});
  Buffer message;
  encode_announcement(message, {kOwnVtep, 4'200'000'000, kFabricAsn, false, rules}, routes, 2);
  EXPECT_LE(message.size(), bgp::kMaxMessageBytes);
}

}  // namespace
}  // namespace perch::evpn
