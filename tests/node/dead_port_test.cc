// A gate whose underlay loses all that comes from some of its source ports, as with a dead member of a bond.

#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "gate_and_host.h"
#include "wire/bfd.h"
#include "wire/vxlan.h"

namespace perch::node {
namespace {

class DeadPort : public testing::Test {
 protected:
  static constexpr wire::Port kCircuit{Vni{2}, {9}};
  static constexpr wire::Hop kToStation{kCircuit, MacAddress{{2}}, test::mac(0x99)};

  DeadPort() {
    proto::FromController order;
    proto::Switch& its_switch = *order.mutable_switches()->add_switches();
    its_switch.set_address(kCircuit.via.value);
    proto::Switch::Router& entry = *its_switch.add_routers();
    entry.set_vni(raw(kCircuit.vni));
    entry.set_switch_port(4789);
    entry.set_address(router.bytes().data(), router.bytes().size());
    site.gate.node->on_message(runtime::StreamId{1}, bytes_of(order.SerializeAsString()));
    run_for(2s);
  }

  void run_for(Duration span) {
    for (const Time end = site.gate.network.time + span; site.gate.network.time < end;) {
      site.gate.network.time += 4ms;
      site.gate.node->poll();
      for (const Wiretap::Sent& sent : std::exchange(site.gate.network.sent, {})) {
        if (sent.to == GateAndHost::kHost.endpoint) site.host.deliver(sent.bytes);
        if (sent.socket == runtime::Socket::outside && !dead.contains(sent.flow_port)) receive(sent);
      }
      site.host.network.time += 4ms;
      site.host.node->poll();
      for (const Wiretap::Sent& sent : std::exchange(site.host.network.sent, {})) {
        if (sent.to == GateAndHost::kGate.endpoint) site.gate.deliver(sent.bytes);
      }
    }
  }

  // As from the sandbox. Returns how often it arrives.
  int send(Bytes frame) {
    Buffer record(wire::RecordHeader::kBytes + frame.size());
    Writer out(record);
    Writer(
        wire::write(out, {wire::RecordKind::frame, GateAndHost::kCustomer, Epoch{2}, kCircuit}, frame.size()))
        .bytes(frame);
    site.gate.deliver(site.gate.bundle_from(GateAndHost::kHost.incarnation, record));
    run_for(4ms);
    return std::exchange(arrivals_, 0);
  }

  int send_bfd() {
    test::Capture out;
    wire::add_bfd_frame(
        out, kToStation, own, router,
        {.state = wire::BfdState::up, .multiplier = 3, .my_discriminator = 1, .your_discriminator = 2});
    return send(out.take().front().bytes);
  }

  int send_segment() {
    const Buffer ack{0, 1, 0, 179, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x10, 0xff, 0xff, 0, 0, 0, 0};
    return send(
        test::frame_of(kToStation,
                       test::packet_of({own, router, wire::Protocol::tcp, 255, wire::kNetworkControl}, ack))
            .bytes);
  }

  IpAddress own = test::ip("192.0.2.1");
  IpAddress router = test::ip("192.0.2.2");
  GateAndHost site{/*host_owns=*/true};
  std::set<uint8_t> dead;

 private:
  void receive(const Wiretap::Sent& sent) {
    const auto frame = wire::parse_ethernet(Bytes(sent.bytes).subspan(wire::kVxlanHeaderBytes)).value();
    if (frame.destination == kToStation.to) ++arrivals_;
    if (frame.source == kToStation.from) return;  // so it is no probe
    Buffer reply(wire::kVxlanHeaderBytes + wire::kArpFrameBytes);
    Writer out(reply);
    wire::write_vxlan(out, kCircuit.vni);
    wire::write_arp_frame(out, frame.source, {wire::ArpOperation::reply, test::mac(0x98), router.v4()});
    site.gate.deliver(reply, sent.to, runtime::Socket::outside);
  }

  int arrivals_ = 0;
};

TEST_F(DeadPort, IsLeftByAllFlowsWithinThreeSeconds) {
  for (uint8_t port = 0; port <= Datagram::kFlowPorts; ++port) {
    dead = {port};
    run_for(3s);
    for (uint32_t flow = 0; flow < 100; ++flow) {
      wire::IpHeader header{IpAddress::from(Ipv4Address{0x0a000001 + flow}), router, wire::Protocol::udp};
      header.fragmentation = flow == 0 ? wire::kMoreFragments : 0;
      ASSERT_EQ(send(test::frame_of(kToStation, test::packet_of(header, Buffer(8))).bytes), 1) << +port;
    }
  }
}

TEST_F(DeadPort, StopsNoSessionEvenBeforeItIsFound) {
  for (uint8_t port = 1; port <= Datagram::kFlowPorts; ++port) {
    dead = {port};
    int bfd_packets = 0;
    int segments = 0;
    for (int tries = 0; tries < 3; ++tries) {
      bfd_packets += send_bfd();
      segments += send_segment();
      run_for(200ms);
    }
    EXPECT_GT(bfd_packets, 0) << +port;
    EXPECT_GT(segments, 0) << +port;
    dead.clear();
    run_for(5s);
  }
}

TEST_F(DeadPort, MakesTheGateRepeatBfdUntilThePathIsSoundAgain) {
  EXPECT_EQ(send_bfd(), 1);
  dead = {1, 2, 3, 4, 5, 6, 7, 8};
  run_for(400ms);
  dead.clear();
  EXPECT_EQ(send_bfd(), 2);
  run_for(20s);
  EXPECT_EQ(send_bfd(), 1);
}

}  // namespace
}  // namespace perch::node
