#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "gate_and_host.h"
#include "wire/vxlan.h"

namespace perch::node {
namespace {

TEST(Gate, PassesACircuitsControlFramesThroughAFloodOfPings) {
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

  const Buffer ping = test::icmp("192.0.2.2", "192.0.2.1", wire::kEchoRequest);
  for (uint32_t i = 0; i < 2 * config::Limits{}.control_pps; ++i) offer(ping);
  const Buffer bfd = test::udp({"192.0.2.2", "192.0.2.1", 3784});
  offer(bfd);
  site.gate.node->poll();
  EXPECT_TRUE(std::ranges::any_of(site.gate.network.sent, [&](const Wiretap::Sent& sent) {
    return !std::ranges::search(sent.bytes, bfd).empty();
  }));
}

}  // namespace
}  // namespace perch::node
