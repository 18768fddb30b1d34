// What hosts on a circuit need of their router: a DHCP relay, and router advertisements.

#include <set>

#include <gmock/gmock.h>

#include "edge.h"
#include "wire/dhcp.h"

namespace perch::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr MacAddress kClient = mac(0x99);

Buffer datagram(std::string_view from, std::string_view to, const Buffer& message) {
  const wire::IpHeader header{ip(from), ip(to), wire::Protocol::udp};
  Buffer bytes(wire::kUdpHeaderBytes + message.size());
  Writer out(bytes);
  wire::write_udp(out, 68, wire::dhcp_server_port(header.family()), message.size());
  out.bytes(message);
  wire::seal_udp(header, bytes);
  return packet_of(header, bytes);
}

Buffer discover() {
  Buffer message{1, 1, 6};
  message.resize(236);
  std::ranges::copy(kClient.octets, &message[28]);
  append(message, Buffer{99, 130, 83, 99, 53, 1, 1, 255});
  return message;
}

Sent broadcast_on(Vni circuit, const Buffer& packet) {
  return frame_of({{circuit, kSwitch}, kClient, MacAddress::broadcast()}, packet);
}

Buffer message_in(const Sent& frame) {
  return copy_of(frame.packet().payload.subspan(wire::kUdpHeaderBytes));
}

config::Router relaying_to(std::vector<IpAddress> servers) {
  config::Router config = edge_config();
  config.customer.circuits[0].dhcp_relay = std::move(servers);
  return config;
}

TEST(DhcpRelay, AsksEveryServerAndNamesTheCircuit) {
  Edge edge(relaying_to({ip("10.2.0.5"), ip("10.9.0.5"), ip("172.31.0.5")}));
  const std::vector<Sent> sent =
      edge.send(broadcast_on(kWest, datagram("0.0.0.0", "255.255.255.255", discover())));
  ASSERT_EQ(sent.size(), 2);
  EXPECT_THAT(edge.describe(sent[0]), HasSubstr("east to 198.51.100.2: udp 192.0.2.1 > 10.2.0.5"));
  EXPECT_EQ(sent[1].port.vni, kCore);
  Buffer reply = message_in(sent[0]);
  EXPECT_EQ(wire::relay_address_in(Family::ipv4, reply), ip("192.0.2.1"));
  EXPECT_THAT(copy_of(Bytes(reply).last(9)), ElementsAre(82, 6, 1, 4, 'w', 'e', 's', 't', 255));

  reply[0] = 2;
  std::ranges::copy(ip("192.0.2.77").bytes(), &reply[16]);
  const Sent offer = edge.send(kEast, datagram("10.2.0.5", "192.0.2.1", reply)).at(0);
  EXPECT_EQ(offer.port.vni, kWest);
  EXPECT_EQ(offer.ethernet().destination, kClient);
  EXPECT_EQ(offer.packet().destination, ip("192.0.2.77"));
  EXPECT_THAT(copy_of(offer.packet().payload.last(9)), ElementsAre(0, 0, 0, 0, 0, 0, 0, 0, 255));

  reply[10] = 0x80;
  EXPECT_EQ(edge.send(kEast, datagram("10.2.0.5", "192.0.2.1", reply)).at(0).ethernet().destination,
            MacAddress::broadcast());
  EXPECT_EQ(edge.drops(), "");
  EXPECT_THAT(edge.send(kEast, datagram("10.2.0.6", "192.0.2.1", reply)), IsEmpty());
  EXPECT_EQ(edge.drops(), "closed_port 1");
}

TEST(DhcpRelay, TakesAReplyOnlyAtItsRelayAddressAndFromWhereTheServerIs) {
  config::Router config = relaying_to({ip("198.51.100.2"), ip("10.9.0.5")});
  config.customer.public_prefixes = {prefix("192.0.2.0/24")};
  config.customer.circuits[1].urpf = config::Urpf::strict;
  Edge edge(config);
  Buffer reply = discover();
  reply[0] = 2;
  std::ranges::copy(ip("192.0.2.1").bytes(), &reply[24]);
  const Buffer near = datagram("198.51.100.2", "192.0.2.1", reply);
  const Buffer far = datagram("10.9.0.5", "192.0.2.1", reply);
  const auto tunnelled = [&](const char* pe, uint32_t label, const Buffer& packet) {
    return edge.send(kCore, labelled(pe, "100.64.0.10", label, packet)).size();
  };
  EXPECT_EQ(edge.send(kEast, near).size(), 1);
  EXPECT_EQ(tunnelled("203.0.113.9", 100, far), 1);

  EXPECT_THAT(edge.send(kEast, datagram("198.51.100.2", "198.51.100.1", reply)), IsEmpty());
  EXPECT_THAT(edge.send(kWest, near), IsEmpty());
  EXPECT_THAT(edge.send(kEast, far), IsEmpty());
  EXPECT_EQ(tunnelled("203.0.113.9", 100, near), 0);
  EXPECT_EQ(tunnelled("203.0.113.9", 101, far), 0);
}

