#include <set>

#include <gmock/gmock.h>

#include "edge.h"

namespace perch::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::StartsWith;

std::vector<std::string> lines(const Edge& edge, const std::vector<Sent>& frames) {
  std::vector<std::string> result;
  for (const Sent& frame : frames) result.push_back(edge.describe(frame));
  return result;
}

std::vector<std::string> eastward(Edge& edge, const char* to) {
  const char* from = ip(to).family == Family::ipv4 ? "10.1.0.1" : "2001:db8:100::1";
  return lines(edge, edge.send(kWest, udp({from, to})));
}

Sent solicitation(const char* from, const char* target, std::optional<MacAddress> own) {
  const IpAddress group = wire::solicited_node(ip(target));
  Capture out;
  wire::add_nd_frame(out, {{kWest, kSwitch}, mac(0x99), wire::multicast_mac(group)}, ip(from), group,
                     {wire::NdType::solicitation, 0, ip(target), own});
  return out.take().front();
}

TEST(Neighbours, AreAnsweredOnlyForThisCircuitsAddresses) {
  Edge edge;
  const auto ask = [&](const char* target) {
    return lines(
        edge, edge.send(arp(Edge::hop_on(kWest), wire::ArpOperation::request, ip("192.0.2.9"), ip(target))));
  };
  EXPECT_THAT(ask("192.0.2.1"), ElementsAre("west to sender: arp 2 192.0.2.1 > 192.0.2.9"));
  EXPECT_THAT(ask("198.51.100.1"), ElementsAre());
  EXPECT_THAT(ask("100.64.0.10"), ElementsAre());
  EXPECT_THAT(lines(edge, edge.send(solicitation("fe80::9", "fe80::ff:fe00:ee", mac(0x99)))),
              ElementsAre("west to sender: icmp 136/0 fe80::ff:fe00:ee > fe80::9"));
  EXPECT_THAT(edge.send(solicitation("fe80::9", "2001:db8:b::1", mac(0x99))), ElementsAre());
}

TEST(Neighbours, OurAddressIsDefended) {
  Edge edge;
  EXPECT_THAT(lines(edge, edge.send(solicitation("::", "2001:db8:a::1", std::nullopt))),
              ElementsAre("west to all: icmp 136/0 2001:db8:a::1 > ff02::1"));
}

TEST(Neighbours, ASolicitationThatCrossedARouterIsIgnored) {
  Edge edge;
  Sent routed = solicitation("fe80::9", "2001:db8:a::1", mac(0x99));
  wire::set_ttl(MutableBytes(routed.bytes).subspan(wire::kEthernetHeaderBytes), 254);
  EXPECT_THAT(edge.send(routed), ElementsAre());
  EXPECT_EQ(edge.drops(), "malformed 1");
}

TEST(Neighbours, AreRefreshedWithoutAGap) {
  Edge edge;
  eastward(edge, "198.51.100.3");
  Capture out;
  const Sent frame = frame_of(Edge::hop_on(kWest), udp({"10.1.0.1", "198.51.100.3"}));
  for (int i = 0; i < 6000; ++i, edge.run_for(100ms))
    std::ignore = edge.forwarder.on_frame(edge.now, frame.frame(), out);
  EXPECT_EQ(out.take().size(), 6000u);
}

TEST(Neighbours, ANextHopThatAsksButNeverAnswersIsDeadUntilItDoes) {
  const std::map<IpAddress, Sent> requests{
      {ip("192.0.2.2"),
       arp(Edge::hop_on(kWest), wire::ArpOperation::request, ip("192.0.2.2"), ip("192.0.2.1"))},
      {ip("2001:db8:a::2"), solicitation("2001:db8:a::2", "2001:db8:a::1", mac(0x99))}};
  for (auto [address, request] : requests) {
    Edge edge;
    edge.stations.erase(address);
    for (int second = 0; second < 40; ++second, edge.run_for(1s)) {
      request.port.via = second % 2 == 0 ? kSwitch : kOtherSwitch;
      edge.send(request);
      EXPECT_TRUE(second < 22 || edge.links.find_neighbour(kWest, address)->is_dead()) << second;
    }
    edge.stations[address] = {mac(0x99)};
    edge.send(request);
    edge.run_for(10ms);
    EXPECT_FALSE(edge.links.find_neighbour(kWest, address)->is_dead());
  }
}

