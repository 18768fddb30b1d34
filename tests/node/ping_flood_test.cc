#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "gate_and_host.h"
#include "wire/vxlan.h"

namespace perch::node {
namespace {

void expect_bfd_to_pass_a_flood_of(const Buffer& flood) {
  GateAndHost site(/*host_owns=*/true);
  for (int round = 0; round < 20; ++round) site.run_round();
  const auto offer = [&](const Buffer& packet) {
    const wire::Hop hop{{Vni{2}, {9}}, test::mac(0x99), MacAddress{{2}}};
    Buffer datagram(wire::kVxlanHeaderBytes);
    Writer out(datagram);
    wire::write_vxlan(out, hop.port.vni);
    append(datagram, test::frame_of(hop, packet).bytes);
    site.gate.deliver(datagram, {hop.port.via, 4789}, runtime::Socket::outside);
  };

  for (uint32_t i = 0; i < 2 * config::Limits{}.control_pps; ++i) offer(flood);
  const Buffer bfd = test::udp({"192.0.2.2", "192.0.2.1", 3784});
  offer(bfd);
  site.gate.node->poll();
  EXPECT_TRUE(std::ranges::any_of(site.gate.network.sent, [&](const Wiretap::Sent& sent) {
    return !std::ranges::search(sent.bytes, bfd).empty();
  }));
}

TEST(Gate, PassesACircuitsControlFramesThroughAFloodOfPings) {
  expect_bfd_to_pass_a_flood_of(test::icmp("192.0.2.2", "192.0.2.1", wire::kEchoRequest));
}

TEST(Gate, PassesACircuitsControlFramesThroughAFloodOfFragments) {
  wire::IpHeader header{*IpAddress::parse("192.0.2.2"), *IpAddress::parse("192.0.2.1"), wire::Protocol::icmp};
  header.fragmentation = 185;
  expect_bfd_to_pass_a_flood_of(test::packet_of(header, Buffer(28)));
}

TEST(Gate, PassesACircuitsControlFramesThroughAFloodAtAClosedPort) {
  expect_bfd_to_pass_a_flood_of(test::udp({"192.0.2.2", "192.0.2.1", 33434}));
}

TEST(Gate, PassesACircuitsControlFramesThroughAFloodAtAClosedTcpPort) {
  const Buffer syn{0xc0, 0, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0};
  expect_bfd_to_pass_a_flood_of(test::packet_of(
      {*IpAddress::parse("192.0.2.2"), *IpAddress::parse("192.0.2.1"), wire::Protocol::tcp}, syn));
}

TEST(Gate, PassesACircuitsControlFramesThroughAStrangersFloodAtTheirPorts) {
  const Buffer syn{0xc0, 0, 0, 179, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0};
  expect_bfd_to_pass_a_flood_of(test::packet_of(
      {*IpAddress::parse("10.1.0.1"), *IpAddress::parse("192.0.2.1"), wire::Protocol::tcp}, syn));
  expect_bfd_to_pass_a_flood_of(test::udp({"10.1.0.1", "192.0.2.1", 3784}));
}

TEST(Gate, PassesACircuitsControlFramesThroughAFloodFromItsNeighboursAddress) {
  const Buffer syn{0xc0, 0, 0, 179, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0};
  expect_bfd_to_pass_a_flood_of(test::packet_of(
      {*IpAddress::parse("192.0.2.2"), *IpAddress::parse("192.0.2.1"), wire::Protocol::tcp}, syn));
}

}  // namespace
}  // namespace perch::node