TEST(DhcpRelay, IgnoresOtherCircuitsLoopsAndFloods) {
  Edge edge(relaying_to({ip("10.2.0.5")}));
  const auto relayed = [&](Vni circuit, const Buffer& message) {
    return edge.send(broadcast_on(circuit, datagram("0.0.0.0", "255.255.255.255", message))).size();
  };
  EXPECT_EQ(relayed(kEast, discover()), 0);
  EXPECT_EQ(relayed(kCore, discover()), 0);
  EXPECT_EQ(relayed(kWest, {1, 1, 6}), 0);
  Buffer travelled = discover();
  travelled[3] = 17;
  EXPECT_EQ(relayed(kWest, travelled), 0);
  size_t count = 0;
  for (int request = 0; request < 3000; ++request) count += relayed(kWest, discover());
  EXPECT_NEAR(count, 1000, 1);
}

struct Advertised {
  IpAddress source;
  uint16_t lifetime_s = 0;
  std::map<Prefix, uint32_t> valid_s;
  std::map<IpAddress, uint32_t> first_dns_server_s;
};

std::vector<Advertised> advertisements_among(const std::vector<Sent>& frames) {
  std::vector<Advertised> found;
  for (const Sent& frame : frames) {
    const auto packet = wire::parse_ip(frame.ethernet());
    const auto message = packet ? wire::parse_icmp(*packet) : std::nullopt;
    if (!message || message->kind.type != 134) continue;
    EXPECT_EQ(frame.port.vni, kWest);
    Advertised& each =
        found.emplace_back(Advertised{packet->source, static_cast<uint16_t>(message->parameter)});
    for (Bytes rest = message->body.subspan(8); !rest.empty(); rest = rest.subspan(size_t{8} * rest[1])) {
      if (rest[0] == 25)
        each.first_dns_server_s[IpAddress::from(Family::ipv6, rest.subspan(8))] = load_be<uint32_t>(&rest[4]);
      if (rest[0] == 3)
        each.valid_s[{IpAddress::from(Family::ipv6, rest.subspan(16)), rest[2]}] =
            load_be<uint32_t>(&rest[4]);
    }
  }
  return found;
}

TEST(RouterAdvertisements, AreRepeatedAndTellOfWhatIsGone) {
  config::Router config = edge_config();
  config::Circuit& west = config.customer.circuits[0];
  Edge edge(config);
  const auto sent_within = [&](Duration duration) {
    edge.unanswered.clear();
    edge.configure(config);
    edge.run_for(duration);
    return advertisements_among(edge.unanswered);
  };
  EXPECT_THAT(sent_within(20s), IsEmpty());

  west.router_advertisements.emplace().interval_s = 30;
  const std::vector<Advertised> regular = sent_within(306s);
  ASSERT_GE(regular.size(), 13);
  EXPECT_LE(regular.size(), 33);
  EXPECT_EQ(regular.back().source, wire::link_local_of(kOurMac));
  EXPECT_EQ(regular.back().lifetime_s, 90);

  west.addresses[1] = prefix("2001:db8:c::1/64");
  const std::map<Prefix, uint32_t> renumbered{{prefix("2001:db8:a::/64"), 0},
                                              {prefix("2001:db8:c::/64"), 30 * 86400}};
  EXPECT_EQ(sent_within(7s).at(0).valid_s, renumbered);

  west.router_advertisements.reset();
  EXPECT_EQ(sent_within(7s).at(0).lifetime_s, 0);
  EXPECT_THAT(sent_within(100s), IsEmpty());
}

TEST(RouterAdvertisements, AnswerOnlyASolicitationFromTheLink) {
  config::Router config = edge_config();
  config.customer.circuits[0].router_advertisements.emplace();
  Edge edge(config);
  edge.run_for(20s);
  const auto answers = [&](Vni circuit, uint8_t hop_limit) {
    const wire::IpHeader header{ip("fe80::99"), ip("ff02::2"), wire::Protocol::icmpv6, hop_limit};
    Buffer payload(wire::kIcmpHeaderBytes);
    wire::write_icmp(payload, header, {{133}});
    return advertisements_among(edge.send(broadcast_on(circuit, packet_of(header, payload)))).size();
  };
  EXPECT_EQ(answers(kWest, 255), 1);
  EXPECT_EQ(answers(kWest, 254), 0);
  EXPECT_EQ(answers(kEast, 255), 0);
}

TEST(RouterAdvertisements, TakeBackTheLastSubnetAndTheDnsServers) {
  config::Router config = edge_config();
  config::Circuit& west = config.customer.circuits[0];
  west.router_advertisements.emplace().dns_servers = {ip("2001:db8::53")};
  Edge edge(config);
  edge.run_for(10s);
  edge.unanswered.clear();
  west.addresses.pop_back();
  west.router_advertisements.reset();
  edge.configure(config);
  edge.run_for(7s);
  const Advertised last = advertisements_among(edge.unanswered).at(2);
  EXPECT_THAT(last.valid_s, ElementsAre(std::pair(prefix("2001:db8:a::/64"), 0)));
  EXPECT_THAT(last.first_dns_server_s, ElementsAre(std::pair(ip("2001:db8::53"), 0)));
}