TEST(Neighbours, OneThatSpeaksAfterItsLastRequestIsAskedOnceMore) {
  Edge edge;
  const IpAddress address = ip("192.0.2.2");
  const Edge::Station station = edge.stations.extract(address).mapped();
  const auto neighbour = [&] { return *edge.links.find_neighbour(kWest, address); };
  for (int step = 0; step < 300 && neighbour().missed < 3; ++step, edge.run_for(100ms))
    eastward(edge, "10.2.0.1");
  ASSERT_EQ(neighbour().missed, 3);
  edge.stations[address] = station;
  edge.send(
      arp({{kWest, kSwitch}, station.mac, kOurMac}, wire::ArpOperation::request, address, ip("192.0.2.1")));
  EXPECT_EQ(neighbour().missed, 0);
}

TEST(Neighbours, AreFoundAgainAfterMovingWithoutAWord) {
  Edge edge;
  edge.stations[ip("198.51.100.2")] = {mac(0x41), kOtherSwitch};
  edge.stations[ip("2001:db8:b::2")] = {mac(0x42), kOtherSwitch};
  edge.run_for(65s);
  EXPECT_THAT(eastward(edge, "10.2.0.1"), ElementsAre(StartsWith("east to 198.51.100.2:")));
  EXPECT_THAT(eastward(edge, "2001:db8:200::1"), ElementsAre(StartsWith("east to 2001:db8:b::2:")));
}

TEST(Neighbours, AreFollowedAtOnceWhenTheyAnnounceAMove) {
  Edge edge;
  const IpAddress router = ip("198.51.100.2");
  edge.stations[router] = {mac(0x41), kOtherSwitch};
  edge.send(arp({{kEast, kOtherSwitch}, mac(0x41), MacAddress::broadcast()}, wire::ArpOperation::request,
                router, router));
  EXPECT_THAT(eastward(edge, "10.2.0.1"), ElementsAre(StartsWith("east to 198.51.100.2:")));
}

TEST(Neighbours, AreFollowedToTheSwitchThatTheirDataComesBy) {
  Edge edge;
  const auto way_west = [&] { return edge.send(kEast, udp({"10.2.0.1", "10.1.0.1"})).at(0).port.via; };
  const auto send_from = [&](const MacAddress& sender, Ipv4Address via) {
    edge.run_for(100ms);
    way_west();  // a busier circuit's frame comes first
    return edge.send(frame_of({{kWest, via}, sender, kOurMac}, udp({"10.1.0.1", "10.2.0.1"}))).size();
  };
  const MacAddress router = edge.stations[ip("192.0.2.2")].mac;
  EXPECT_EQ(send_from(mac(0x77), kOtherSwitch), 1u);
  EXPECT_EQ(way_west(), kSwitch);

  EXPECT_EQ(send_from(router, kOtherSwitch), 1u);
  EXPECT_EQ(way_west(), kOtherSwitch);
}

TEST(Neighbours, AHostThatIsNotThereIsReportedAndForgotten) {
  Edge edge;
  EXPECT_THAT(eastward(edge, "198.51.100.77"),
              ElementsAre("east to all: arp 1 198.51.100.1 > 198.51.100.77"));
  edge.run_for(4s);
  EXPECT_THAT(lines(edge, edge.unanswered), Contains("west to sender: icmp 3/1 192.0.2.1 > 10.1.0.1"));
  EXPECT_EQ(edge.links.neighbours().learned(), 0u);
}

TEST(Neighbours, PacketsOutwaitTwoLostRequestsWithinABoundInBytes) {
  for (const auto& [size, kept] : {std::pair<size_t, size_t>{100, 128}, {1400, 93}}) {
    Edge edge;
    for (int i = 0; i < 200; ++i)
      edge.send(kWest, udp({.from = "10.1.0.1", .to = "198.51.100.77", .size = size}));
    edge.run_for(1500ms);
    edge.unanswered.clear();
    edge.stations[ip("198.51.100.77")] = {mac(0x77)};
    edge.run_for(1s);
    EXPECT_THAT(lines(edge, edge.unanswered), Contains(StartsWith("east to 198.51.100.77:")).Times(kept));
    EXPECT_EQ(edge.drops(), fmt::format("unresolved {}", 200 - kept));
  }
}

