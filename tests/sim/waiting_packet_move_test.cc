// A packet waits at the owner for a host that is slow to answer ARP, and the customer moves meanwhile.

#include "seats_fixture.h"
#include "wire/arp.h"
#include "wire/ip_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

constexpr Ipv4Address kOurs{0x0afa0001};
constexpr Ipv4Address kSender{0x0afa0002};
constexpr Ipv4Address kSlowHost{0x0afa004d};
constexpr Ipv4Address kDeadHost{0x0afa0063};
constexpr MacAddress kHostMac{{2, 0, 0, 0, 0, 77}};

class WaitingPacket : public SeatsTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    start_customers();
    Json config = lab_config();
    config["circuits"][0]["addresses"].push_back("10.250.0.1/24");
    vni_ = Vni{config["circuits"][0]["vni"]};
    apply(config);
    for (Machine* gate : site.io_nodes()) gate->set_tap(std::bind_front(&WaitingPacket::observe, this));
    timeline.run_for(2s);
  }

  void send_packet() { send_packet(holder_of("gate")); }

  void send_packet(const Machine& gate, Ipv4Address to = kSlowHost, size_t payload_bytes = 0) {
    send(gate, wire::kEthernetHeaderBytes + wire::kIpv4HeaderBytes + payload_bytes, [&](Writer& out) {
      wire::write_ethernet(out, {sandbox_mac_, kHostMac, wire::EtherType::ipv4});
      wire::write_ip(out, {IpAddress::from(kSender), IpAddress::from(to), wire::Protocol{253}, 64},
                     payload_bytes);
    });
  }

  void answer_arp() {
    send(holder_of("gate"), wire::kArpFrameBytes, [&](Writer& out) {
      wire::write_arp_frame(out, sandbox_mac_,
                            {wire::ArpOperation::reply, kHostMac, kSlowHost, sandbox_mac_, kOurs});
    });
  }

  int delivered = 0;
  int arp_requests = 0;

 private:
  void send(const Machine& gate, size_t size, const std::function<void(Writer&)>& write) {
    Buffer datagram(wire::kVxlanHeaderBytes + size);
    Writer out(datagram);
    wire::write_vxlan(out, vni_);
    write(out);
    underlay.send({switch_address(lab::SwitchRole::customers), kOutsidePort},
                  {{gate.address(), kOutsidePort}, datagram});
  }

  void observe(const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::outside || !sent) return;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      if (ethernet.type == wire::EtherType::arp)
        arp_requests += wire::parse_arp(ethernet.payload).value().target == kSlowHost ? 1 : 0;
      const auto packet = wire::parse_ip(ethernet);
      if (!packet || vni != vni_) return;
      if (packet->protocol == wire::Protocol::tcp) sandbox_mac_ = ethernet.source;
      delivered += packet->destination == IpAddress::from(kSlowHost) ? 1 : 0;
    });
  }

  Vni vni_{};
  MacAddress sandbox_mac_;
};

TEST_P(WaitingPacket, IsDeliveredOnceAfterAMove) {
  timeline.run_for(3s);  // for a keepalive, which shows the sandbox's MAC
  const std::string to = GetParam();
  const Machine& target = to == "spare" ? spare(site.hosts()) : holder_of(GetParam());
  send_packet();
  timeline.run_for(50ms);
  call("POST", customer + "/move", {{"to", target.name()}});
  ASSERT_TRUE(becomes(customer, to == "standby" ? "/gate" : "/owner", target.name()));
  ASSERT_EQ(delivered, 0);
  answer_arp();
  timeline.run_for(4s);
  EXPECT_EQ(delivered, 1);
}

INSTANTIATE_TEST_SUITE_P(To, WaitingPacket, testing::Values("spare", "shadow", "standby"),
                         [](const auto& test) { return test.param; });

// Both hosts are late while the packet is on its way.
class LateWaitingPacket : public WaitingPacket {
 protected:
  // The seat is drained, unless a fault is to empty it.
  void expect_one_delivery(const std::string& drained_seat, const std::function<void()>& fault = {}) {
    timeline.run_for(3s);
    Machine& owner = holder_of("owner");
    Machine& shadow = holder_of("shadow");
    const Json before = get(customer);
    send_packet();
    owner.starve();
    timeline.run_for(15ms);
    shadow.starve();
    timeline.run_for(60ms);
    owner.resume();
    timeline.run_for(20ms);
    shadow.resume();
    if (fault) {
      timeline.run_for(500ms);
      fault();
    } else if (!drained_seat.empty()) {
      call("POST", "drain", {{"nodes", {before[drained_seat]}}});
    }
    timeline.run_for(500ms);
    const std::string seat = drained_seat.empty() ? "shadow" : drained_seat;
    ASSERT_EQ(get(customer)[seat] != before[seat], !drained_seat.empty());
    answer_arp();
    timeline.run_for(4s);
    EXPECT_EQ(delivered, 1);
  }
};

