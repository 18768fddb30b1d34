#include <gmock/gmock.h>

#include "edge.h"

namespace perch::test {
namespace {

using testing::MatchesRegex;

struct Case {
  const char* name;
  Vni circuit;
  Buffer packet;
  std::string drops;
  const char* output;  // a regular expression
};

void check(const config::Router& config, const std::vector<Case>& cases) {
  for (const Case& c : cases) {
    Edge edge(config);
    std::string output;
    for (const Sent& frame : edge.send(c.circuit, c.packet)) output += edge.describe(frame);
    EXPECT_EQ(edge.drops(), c.drops.empty() ? "" : c.drops + " 1") << c.name;
    EXPECT_THAT(output, MatchesRegex(c.output)) << c.name;
  }
}

Buffer from_backbone(const Buffer& inner, uint32_t label = 100) {
  return labelled("203.0.113.9", "100.64.0.10", label, inner);
}

Buffer damaged(Buffer packet, size_t at) {
  packet[at] ^= 1;
  return packet;
}

// clang-format off
TEST(Packets, AreForwarded) {
  check(edge_config(), {
    {"IPv4", kWest, udp({"10.1.0.1", "10.2.0.1"}), "", "east to 198.51.100.2: udp 10.1.0.1 > 10.2.0.1 ttl 63"},
    {"IPv6", kWest, udp({"2001:db8:100::1", "2001:db8:200::1"}), "", "east to 2001:db8:b::2: udp .* ttl 63"},
    {"to a host that is not yet resolved", kWest, udp({"10.1.0.1", "198.51.100.3"}), "", "east to 198.51.100.3: udp .* ttl 63"},
    {"the same in IPv6", kWest, udp({"2001:db8:100::1", "2001:db8:b::3"}), "", "east to 2001:db8:b::3: udp .* ttl 63"},
    {"to the backbone", kWest, udp({"10.1.0.1", "10.9.0.1"}), "", "core to 100.64.0.[12]: label 200 at 203.0.113.9, udp 10.1.0.1 > 10.9.0.1 ttl 63"},
    {"IPv6 to the backbone", kWest, udp({"2001:db8:100::1", "2001:db8:900::1"}), "", "core to .*: label 200 at 203.0.113.9, udp 2001.*"},
    {"from the backbone", kCore, from_backbone(udp({"10.9.0.1", "10.1.0.1"})), "", "west to 192.0.2.2: udp 10.9.0.1 > 10.1.0.1 ttl 63"},
    {"as large as fits under a label", kWest, udp({.from = "10.1.0.1", .to = "10.9.0.1", .size = 1468}), "", "core to .*"},
    {"the customer's own tunnel", kWest, udp({"10.1.0.1", "10.2.0.1", 6635}), "", "east to .*"},
  });
}

Buffer syn(uint8_t to_port) {
  const wire::IpHeader header{ip("192.0.2.2"), ip("192.0.2.1"), wire::Protocol::tcp, 64};
  Buffer segment{0xc0, 0, 0, to_port, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0};
  Writer(MutableBytes(segment).subspan(16)).u16(wire::transport_checksum(header, segment));
  return packet_of(header, segment);
}

TEST(Packets, AreAnswered) {
  check(edge_config(), {
    {"ping", kWest, icmp("10.1.0.1", "192.0.2.1", wire::kEchoRequest), "", "west to sender: icmp 0/0 192.0.2.1 > 10.1.0.1"},
    {"ping to another circuit", kWest, icmp("2001:db8:a::2", "2001:db8:b::1", wire::kEchoRequest), "", "west to sender: icmp 129/0 2001:db8:b::1 > 2001:db8:a::2"},
    {"ping to link-local", kWest, icmp("fe80::9", "fe80::ff:fe00:ee", wire::kEchoRequest), "", "west to sender: icmp 129/0 fe80::ff:fe00:ee > fe80::9"},
    {"ping from the backbone", kCore, from_backbone(icmp("10.9.0.1", "192.0.2.1", wire::kEchoRequest)), "", "core to .*: label 200 .*, icmp 0/0 192.0.2.1 > 10.9.0.1"},
    {"ping on the core", kCore, icmp("100.64.0.1", "100.64.0.10", wire::kEchoRequest), "", "core to sender: icmp 0/0 100.64.0.10 > 100.64.0.1"},
    {"last hop", kWest, udp({.from = "10.1.0.1", .to = "10.2.0.1", .ttl = 1}), "ttl_expired", "west to sender: icmp 11/0 192.0.2.1 > 10.1.0.1"},
    {"last hop in IPv6", kWest, udp({.from = "2001:db8:100::1", .to = "2001:db8:200::1", .ttl = 1}), "ttl_expired", "west to sender: icmp 3/0 2001:db8:a::1 > .*"},
    {"last hop from the backbone", kCore, from_backbone(udp({.from = "10.9.0.1", .to = "10.2.0.1", .ttl = 1})), "ttl_expired", "core to .*: label 200 .*, icmp 11/0 198.51.100.1 > 10.9.0.1"},
    {"traceroute to us", kWest, udp({.from = "10.1.0.1", .to = "198.51.100.1", .ttl = 1}), "closed_port", "west to sender: icmp 3/3 198.51.100.1 > 10.1.0.1"},
    {"TCP that is not BGP's", kWest, syn(80), "closed_port", "west to sender: icmp 3/3 192.0.2.1 > 192.0.2.2"},
    {"no route", kWest, udp({"10.1.0.1", "10.7.0.1"}), "no_route", "west to sender: icmp 3/0 .*"},
    {"no route in IPv6", kWest, udp({"2001:db8:100::1", "2001:db8:700::1"}), "no_route", "west to sender: icmp 1/0 .*"},
    {"too big", kWest, udp({.from = "10.1.0.1", .to = "10.9.0.1", .size = 1469}), "too_big", "west to sender: icmp 3/4 mtu 1468 .*"},
    {"too big in IPv6", kWest, udp({.from = "2001:db8:100::1", .to = "2001:db8:200::1", .size = 1501}), "too_big", "west to sender: icmp 2/0 mtu 1500 .*"},
    {"never an error for an error", kWest, icmp("10.1.0.1", "10.2.0.1", wire::kNoRoute, 1), "ttl_expired", ""},
    {"nor for a later fragment", kWest, udp({.from = "10.1.0.1", .to = "10.7.0.1", .fragmentation = 9}), "no_route", ""},
  });
}

TEST(Packets, AreRefused) {
  check(edge_config(), {
    {"blackhole", kWest, udp({"10.1.0.1", "10.2.66.1"}), "blackhole", ""},
    {"bad header", kWest, damaged(udp({"10.1.0.1", "10.2.0.1"}), 8), "malformed", ""},
    {"bad checksum, for us", kWest, damaged(udp({"10.1.0.1", "192.0.2.1"}), 40), "bad_checksum", ""},
    {"loopback source", kWest, udp({"127.0.0.1", "10.2.0.1"}), "martian", ""},
    {"link-local source", kWest, udp({"fe80::1", "2001:db8:200::1"}), "martian", ""},
    {"multicast", kWest, udp({"10.1.0.1", "224.0.0.5"}), "not_for_us", ""},
    {"fragment for us", kWest, udp({.from = "10.1.0.1", .to = "192.0.2.1", .fragmentation = wire::kMoreFragments}), "fragment_for_us", ""},
    {"no such circuit", Vni{77}, udp({"10.1.0.1", "10.2.0.1"}), "unknown_circuit", ""},
  });
}

TEST(Packets, NeverCrossBetweenCustomerAndCore) {
  const Buffer inner = udp({"10.9.0.1", "10.2.0.1"});
  check(edge_config(), {
    {"a label from a customer", kWest, labelled("10.1.0.1", "192.0.2.1", 100, inner), "labelled", ""},
    {"the same to our core address", kWest, from_backbone(inner), "no_route", "west to sender: icmp 3/0 192.0.2.1 .*"},
    {"a label under a label", kCore, from_backbone(labelled("10.9.0.1", "192.0.2.1", 100, inner)), "labelled", ""},
    {"a customer to a reflector", kWest, udp({"10.1.0.1", "100.64.0.3"}), "no_route", "west to .*"},
    {"a customer pings our core address", kWest, icmp("10.1.0.1", "100.64.0.10", wire::kEchoRequest), "no_route", "west to sender: icmp 3/0 .*"},
    {"another customer's label", kCore, from_backbone(inner, 101), "wrong_label", ""},
    {"no label", kCore, inner, "not_for_us", ""},
    {"the core pings a circuit", kCore, icmp("100.64.0.1", "192.0.2.1", wire::kEchoRequest), "not_for_us", ""},
  });
  Edge edge;
  EXPECT_TRUE(edge.send(frame_of(Edge::hop_on(kWest), wire::EtherType::mpls, inner)).empty());
  EXPECT_EQ(edge.drops(), "labelled 1");
}

TEST(Packets, AreFiltered) {
  using config::AclAction;
  config::Router config = edge_config();
  config.customer.acls = {
    {"in", {{.action = AclAction::deny, .protocol = 17, .destination_port = {{53, 54}}}, {.source = prefix("10.0.0.0/8")}}},
    {"out", {{.action = AclAction::deny, .destination = prefix("10.2.7.0/24")}, {}}}};
  config.customer.circuits[0].acl_in = "in";
  config.customer.circuits[0].urpf = config::Urpf::strict;
  config.customer.circuits[1].acl_out = "out";
  config.customer.circuits[1].urpf = config::Urpf::loose;
  check(config, {
    {"permitted", kWest, udp({"10.1.0.1", "10.2.0.1", 55}), "", "east to .*"},
    {"denied port", kWest, udp({"10.1.0.1", "10.2.0.1", 54}), "acl_in", "west to sender: icmp 3/13 .*"},
    {"no rule matches", kWest, udp({"192.0.2.2", "10.2.0.1"}), "acl_in", "west to sender: icmp 3/13 .*"},
    {"a later fragment has no ports", kWest, udp({.from = "10.1.0.1", .to = "10.2.0.1", .port = 54, .fragmentation = 9}), "", "east to .*"},
    {"ports cut off", kWest, packet_of({ip("10.1.0.1"), ip("10.2.0.1"), wire::Protocol::udp}, Buffer{0, 1}), "acl_in", "west to .*"},
    {"denied on the way out", kCore, from_backbone(udp({"10.9.0.1", "10.2.7.1"})), "acl_out", "core to .* icmp 3/13 .*"},
    {"strict: source elsewhere", kWest, udp({"10.9.0.1", "10.2.0.1"}), "urpf", ""},
    {"loose: source elsewhere", kEast, udp({"10.9.0.1", "10.1.0.1"}), "", "west to .*"},
    {"loose: source unknown", kEast, udp({"10.7.0.1", "10.1.0.1"}), "urpf", ""},
    {"loose: source blackholed", kEast, udp({"10.2.66.1", "10.1.0.1"}), "urpf", ""},
  });
}
// clang-format on

TEST(Packets, ThatAreTooBigAreNeverAnsweredFromALinkLocalAddress) {
  const auto answer_with = [](bool other_circuit) {
    config::Router config = edge_config();
    config.customer.circuits[0].addresses = {prefix("169.254.0.1/30")};
    config.customer.circuits[0].mtu = 1000;
    config.customer.circuits.resize(other_circuit ? 2 : 1);
    config.customer.static_routes = {{prefix("10.1.0.0/16"), {ip("169.254.0.2")}}};
    Edge edge(config);
    const Buffer packet = udp({.from = "10.9.0.1", .to = "10.1.0.1", .size = 1200});
    return edge.describe(edge.send(kCore, labelled("203.0.113.9", "100.64.0.10", 100, packet)).at(0));
  };
  EXPECT_TRUE(answer_with(true).ends_with("mtu 1000 198.51.100.1 > 10.9.0.1"));
  EXPECT_TRUE(answer_with(false).ends_with("mtu 1000 10.1.0.1 > 10.9.0.1"));
}

TEST(Packets, AreFragmentedIfTheyMayBe) {
  Edge edge;
  const Buffer whole = udp({.from = "10.1.0.1", .to = "10.2.0.1", .size = 4000, .fragmentation = 0});
  const std::vector<Sent> fragments = edge.send(kWest, whole);
  ASSERT_EQ(fragments.size(), 3u);
  Buffer payload;
  for (const Sent& fragment : fragments) {
    const wire::IpPacket packet = fragment.packet();
    EXPECT_LE(packet.bytes.size(), 1500u);
    EXPECT_EQ(packet.ttl, 63);
    EXPECT_EQ(packet.fragmentation,
              payload.size() / 8 | (&fragment == &fragments.back() ? 0 : wire::kMoreFragments));
    append(payload, packet.payload);
  }
  EXPECT_EQ(payload, copy_of(wire::parse_ip(whole)->payload));
}

TEST(Packets, OfOneFlowTakeOnePathAndFlowsTakeAll) {
  config::Router config = edge_config();
  config.customer.max_paths = 2;
  config.customer.static_routes.push_back({prefix("10.3.0.0/16"), {ip("198.51.100.2"), ip("198.51.100.3")}});
  Edge edge(config);
  for (const char* to : {"10.3.0.1", "10.9.0.1"}) {
    std::map<MacAddress, int> flows;
    for (uint16_t port = 1; port <= 1000; ++port) {
      const MacAddress path = edge.send(kWest, udp({"10.1.0.1", to, port})).at(0).ethernet().destination;
      EXPECT_EQ(edge.send(kWest, udp({.from = "10.1.0.1", .to = to, .port = port, .ttl = 9, .size = 300}))
                    .at(0)
                    .ethernet()
                    .destination,
                path);
      ++flows[path];
    }
    ASSERT_EQ(flows.size(), 2u) << to;
    EXPECT_NEAR(flows.begin()->second, 500, 60) << to;
  }
}

size_t answered_in_ten_seconds(Edge& edge, const Buffer& packet) {
  size_t frames = 0;
  for (int i = 0; i < 50'000; ++i, edge.run_for(200us)) frames += edge.send(kWest, packet).size();
  return frames;
}

TEST(Limits, ThePolicerPassesTheContractedRateAndCountsTheRest) {
  config::Router config = edge_config();
  config.customer.circuits[0].rate_kbps = 8000;
  Edge edge(config);
  const size_t passed =
      answered_in_ten_seconds(edge, udp({.from = "10.1.0.1", .to = "10.2.0.1", .size = 986}));
  EXPECT_NEAR(passed, 10'000 + 500, 2);  // and one burst
  EXPECT_EQ(edge.drops(), fmt::format("policer {}", 50'000 - passed));
  EXPECT_EQ(edge.forwarder.meters().forwarded, passed);
}

TEST(Limits, ErrorsAreLimitedButDoNotStarvePathMtuDiscovery) {
  Edge edge;
  EXPECT_NEAR(answered_in_ten_seconds(edge, udp({"10.1.0.1", "10.7.0.1"})), 5000 + 100, 2);
  while (!edge.send(kWest, udp({"10.1.0.1", "10.7.0.1"})).empty()) continue;
  EXPECT_EQ(edge.send(kWest, udp({.from = "10.1.0.1", .to = "10.2.0.1", .size = 1600})).size(), 1u);
}

TEST(Limits, OneCircuitDoesNotUseUpTheErrorsOfAnother) {
  Edge edge;
  for (const size_t size : {100, 1600}) {
    const char* nowhere = "10.7.0.1";
    while (
        !edge.send(kWest, udp({.from = "10.1.0.1", .to = size == 100 ? nowhere : "10.2.0.1", .size = size}))
             .empty())
      continue;
    EXPECT_EQ(
        edge.send(kEast, udp({.from = "10.2.0.1", .to = size == 100 ? nowhere : "10.1.0.1", .size = size}))
            .size(),
        1u)
        << size;
  }
}

TEST(Limits, OnePeDoesNotUseUpTheAnswersOfAnother) {
  config::Router config = edge_config();
  config.customer.vpn.tunnel_sources = {prefix("203.0.113.0/24")};
  for (const Buffer& packet : {udp({.from = "10.9.0.1", .to = "10.1.0.1", .size = 1600}),
                               udp({.from = "10.9.0.1", .to = "10.1.0.1", .ttl = 1}),
                               icmp("10.9.0.1", "192.0.2.1", wire::kEchoRequest)}) {
    Edge edge(config);
    while (!edge.send(kCore, from_backbone(packet)).empty()) continue;
    for (const char* other : {"203.0.113.8", "203.0.113.25"})
      EXPECT_EQ(edge.send(kCore, labelled(other, "100.64.0.10", 100, packet)).size(), 1u) << other;
  }
}

TEST(Limits, OneCircuitDoesNotUseUpTheEchoesOfAnother) {
  Edge edge;
  while (!edge.send(kWest, icmp("10.1.0.1", "192.0.2.1", wire::kEchoRequest)).empty()) continue;
  EXPECT_EQ(edge.send(kEast, icmp("10.2.0.1", "198.51.100.1", wire::kEchoRequest)).size(), 1u);
}

TEST(Limits, AFloodFromStrangersLeavesRoomForTheCustomersRouters) {
  Edge edge;
  const auto ask = [&](const char* sender) {
    return edge.send(arp(Edge::hop_on(kWest), wire::ArpOperation::request, ip(sender), ip("192.0.2.1")))
        .size();
  };
  size_t answered = 0;
  for (int i = 0; i < 100'000; ++i) answered += ask("192.0.2.77");
  EXPECT_NEAR(answered, 1000, 2);
  EXPECT_EQ(ask("192.0.2.2"), 1u);
}

TEST(Limits, AStrangersSynsLeaveRoomForTheCustomersRoutersUnderALowLimit) {
  config::Router config = edge_config();
  config.customer.limits.control_pps = 500;
  Edge edge(config);
  const wire::IpHeader header{ip("10.1.0.1"), ip("192.0.2.1"), wire::Protocol::tcp};
  Buffer syn{0xc0, 0, 0, 179, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0};
  store_be(&syn[16], wire::transport_checksum(header, syn));
  for (int i = 0; i < 1000; ++i) edge.send(kWest, packet_of(header, syn));
  EXPECT_THAT(edge.drops(), testing::StartsWith("control_limit"));
  EXPECT_THAT(
      edge.send(arp(Edge::hop_on(kWest), wire::ArpOperation::request, ip("192.0.2.2"), ip("192.0.2.1"))),
      testing::SizeIs(1));
}

TEST(BetweenPes, APacketFromTheBackboneFollowsThePathThatIsOfferedInThePlaceOfAWithheldOne) {
  Edge edge;
  const Buffer packet = udp({"10.1.0.1", "10.9.0.1"});
  const Buffer tunnelled = labelled("203.0.113.9", "100.64.0.10", 100, packet);
  const auto router =
      edge.table.add_peer(ip("198.51.100.2"), routing::Protocol::ebgp, {routing::Policy::accept_all()});
  const auto announce_worse_path = [&] {
    routing::Attributes worse;
    worse.origin = routing::Origin::incomplete;
    const Prefix route = prefix("10.9.0.0/16");
    edge.table.announce(router, {.next_hop = {routing::NextHop::Kind::neighbour, ip("198.51.100.2"), kEast}},
                        worse, {&route, 1});
  };
  announce_worse_path();
  EXPECT_EQ(edge.send(kCore, tunnelled).at(0).port.vni, kCore);

  edge.table.mark_stale(router, Family::ipv4);
  edge.table.withhold_received();
  EXPECT_EQ(edge.send(kCore, tunnelled).at(0).port.vni, kCore);

  announce_worse_path();
  EXPECT_EQ(edge.send(kCore, tunnelled).at(0).port.vni, kEast);
  EXPECT_EQ(edge.send(kWest, packet).at(0).port.vni, kCore);
}

// 1 kbit/s is how a circuit is throttled, as 0 is unlimited.
TEST(RaisedPolicer, PassesPacketsAtOnce) {
  config::Router config = edge_config();
  config.customer.circuits[0].rate_kbps = 1;
  Edge edge(config);
  const auto passes = [&] {
    return !edge.send(kWest, udp({.from = "10.1.0.1", .to = "10.2.0.1", .size = 1500})).empty();
  };
  ASSERT_TRUE(passes());

  config.customer.circuits[0].rate_kbps = 100'000;
  edge.configure(config);
  const Time raised_at = edge.now;
  while (!passes() && edge.now < raised_at + 1min) edge.run_for(10ms);
  EXPECT_LE(to_seconds(edge.now - raised_at), 0.2);
}

}  // namespace
}  // namespace perch::test
