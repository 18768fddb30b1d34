// Where several machines share an address, an ICMP error must reach the one whose packet it quotes (RFC
// 7690).

#include <set>

#include <gtest/gtest.h>

#include "edge.h"

namespace perch::test {
namespace {

struct Addresses {
  const char* name;
  const char* client;
  const char* router;  // on the way to the client
  const char* anycast_on_circuit;
  const char* anycast_on_backbone;
};

constexpr Addresses kIpv4{"Ipv4", "10.1.0.1", "10.1.9.9", "10.5.0.1", "10.6.0.1"};
constexpr Addresses kIpv6{"Ipv6", "2001:db8:100::1", "2001:db8:100::99", "2001:db8:500::1",
                          "2001:db8:600::1"};
constexpr std::array kAnycastPes{"203.0.113.1", "203.0.113.2"};
constexpr uint16_t kFlows = 40;

config::Router with_equal_cost_routers() {
  config::Router config = edge_config();
  config.customer.max_paths = 2;
  config.customer.static_routes.push_back({prefix("10.5.0.0/16"), {ip("198.51.100.2"), ip("198.51.100.3")}});
  config.customer.static_routes.push_back(
      {prefix("2001:db8:500::/48"), {ip("2001:db8:b::2"), ip("2001:db8:b::3")}});
  return config;
}

Buffer too_big(const char* from, const char* to, Bytes quoted) {
  const wire::IpHeader header{ip(from), ip(to), wire::icmp_protocol(ip(to).family)};
  const wire::IcmpMessage message{wire::kTooBig.in(header.family()), 1280, quoted};
  Buffer payload(message.size());
  wire::write_icmp(payload, header, message);
  return packet_of(header, payload);
}

class IcmpOverEcmp : public testing::TestWithParam<Addresses> {
 protected:
  IcmpOverEcmp() {
    for (const char* pe : kAnycastPes) {
      const auto peer = edge.table.add_peer(ip(pe), routing::Protocol::ibgp, {routing::Policy::accept_all()});
      const routing::Via via{
          .next_hop = {routing::NextHop::Kind::backbone, ip(pe), kCore, config::Label{200}}};
      for (const char* route : {"10.6.0.0/16", "2001:db8:600::/48"})
        edge.table.announce(peer, via, {}, std::array{prefix(route)});
    }
  }

  // The router or the PE that gets what comes of the packet.
  std::string next_hop_of(Vni circuit, const Buffer& packet) {
    const Sent sent = edge.send(circuit, packet).at(0);
    return sent.port.vni == kCore ? to_string(sent.packet().destination)
                                  : to_string(sent.ethernet().destination);
  }

  const Addresses& at = GetParam();
  Edge edge{with_equal_cost_routers()};
};

TEST_P(IcmpOverEcmp, AnErrorInTransitFollowsTheFlowThatItQuotes) {
  for (const char* server : {at.anycast_on_circuit, at.anycast_on_backbone}) {
    std::set<std::string> used;
    for (uint16_t port = 1; port <= kFlows; ++port) {
      const std::string chosen = *used.insert(next_hop_of(kWest, udp({at.client, server, 443, port}))).first;
      Buffer reply = udp({server, at.client, port, 443});
      reply[1] ^= 0x10;  // the traffic class, changed on the way with no new checksum
      const Buffer error =
          too_big(at.router, server, Bytes(reply).first(wire::ip_header_bytes(ip(server).family) + 8));
      EXPECT_EQ(next_hop_of(kWest, error), chosen);
      EXPECT_EQ(next_hop_of(kCore, labelled("203.0.113.9", "100.64.0.10", 100, error)), chosen);
    }
    EXPECT_EQ(used.size(), 2);
  }
}

TEST_P(IcmpOverEcmp, AnErrorThatQuotesTooLittleIsStillForwarded) {
  const Buffer reply = udp({at.anycast_on_circuit, at.client});
  for (size_t size = 0; size < 50; ++size)
    EXPECT_EQ(edge.send(kWest, too_big(at.router, at.anycast_on_circuit, Bytes(reply).first(size))).size(),
              1);
}

TEST_P(IcmpOverEcmp, OurOwnErrorGoesToThePeThatSentThePacketOrElseWithTheFlow) {
  for (uint16_t port = 1; port <= kFlows; ++port) {
    edge.run_for(10ms);  // errors are rate-limited
    const Buffer large = udp(
        {.from = at.anycast_on_backbone, .to = at.client, .port = port, .source_port = 443, .size = 1501});
    for (const char* pe : kAnycastPes)
      EXPECT_EQ(next_hop_of(kCore, labelled(pe, "100.64.0.10", 100, large)), pe);
    EXPECT_EQ(next_hop_of(kCore, labelled("203.0.113.9", "100.64.0.10", 100, large)),
              next_hop_of(kWest, udp({at.client, at.anycast_on_backbone, 443, port})));
  }
}

INSTANTIATE_TEST_SUITE_P(In, IcmpOverEcmp, testing::Values(kIpv4, kIpv6),
                         [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace perch::test
