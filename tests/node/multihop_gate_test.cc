// A gate with a multihop session whose own address is on one circuit, while its packets take another.

#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "gate_and_host.h"
#include "wire/session_digest.h"
#include "wire/vxlan.h"

namespace perch::node {
namespace {

using test::ip;

class MultihopAtTheGate : public testing::Test {
 protected:
  static constexpr Vni kFirst{2};
  static constexpr wire::Port kBackup{Vni{3}, {9}};

  MultihopAtTheGate() {
    for (int round = 0; round < 20; ++round) site.run_round();
  }

  static void add_multihop_neighbour(config::Router& router) {
    router.customer.circuits.push_back(
        {"two", kBackup.vni, {{{9}, 4789}}, {}, {test::prefix("192.0.3.1/30")}});
    router.customer.static_routes = {{test::prefix("10.255.0.2/32"), {ip("192.0.3.2")}}};
    config::Neighbour& neighbour = router.customer.neighbours[0];
    neighbour.address = ip("10.255.0.2");
    neighbour.multihop = 2;
    neighbour.local_address = ip("192.0.2.1");
  }

  static Buffer segment(std::string_view from, std::string_view to, uint8_t port) {
    const Buffer ack{0, port, 0, 179, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x10, 0xff, 0xff, 0, 0, 0, 0};
    return test::packet_of({ip(from), ip(to), wire::Protocol::tcp, 2, wire::kNetworkControl}, ack);
  }

  void send_from_owner(wire::RecordKind kind, Bytes payload) const {
    Buffer record(wire::RecordHeader::kBytes + payload.size());
    Writer out(record);
    Writer(wire::write(out, {kind, GateAndHost::kCustomer, Epoch{2}, kBackup}, payload.size()))
        .bytes(payload);
    site.gate.deliver(site.gate.bundle_from(GateAndHost::kHost.incarnation, record));
  }

  void send_from_router(const Buffer& packet) const {
    Buffer datagram(wire::kVxlanHeaderBytes);
    Writer out(datagram);
    wire::write_vxlan(out, kBackup.vni);
    append(datagram, test::frame_of({kBackup, test::mac(0x99), MacAddress{{2}}}, packet).bytes);
    site.gate.deliver(datagram, {kBackup.via, 4789}, runtime::Socket::outside);
  }

  const Wiretap::Sent* datagram_with(const Buffer& packet) {
    site.gate.node->poll();
    const auto found = std::ranges::find_if(site.gate.network.sent, [&](const Wiretap::Sent& sent) {
      return !std::ranges::search(sent.bytes, packet).empty();
    });
    return found == site.gate.network.sent.end() ? nullptr : &*found;
  }

  GateAndHost site{/*host_owns=*/true, add_multihop_neighbour};
};

TEST_F(MultihopAtTheGate, ItsSegmentsPassAFloodFromItsAddress) {
  Buffer digests;
  Appender(digests).u32(wire::session_digest(kFirst, ip("10.255.0.2"), 7, 179));
  send_from_owner(wire::RecordKind::sessions, digests);
  const Buffer blind = segment("10.255.0.2", "192.0.2.1", 8);
  for (uint32_t i = 0; i < config::Limits{}.control_pps; ++i) send_from_router(blind);
  const Buffer real = segment("10.255.0.2", "192.0.2.1", 7);
  send_from_router(real);
  EXPECT_NE(datagram_with(real), nullptr);
}

TEST_F(MultihopAtTheGate, ItsSegmentsCrossTheUnderlayAsNetworkControl) {
  const Buffer packet = segment("192.0.2.1", "10.255.0.2", 7);
  Buffer payload(wire::Provenance::kBytes);
  append(payload, test::frame_of({kBackup, MacAddress{{2}}, test::mac(0x99)}, packet).bytes);
  send_from_owner(wire::RecordKind::segment, payload);
  const Wiretap::Sent* sent = datagram_with(packet);
  ASSERT_NE(sent, nullptr);
  EXPECT_EQ(sent->traffic_class, wire::kNetworkControl);
}

}  // namespace
}  // namespace perch::node