// The control.
TEST_F(LateWaitingPacket, IsDeliveredOnce) { expect_one_delivery(""); }

TEST_F(LateWaitingPacket, IsDeliveredOnceAfterAChangeOfShadow) { expect_one_delivery("shadow"); }

TEST_F(LateWaitingPacket, IsDeliveredOnceAfterAChangeOfOwner) { expect_one_delivery("owner"); }

TEST_F(LateWaitingPacket, IsDeliveredOnceAfterAChangeOfGate) { expect_one_delivery("gate"); }

TEST_F(LateWaitingPacket, IsDeliveredOnceAfterTheGateCrashes) {
  Machine& gate = holder_of("gate");
  expect_one_delivery("gate", [&] { gate.power_off(); });
}

class KeptPacket : public WaitingPacket {
 protected:
  // Sends packets until that seat has changed. Some reach the owner just before the marker.
  void send_until_changed(const char* seat, const std::string& path, const Json& body) {
    timeline.run_for(3s);
    const Json before = get(customer);
    underlay.set_delay(holder_of("gate").address(), holder_of("owner").address(), 8ms);
    at_next<ownership::Marker>([this] { is_sending_ = false; });
    keep_sending(holder_of("gate"));
    call("POST", path, body);
    for (int i = 0; i < 100 && get(customer)[seat] == before[seat]; ++i) timeline.run_for(10ms);
    ASSERT_NE(get(customer)[seat], before[seat]);
  }

  void expect_all_delivered_once() {
    ASSERT_EQ(delivered, 0);
    answer_arp();
    timeline.run_for(4s);
    EXPECT_EQ(delivered, sent_);
  }

 private:
  void keep_sending(const Machine& gate) {
    send_packet(gate);
    ++sent_;
    timeline.after(7ms, [this, &gate] {
      if (is_sending_) keep_sending(gate);
    });
  }

  bool is_sending_ = true;
  int sent_ = 0;
};

TEST_F(KeptPacket, OutlivesItsGate) {
  timeline.run_for(3s);
  const std::string standby = holder_of("standby").name();
  send_packet();
  timeline.run_for(50ms);
  holder_of("gate").power_off();
  ASSERT_TRUE(becomes(customer, "/gate", standby));
  answer_arp();
  timeline.run_for(4s);
  EXPECT_EQ(delivered, 1);
}

TEST_F(KeptPacket, IsNotSentAgainIfItLeftBeforeThePromotion) {
  timeline.run_for(3s);
  const std::string shadow = holder_of("shadow").name();
  send_packet();
  timeline.run_for(50ms);
  answer_arp();
  timeline.run_for(5ms);
  ASSERT_EQ(delivered, 1);
  holder_of("owner").power_off();
  ASSERT_TRUE(becomes(customer, "/owner", shadow));
  answer_arp();
  timeline.run_for(4s);
  EXPECT_EQ(delivered, 1);
}

TEST_F(KeptPacket, IsNotSentByAReplacedOwnerThatWakes) {
  timeline.run_for(3s);
  Machine& owner = holder_of("owner");
  const std::string shadow = holder_of("shadow").name();
  send_packet();
  timeline.run_for(50ms);
  owner.pause();
  answer_arp();
  ASSERT_TRUE(becomes(customer, "/owner", shadow));
  owner.resume();
  answer_arp();
  timeline.run_for(4s);
  EXPECT_EQ(delivered, 0);
}

TEST_F(KeptPacket, IsNotSentAgainIfItLeftAfterAMove) {
  timeline.run_for(3s);
  const std::string shadow = holder_of("shadow").name();
  send_packet();
  timeline.run_for(50ms);
  call("POST", customer + "/move", {{"to", shadow}});
  ASSERT_TRUE(becomes(customer, "/owner", shadow));
  answer_arp();
  timeline.run_for(500ms);
  holder_of("owner").power_off();
  timeline.run_for(4s);
  EXPECT_EQ(delivered, 1);
}