TEST(Neighbours, APacketIsNotSentWhenItsAnswerIsReadTooLate) {
  Edge edge;
  edge.send(kWest, udp({"10.1.0.1", "198.51.100.77"}));
  edge.now += 1min;  // the host is paused
  edge.send(arp(Edge::hop_on(kEast), wire::ArpOperation::reply, ip("198.51.100.77"), ip("198.51.100.1")));
  EXPECT_EQ(edge.forwarder.meters().forwarded, 0u);
}

TEST(Neighbours, APacketThatComesAfterTheLastRequestGetsOneOfItsOwn) {
  Edge edge;
  eastward(edge, "198.51.100.77");
  edge.run_for(2500ms);
  edge.unanswered.clear();
  edge.stations[ip("198.51.100.77")] = {mac(0x77)};
  EXPECT_THAT(eastward(edge, "198.51.100.77"), ElementsAre());
  edge.run_for(1s);
  EXPECT_THAT(lines(edge, edge.unanswered), Contains(StartsWith("east to 198.51.100.77:")));
}

TEST(Neighbours, FlowsLeaveAGatewayThatFallsSilent) {
  Edge edge;
  edge.stations.erase(ip("100.64.0.1"));
  edge.run_for(15s);
  for (uint16_t port = 1; port < 50; ++port) {
    EXPECT_THAT(lines(edge, edge.send(kWest, udp({"10.1.0.1", "10.9.0.1", port}))),
                ElementsAre(StartsWith("core to 100.64.0.2:")));
  }
}

std::set<std::string> gateways_in_use(Edge& edge) {
  std::set<std::string> gateways;
  for (uint16_t port = 1; port < 50; ++port) {
    const std::string line = lines(edge, edge.send(kWest, udp({"10.1.0.1", "10.9.0.1", port}))).at(0);
    gateways.insert(line.substr(0, line.find(':')));
  }
  return gateways;
}

TEST(Neighbours, FlowsLeaveAGatewayThatAnswersButForwardsNothingAndComeBack) {
  Edge edge;
  edge.stations[ip("100.64.0.1")].forwards = false;
  edge.run_for(12s);
  EXPECT_THAT(gateways_in_use(edge), ElementsAre("core to 100.64.0.2"));
  edge.stations[ip("100.64.0.1")].forwards = true;
  edge.run_for(3s);
  EXPECT_EQ(gateways_in_use(edge).size(), 2);
}

TEST(Neighbours, ADoubtedGatewayIsUsedAgainOnlyOnceItForwards) {
  for (const bool forwards : {true, false}) {
    Edge edge;
    edge.stations[ip("100.64.0.1")].forwards = forwards;
    edge.links.doubt_gateway(edge.now, ip("100.64.0.1").v4());
    edge.run_for(1ms);
    EXPECT_EQ(gateways_in_use(edge).size(), forwards ? 2 : 1);
  }
}

// The first may drop nothing but the probes.
TEST(Neighbours, AGatewayThatReturnsNoProbeIsUsedUnlessAnotherDoes) {
  Edge edge;
  edge.stations[ip("100.64.0.1")].forwards = edge.stations[ip("100.64.0.2")].forwards = false;
  edge.run_for(30s);
  EXPECT_EQ(gateways_in_use(edge).size(), 2);
  edge.stations[ip("100.64.0.2")].forwards = true;
  edge.run_for(30s);
  edge.stations.erase(ip("100.64.0.2"));
  edge.links.doubt_gateway(edge.now, ip("100.64.0.2").v4());
  EXPECT_THAT(gateways_in_use(edge), ElementsAre("core to 100.64.0.1"));
}

