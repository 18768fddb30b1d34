// What the slow path puts into a packet's header.

#include <gtest/gtest.h>

#include "edge.h"
#include "wire/ecn.h"

namespace perch::test {
namespace {

TEST(WaitedPacket, HasTheMarkThatItsPolicerLeftIt) {
  constexpr uint8_t kVoice = 46 << 2;
  for (const uint32_t share_kbps : {0, 500}) {
    config::Router config = edge_config();
    config.customer.circuits[0].priority.emplace().rate_kbps = share_kbps;
    Edge edge(config);
    Buffer packet = udp({"10.1.0.1", "198.51.100.3"});
    wire::set_traffic_class(packet, kVoice);
    EXPECT_EQ(edge.send(kWest, packet).at(0).packet().traffic_class, share_kbps == 0 ? 0 : kVoice);
  }
}

TEST(OwnPing, HasALinkLocalSourceOnlyOnItsOwnLink) {
  config::Router config = edge_config();
  config.customer.circuits[1].addresses[0] = prefix("169.254.0.1/30");
  config.customer.static_routes[1].via = {ip("169.254.0.2")};
  Edge edge(config);
  edge.stations[ip("169.254.0.2")] = {mac(0x42)};
  edge.run_for(60s);
  for (const char* host : {"10.9.0.1", "10.2.0.1"}) {
    Capture out;
    ASSERT_TRUE(edge.forwarder.send_echo(edge.now, {.to = ip(host)}, out));
    const Sent sent = out.take().at(0);
    const size_t tunnel_bytes = sent.port.vni == kCore ? wire::kMplsInUdpBytes : 0;
    EXPECT_EQ(wire::parse_ip(sent.ethernet().payload.subspan(tunnel_bytes)).value().source, ip("192.0.2.1"));
  }
}

}  // namespace
}  // namespace perch::test