TEST_F(KeptPacket, IsNotSentAgainByAFormerGateThatTakesOverWithThePromotedShadow) {
  timeline.run_for(3s);
  Machine& next_gate = holder_of("standby");
  send_packet();
  timeline.run_for(50ms);
  call("POST", customer + "/move", {{"to", next_gate.name()}});
  ASSERT_TRUE(becomes(customer, "/gate", next_gate.name()));
  Machine& owner = holder_of("owner");
  answer_arp();
  timeline.run_for(100ms);
  ASSERT_EQ(delivered, 1);
  switch_off_controllers();
  owner.kill();
  timeline.run_for(300ms);
  next_gate.kill();
  timeline.run_for(2s);
  EXPECT_EQ(delivered, 1);
}

TEST_F(KeptPacket, IsNotSentAgainByTheNextGateIfItLeftThere) {
  timeline.run_for(3s);
  const std::string standby = holder_of("standby").name();
  send_packet();
  timeline.run_for(50ms);
  call("POST", customer + "/move", {{"to", standby}});
  ASSERT_TRUE(becomes(customer, "/gate", standby));
  answer_arp();
  timeline.run_for(500ms);
  holder_of("owner").power_off();
  timeline.run_for(4s);
  EXPECT_EQ(delivered, 1);
}

TEST_F(KeptPacket, OutlivesAMoveOfTheOwnerAndThenOfTheGate) {
  send_until_changed("owner", customer + "/move", {{"to", holder_of("shadow").name()}});
  const std::string standby = holder_of("standby").name();
  call("POST", customer + "/move", {{"to", standby}});
  ASSERT_TRUE(becomes(customer, "/gate", standby));
  expect_all_delivered_once();
}

TEST_F(KeptPacket, OutlivesADrainOfOwnerAndGateTogether) {
  const Json before = get(customer);
  send_until_changed("owner", "drain", {{"nodes", {before["owner"], before["gate"]}}});
  timeline.run_for(500ms);
  ASSERT_NE(get(customer)["gate"], before["gate"]);
  expect_all_delivered_once();
}

// The packets wait at the gate, which doubts the owner.
class DeferredPacket : public WaitingPacket {
 protected:
  void silence_the_owner_and_send(int dead_packets_before_each = 0) {
    timeline.run_for(3s);
    owner = &holder_of("owner");
    const Machine& gate = holder_of("gate");
    owner->pause();
    timeline.run_for(50ms);
    for (int i = 0; i < kPackets; ++i, timeline.run_for(10ms)) {
      for (int dead = 0; dead < dead_packets_before_each; ++dead) send_packet(gate, kDeadHost, 1400);
      send_packet(gate);
    }
  }

  void expect_all_delivered_once() {
    timeline.run_for(1s);
    answer_arp();
    timeline.run_for(4s);
    EXPECT_EQ(delivered, kPackets);
  }

  static constexpr int kPackets = 25;
  Machine* owner = nullptr;
};

TEST_F(DeferredPacket, IsDeliveredByAnOwnerThatWakes) {
  silence_the_owner_and_send();
  owner->resume();
  expect_all_delivered_once();
  EXPECT_EQ(&holder_of("owner"), owner);
}

TEST_F(DeferredPacket, HasItsNeighbourAskedForAsSoonAsTheOwnerWakes) {
  silence_the_owner_and_send();
  owner->resume();
  timeline.run_for(100ms);
  EXPECT_EQ(arp_requests, 1);
}

TEST_F(DeferredPacket, IsDeliveredBesideAStreamToADeadHost) {
  silence_the_owner_and_send(/*dead_packets_before_each=*/40);
  owner->resume();
  expect_all_delivered_once();
}

TEST_F(DeferredPacket, IsDeliveredByThePromotedShadow) {
  silence_the_owner_and_send();
  expect_all_delivered_once();
  EXPECT_NE(&holder_of("owner"), owner);
}

class DroppedPacket : public WaitingPacket {};

TEST_P(DroppedPacket, IsCounted) {
  const bool stalls = GetParam() == std::string_view("stalled");
  constexpr Ipv4Address kMartian{0x7f000001};
  timeline.run_for(3s);
  Machine& owner = holder_of("owner");
  const Machine& gate = holder_of("gate");
  if (stalls) owner.pause();
  for (int i = 0; i < 25; ++i, timeline.run_for(10ms)) send_packet(gate, kMartian);
  if (stalls) owner.resume();
  timeline.run_for(6s);
  int counted = 0;
  const Json shown = get(customer + "/show/circuits");
  for (const Json& circuit : shown["circuits"]) counted += circuit["drops"].value("martian", 0);
  EXPECT_EQ(counted, 25);
}

INSTANTIATE_TEST_SUITE_P(Owner, DroppedPacket, testing::Values("running", "stalled"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace perch::sim