TEST(Neighbours, AGatewayIsLackingOnlyWhileAllAreSilent) {
  Edge edge;
  const auto first = edge.stations.extract(ip("100.64.0.1"));
  edge.run_for(14s);
  EXPECT_FALSE(edge.links.lacks_gateway());
  edge.stations.erase(ip("100.64.0.2"));
  edge.run_for(14s);
  EXPECT_TRUE(edge.links.lacks_gateway());
  edge.stations[first.key()] = first.mapped();
  edge.run_for(5s);
  EXPECT_FALSE(edge.links.lacks_gateway());
}

TEST(Neighbours, TheTableIsBoundedAndKeepsRoomForConfiguredOnes) {
  config::Router config = edge_config();
  Edge edge(config);
  for (int host = 1; host <= 5000; ++host, edge.run_for(2ms)) {
    edge.send(solicitation(fmt::format("2001:db8:a::1:{:x}", host).c_str(), "2001:db8:a::1", mac(0x99)));
  }
  EXPECT_EQ(edge.links.neighbours().learned(), forwarding::Neighbours::kMaxLearned);
  config.customer.static_routes.push_back({prefix("10.3.0.0/16"), {ip("198.51.100.3")}});
  edge.configure(config);
  edge.run_for(1ms);
  EXPECT_THAT(eastward(edge, "10.3.0.1"), ElementsAre(StartsWith("east to 198.51.100.3:")));
}

