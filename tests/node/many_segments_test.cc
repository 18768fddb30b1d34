// A gate that is given many BGP segments to send in plain VXLAN.

#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "gate_and_host.h"

namespace perch::node {
namespace {

class ManySegments : public testing::Test {
 protected:
  static constexpr Vni kCore{1};
  static constexpr Vni kCircuit{2};

  ManySegments() {
    for (int round = 0; round < 20; ++round) site.run_round();
  }

  // Each is of another connection. Returns the source ports of those that have left by the end of the round.
  std::multiset<uint8_t> send(Vni circuit, uint16_t segments) {
    const IpAddress own = *IpAddress::parse(circuit == kCore ? "10.0.1.1" : "192.0.2.1");
    for (uint16_t port = 0; port < segments; ++port) {
      Buffer ack{0, 0, 0, 179, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x10, 0xff, 0xff, 0, 0, 0, 0};
      Writer(ack).u16(port);
      const Buffer packet = test::packet_of({own, *IpAddress::parse("192.0.2.2"), wire::Protocol::tcp}, ack);
      const Buffer frame = test::frame_of({{circuit, {9}}, MacAddress{{2}}, test::mac(0x99)}, packet).bytes;
      Buffer record(wire::RecordHeader::kBytes + wire::Provenance::kBytes + frame.size());
      Writer out(record);
      Writer payload(
          wire::write(out, {wire::RecordKind::segment, GateAndHost::kCustomer, Epoch{2}, {circuit, {9}}},
                      wire::Provenance::kBytes + frame.size()));
      wire::write(payload, wire::Provenance{});
      payload.bytes(frame);
      site.gate.deliver(site.gate.bundle_from(GateAndHost::kHost.incarnation, record));
    }
    site.gate.node->poll();
    std::multiset<uint8_t> ports;
    for (const Wiretap::Sent& sent : std::exchange(site.gate.network.sent, {})) {
      if (sent.socket == runtime::Socket::outside &&
          !std::ranges::search(sent.bytes, test::mac(0x99).octets).empty())
        ports.insert(sent.flow_port);
    }
    return ports;
  }

  GateAndHost site{/*host_owns=*/true};
};

TEST_F(ManySegments, ShareASourcePortTowardTheCustomerButNotOnTheCore) {
  const auto to_routers = send(kCircuit, 30);
  ASSERT_EQ(to_routers.size(), 30);
  EXPECT_EQ(to_routers.count(*to_routers.begin()), 30);
  const auto to_reflectors = send(kCore, 30);
  ASSERT_EQ(to_reflectors.size(), 30);
  EXPECT_LT(to_reflectors.count(*to_reflectors.begin()), 10);
}

}  // namespace
}  // namespace perch::node