// As a switch on the west circuit reads them.
std::set<IpAddress> groups_reported_in(const std::vector<Sent>& frames) {
  std::set<IpAddress> groups;
  for (const Sent& frame : frames) {
    const auto packet = wire::parse_ip(frame.ethernet());
    if (frame.port.vni != kWest || !packet || packet->protocol != wire::Protocol::hop_by_hop) continue;
    const Bytes report = packet->payload.subspan(8);
    for (size_t at = report[0] == 131 ? 8 : 12; at < report.size(); at += 20)
      groups.insert(IpAddress::from(Family::ipv6, report.subspan(at)));
  }
  return groups;
}

TEST(MulticastGroups, AreReportedWhenTheyChangeAndWhenASwitchAsks) {
  config::Router config = edge_config();
  Edge edge(config);
  config.customer.circuits[0].dhcp_relay = {ip("2001:db8:b::2")};
  edge.configure(config);
  edge.run_for(2s);
  std::set groups{ip("ff02::1:2"), ip("ff02::1:ff00:1"), ip("ff02::1:ff00:ee")};
  EXPECT_EQ(groups_reported_in(edge.unanswered), groups);

  config.customer.circuits[0].router_advertisements.emplace();
  edge.configure(config);
  edge.run_for(10s);
  groups.insert(ip("ff02::2"));
  const auto answer_to = [&](const char* group, size_t body_bytes) {
    wire::IpHeader header{ip("fe80::99"), wire::kAllNodes, wire::Protocol::icmpv6, 1};
    Buffer body = copy_of(ip(group).bytes());
    body.resize(body_bytes);
    Buffer payload{58, 0, 5, 2, 0, 0, 1, 0};
    payload.resize(8 + wire::kIcmpHeaderBytes + body_bytes);
    wire::write_icmp(MutableBytes(payload).subspan(8), header, {{130}, 0, body});
    header.protocol = wire::Protocol::hop_by_hop;
    return groups_reported_in(edge.send(broadcast_on(kWest, packet_of(header, payload))));
  };
  for (const size_t of_version : {16, 20}) {
    EXPECT_EQ(answer_to("::", of_version), groups);
    EXPECT_THAT(answer_to("ff02::2", of_version), ElementsAre(ip("ff02::2")));
    EXPECT_THAT(answer_to("ff02::fb", of_version), IsEmpty());
  }
}

TEST(DhcpRelay, SendsARequestOnceToEachServerThoughOneMustBeAskedFor) {
  Edge edge(relaying_to({ip("10.2.0.5"), ip("172.31.0.5")}));
  const auto peer =
      edge.table.add_peer(ip("198.51.100.2"), routing::Protocol::ebgp, {routing::Policy::accept_all()});
  const Prefix route = prefix("172.31.0.0/16");
  edge.table.announce(peer, {.next_hop = {routing::NextHop::Kind::neighbour, ip("198.51.100.3"), kEast}}, {},
                      {&route, 1});
  std::vector<IpAddress> asked;
  for (const Sent& frame : edge.send(broadcast_on(kWest, datagram("0.0.0.0", "255.255.255.255", discover()))))
    asked.push_back(frame.packet().destination);
  EXPECT_THAT(asked, ElementsAre(ip("10.2.0.5"), ip("172.31.0.5")));
}

TEST(DhcpRelay, ChargesAReplyForEachSwitchThatGetsACopy) {
  config::Router config = relaying_to({ip("10.2.0.5")});
  for (uint32_t number = 2; number < 256; ++number)
    config.customer.circuits[0].switches.push_back({{number}, 4789});
  Edge edge(config);
  Buffer reply = discover();
  reply[0] = 2;
  std::ranges::copy(ip("192.0.2.1").bytes(), &reply[24]);
  size_t count = 0;
  for (int i = 0; i < 3000; ++i) count += edge.send(kEast, datagram("10.2.0.5", "192.0.2.1", reply)).size();
  EXPECT_NEAR(count, 125, 2);
}

TEST(Broadcasts, InANeighboursNameLeaveMostOfALowLimitToItsSessions) {
  config::Router config = edge_config();
  config.customer.limits.control_pps = 200;
  Edge edge(config);
  const auto request = [&](const MacAddress& to) {
    return edge.send(
        arp({{kWest, kSwitch}, mac(1), to}, wire::ArpOperation::request, ip("192.0.2.2"), ip("192.0.2.1")));
  };
  for (int step = 0; step < 30; ++step) {
    for (int i = 0; i < 500; ++i) request(MacAddress::broadcast());
    ASSERT_EQ(request(kOurMac).size(), 1);
    edge.run_for(100ms);
  }
}

}  // namespace
}  // namespace perch::test