TEST(Neighbours, OneCircuitCannotFillTheTableOfAnother) {
  Edge edge;
  for (int host = 1; host <= 10'000; ++host, edge.run_for(200us))
    edge.send(solicitation(fmt::format("fe80::9:{:x}", host).c_str(), "2001:db8:a::1", mac(0x99)));
  for (int host = 1; host <= 3000; ++host, edge.run_for(1ms))
    edge.send(solicitation(fmt::format("fe80::8:{:x}", host).c_str(), "2001:db8:a::1", mac(0x99)));
  ASSERT_GE(edge.links.neighbours().learned(), forwarding::Neighbours::kMaxLearned);
  for (int host = 100; host < 200; ++host) {
    const std::string address = fmt::format("198.51.100.{}", host);
    edge.stations[ip(address.c_str())] = {mac(0x77)};
    EXPECT_THAT(eastward(edge, address.c_str()), Contains(StartsWith("east to " + address + ":")));
    edge.run_for(20ms);
  }
}

// Whether a request for our address on `circuit` is answered.
bool is_answered(Edge& edge, Vni circuit, const char* from, const char* ours) {
  return !edge.send(arp(Edge::hop_on(circuit), wire::ArpOperation::request, ip(from), ip(ours))).empty();
}

TEST(ControlPackets, AFloodOnOneCircuitLeavesTheOthersTheirShare) {
  config::Router config = edge_config();
  config.customer.limits.control_pps = 500;
  for (const char* flooder : {"192.0.2.2", "192.0.2.99"}) {  // the config names the first
    Edge edge(config);
    int passed = 0;
    for (int tick = 0; tick < 200; ++tick, edge.run_for(20ms)) {
      for (int i = 0; i < 2000; ++i) passed += is_answered(edge, kWest, flooder, "192.0.2.1");
      ASSERT_TRUE(is_answered(edge, kEast, "198.51.100.2", "198.51.100.1")) << flooder;
      ASSERT_TRUE(is_answered(edge, kEast, "198.51.100.99", "198.51.100.1")) << flooder;
      ASSERT_TRUE(is_answered(edge, kCore, "100.64.0.99", "100.64.0.10")) << flooder;
    }
    EXPECT_NEAR(passed, 4 * (500 - 100), 200) << "it borrows what the others leave, and no more";
  }
}

TEST(ControlPackets, AScanOfOneSubnetDoesNotKeepAnotherFromResolving) {
  Edge edge;
  for (int host = 1; host <= 3000; ++host)
    edge.send(kEast, udp({"2001:db8:b::2", fmt::format("2001:db8:a::1:{:x}", host).c_str()}));
  EXPECT_THAT(eastward(edge, "198.51.100.77"), Contains("east to all: arp 1 198.51.100.1 > 198.51.100.77"));
  edge.stations[ip("198.51.100.77")] = {mac(0x77)};
  edge.run_for(1500ms);
  EXPECT_THAT(lines(edge, edge.unanswered), Contains(StartsWith("east to 198.51.100.77:")))
      << "its packet waited";
}

TEST(ControlPackets, AScanOfASubnetDoesNotKeepAnotherCircuitFromItsHosts) {
  Edge edge;
  for (int host = 1; host <= 3000; ++host) {
    edge.run_for(300us);
    edge.send(kEast, udp({"2001:db8:b::2", fmt::format("2001:db8:b::1:{:x}", host).c_str()}));
  }
  EXPECT_THAT(eastward(edge, "198.51.100.77"), Contains("east to all: arp 1 198.51.100.1 > 198.51.100.77"));
  edge.stations[ip("198.51.100.77")] = {mac(0x77)};
  edge.run_for(1500ms);
  EXPECT_THAT(lines(edge, edge.unanswered), Contains(StartsWith("east to 198.51.100.77:")))
      << "its packet waited";
}

TEST(Neighbours, AnnouncementsAreRepeatedOnEveryCircuit) {
  Edge edge;
  edge.links.announce(edge.now);
  edge.run_for(10s);
  for (const char* line :
       {"core to all: arp 1 100.64.0.10 > 100.64.0.10", "east to all: arp 1 198.51.100.1 > 198.51.100.1",
        "west to all: icmp 136/0 2001:db8:a::1 > ff02::1"}) {
    EXPECT_EQ(std::ranges::count(lines(edge, edge.unanswered), line), 6) << line;
  }
}

TEST(Neighbours, ANewCircuitAddressOrSwitchIsAnnounced) {
  config::Router config = edge_config();
  const config::Circuit east = config.customer.circuits[1];
  config.customer.circuits.pop_back();
  Edge edge(config);
  const auto announcements = [&] {
    edge.unanswered.clear();
    edge.configure(config);
    edge.run_for(10s);
    return std::ranges::count(lines(edge, edge.unanswered), "east to all: arp 1 198.51.100.1 > 198.51.100.1");
  };
  config.customer.circuits.push_back(east);
  EXPECT_EQ(announcements(), 6);
  config.customer.circuits[1].rate_kbps = 1000;
  EXPECT_EQ(announcements(), 0);
  config.customer.circuits[1].addresses.push_back(prefix("198.51.101.1/24"));
  EXPECT_EQ(announcements(), 6);
  config.customer.circuits[1].switches.push_back({{0x0b000000}, 4789});
  EXPECT_EQ(announcements(), 6);
}

TEST(Neighbours, ANewCircuitIsAnnouncedAloneUnlessAllAreDue) {
  for (const bool has_new_gate : {false, true}) {
    config::Router config = edge_config();
    const config::Circuit east = config.customer.circuits[1];
    config.customer.circuits.pop_back();
    Edge edge(config);
    edge.run_for(10s);
    edge.unanswered.clear();
    if (has_new_gate) edge.links.announce(edge.now);
    config.customer.circuits.push_back(east);
    edge.configure(config);
    edge.run_for(10s);
    const auto sent = lines(edge, edge.unanswered);
    EXPECT_EQ(std::ranges::count(sent, "east to all: arp 1 198.51.100.1 > 198.51.100.1"), 6);
    EXPECT_EQ(std::ranges::count(sent, "west to all: arp 1 192.0.2.1 > 192.0.2.1"), has_new_gate ? 6 : 0);
  }
}

config::Router with_switches(uint32_t count) {
  config::Router config = edge_config();
  for (config::Circuit& circuit : config.customer.circuits) {
    for (uint32_t n = circuit.switches.size(); n < count; ++n)
      circuit.switches.push_back({{0x0b000000 + n}, 4789});
  }
  return config;
}

TEST(Neighbours, AnnouncementsForManySwitchesAreSpreadOutAndEachCircuitsFirstGoFirst) {
  for (const uint32_t circuits : {20, 110}) {
    config::Router config = with_switches(256);
    config::Circuit more = config.customer.circuits[0];
    for (uint32_t n = 0; n < circuits; ++n) {
      more.vni = Vni{1000 + n};
      more.addresses.clear();
      for (uint32_t k = 0; k < 16; ++k)
        more.addresses.push_back(prefix(fmt::format("11.{}.{}.1/24", n, k).c_str()));
      config.customer.circuits.push_back(more);
    }
    Edge edge(config);
    edge.run_for(1min);
    edge.links.announce(edge.now);
    std::map<Buffer, int> times;
    std::set<Vni> reached;
    for (int ms = 0; ms < 40'000; ms += 10) {
      edge.unanswered.clear();
      edge.run_for(10ms);
      ASSERT_LE(edge.unanswered.size(), circuits / 2 + 3);
      for (const Sent& sent : edge.unanswered) {
        if (raw(sent.port.vni) < 1000) continue;
        ++times[sent.bytes];
        if (ms < 300) reached.insert(sent.port.vni);
      }
    }
    EXPECT_EQ(reached.size(), circuits);
    EXPECT_EQ(times.size(), 16 * circuits);
    EXPECT_THAT(times, testing::Each(testing::Pair(testing::_, 6)));
  }
}

TEST(Neighbours, FewerAreAskedForOnACircuitOfManySwitches) {
  const auto asked_in_scan = [](uint32_t switches) {
    Edge edge(with_switches(switches));
    size_t asked = 0;
    for (int host = 10; host < 210; ++host)
      asked += edge.send(kWest, udp({"10.1.0.1", fmt::format("198.51.100.{}", host).c_str()})).size();
    return asked;
  };
  EXPECT_EQ(asked_in_scan(32), asked_in_scan(1));
  EXPECT_LT(asked_in_scan(256), asked_in_scan(1) / 4);
}

TEST(Neighbours, StayWithTheirCircuitWhenAnotherIsRemoved) {
  config::Router config = edge_config();
  Edge edge(config);
  eastward(edge, "10.2.0.1");
  edge.stations.erase(ip("2001:db8:b::2"));
  config.customer.circuits.erase(config.customer.circuits.begin());
  config.customer.static_routes = {{prefix("2001:db8:200::/48"), {ip("2001:db8:b::2")}}};
  edge.configure(config);
  EXPECT_EQ(edge.send(kEast, udp({"2001:db8:b::3", "2001:db8:200::1"})).size(), 1u);
  EXPECT_EQ(edge.forwarder.meters().forwarded, 2u);
}

// An anycast or proxied address is advertised without the Override flag (RFC 4861, 7.2.4 and 7.2.7).
void answer_without_override(Edge& edge, const IpAddress& target, const MacAddress& own, Duration duration) {
  for (const Time end = edge.now + duration; edge.now < end;) {
    edge.run_for(100ms);
    for (const Sent& frame : std::exchange(edge.unanswered, {})) {
      const auto packet = wire::parse_ip(frame.ethernet());
      const auto request = packet ? wire::parse_nd(*packet) : std::nullopt;
      const MacAddress to = frame.ethernet().destination;
      if (!request || request->target != target || (to != own && !to.is_multicast())) continue;
      Capture out;
      wire::add_nd_frame(out, {{kEast, kSwitch}, own, kOurMac}, ip("fe80::7"), packet->source,
                         {wire::NdType::advertisement, wire::kNdRouter | wire::kNdSolicited, target, own});
      edge.send(out.take().front());
    }
  }
}

TEST(AnycastNeighbour, IsFoundAgainWhenAnotherRouterAnswersForIt) {
  const IpAddress anycast = ip("2001:db8:b::99");
  config::Router config = edge_config();
  config.customer.static_routes.push_back({prefix("2001:db8:300::/48"), {anycast}});
  Edge edge(config);
  const auto next_hop = [&] {
    return to_string(
        edge.send(kWest, udp({"2001:db8:100::1", "2001:db8:300::1"})).at(0).ethernet().destination);
  };
  answer_without_override(edge, anycast, mac(0x41), 10s);
  ASSERT_EQ(next_hop(), to_string(mac(0x41)));

  answer_without_override(edge, anycast, mac(0x42), 1h);
  EXPECT_EQ(next_hop(), to_string(mac(0x42)));
}

}  // namespace
}  // namespace perch::test
