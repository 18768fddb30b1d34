// An Edge holds every shortcut against the passage of the same frame, in these tests and all others.

#include <gtest/gtest.h>

#include "edge.h"

namespace perch::test {
namespace {

std::vector<Sent> ordinary_frames() {
  std::vector<Sent> frames;
  for (const Udp& spec :
       {Udp{"10.1.0.1", "10.2.0.1"}, Udp{"10.1.0.1", "10.9.0.1"}, Udp{"10.1.0.1", "198.51.100.2"},
        Udp{"2001:db8:100::1", "2001:db8:200::1"}, Udp{"2001:db8:100::1", "2001:db8:900::1"}}) {
    frames.push_back(frame_of(Edge::hop_on(kWest), udp(spec)));
    frames.push_back(frame_of(Edge::hop_on(kCore), labelled("203.0.113.9", "100.64.0.10", 100, udp(spec))));
  }
  return frames;
}

config::Router guarded_config() {
  config::Router config = edge_config();
  config.customer.acls = {
      {"not-one", {{.action = config::AclAction::deny, .source = prefix("10.1.0.0/32")}, {}}},
      {"low-ports", {{.destination_port = config::PortRange{0, 9}}}}};
  config.customer.static_routes[1].via.push_back(ip("198.51.100.3"));
  config.customer.max_paths = 2;
  config.customer.limits.data_pps = 700;
  config::Circuit& west = config.customer.circuits[0];
  west.acl_in = "not-one";
  west.urpf = config::Urpf::strict;
  west.rate_kbps = 200;
  west.priority = {{0}, 50};
  config.customer.circuits[1].rate_out_kbps = 200;
  config.customer.circuits[1].acl_out = "low-ports";
  return config;
}

void mend_ipv4_checksum(Buffer& frame, size_t at) {
  if (frame.size() < at + wire::kIpv4HeaderBytes || frame[at] != 0x45) return;
  store_be<uint16_t>(&frame[at + 10], 0);
  store_be(&frame[at + 10], wire::checksum(Bytes(frame).subspan(at, wire::kIpv4HeaderBytes)));
}

Sent damaged(Sent frame, Random& random) {
  constexpr size_t kHeaderBytes = 90;
  for (uint64_t edits = random.below(3); edits > 0; --edits) {
    uint8_t& byte = frame.bytes[random.below(kHeaderBytes)];
    byte = static_cast<uint8_t>(random.chance(0.5) ? byte ^ 1 << random.below(8)
                                                   : random.below(2) * random.next() + random.below(2));
  }
  if (random.chance(0.1)) frame.bytes.resize(random.below(2 * frame.bytes.size()));
  if (random.chance(0.05)) frame.port.vni = Vni{static_cast<uint32_t>(random.below(21))};
  if (random.chance(0.9)) {
    for (const size_t tunnel : {wire::kMplsInUdpBytes, size_t{0}})
      mend_ipv4_checksum(frame.bytes, wire::kEthernetHeaderBytes + tunnel);
  }
  return frame;
}

TEST(Express, TakesOrdinaryPackets) {
  Edge edge;
  for (const Sent& frame : ordinary_frames()) edge.send(frame);
  EXPECT_EQ(edge.shortcuts_taken, ordinary_frames().size());
}

TEST(Express, APacketFromTheBackboneFollowsThePathThatIsOfferedInThePlaceOfAWithheldOne) {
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
  EXPECT_EQ(edge.shortcuts_taken, 4u);
}

TEST(Express, AgreesWithThePassageOnDamagedAndFilteredPackets) {
  constexpr size_t kFrames = 20'000;
  const std::vector<Sent> frames = ordinary_frames();
  for (const config::Router& config : {edge_config(), guarded_config()}) {
    Edge edge(config);
    Random random{1};
    for (size_t i = 0; i < kFrames && !HasFailure(); ++i, edge.run_for(500us))
      edge.send(damaged(frames[random.below(frames.size())], random));
    EXPECT_GT(edge.shortcuts_taken, kFrames / 10);
    EXPECT_GT(edge.heads_taken, kFrames / 25);
    EXPECT_LT(edge.shortcuts_taken, kFrames * 9 / 10);
  }
}

TEST(Express, KeepsTheCustomersOfAGroupApart) {
  config::Router swapped = edge_config();
  swapped.customer.static_routes[1].via = {ip("192.0.2.2")};
  std::array<Edge, 2> edges{Edge(), Edge(swapped)};
  const Sent frame = ordinary_frames().front();
  forwarding::Express express;
  std::vector<const forwarding::Shortcut*> shortcuts;
  while (shortcuts.size() < forwarding::Express::kMostFrames)
    shortcuts.push_back(express.add(edges[shortcuts.size() % 2].forwarder, frame.frame()));
  express.run();

  Capture out;
  for (size_t i = 0; i < shortcuts.size(); ++i) {
    EXPECT_FALSE(edges[1 - i % 2].forwarder.take(edges[0].now, *shortcuts[i], out));
    ASSERT_TRUE(edges[i % 2].forwarder.take(edges[0].now, *shortcuts[i], out));
    EXPECT_EQ(out.take().at(0).port.vni, i % 2 == 0 ? kEast : kWest);
  }
}

}  // namespace
}  // namespace perch::test
