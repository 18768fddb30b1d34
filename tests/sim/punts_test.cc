// Packets that only the sandbox can deal with, among the lab's, which the gate may forward by itself.

#include "../known_bug.h"
#include "base/archive.h"
#include "bundles.h"
#include "ownership/signals.h"
#include "site_fixture.h"
#include "wire/checksum.h"
#include "wire/ip_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

constexpr size_t kPacketBytes = 128;
constexpr size_t kCustomers = 3;
constexpr uint8_t kFill = 0xf7;  // of a long packet
constexpr int kFillSeen = 8;

// The parameter says who forwards. The way to a gate is slow, so that many frames are under way at any time.
class Punts : public SiteTest, public testing::WithParamInterface<const char*> {
 protected:
  explicit Punts(const char* forwarding = GetParam()) : SiteTest(forwarded_by(forwarding, scenario(20'000))) {
    for (Machine* machine : site.all()) {
      for (const Machine* gate : site.io_nodes())
        underlay.set_delay(machine->address(), gate->address(), 2ms);
      machine->set_tap(std::bind_front(&Punts::observe, this));
    }
  }

  Machine& owner() {
    return **std::ranges::find(site.hosts(), call("GET", customer)["owner"].get<std::string>(),
                               &Machine::name);
  }

  // One for each customer, whose TTL runs out.
  void send_expiring_packets() {
    for (const auto& [mac, packet] : expiring_) underlay.send(packet.from, {packet.to, packet.datagram});
    expired += expiring_.size();
  }

  // Each is too long for any circuit, and may be fragmented.
  void send_long_packets() {
    for (const auto& [mac, packet] : expiring_)
      underlay.send(packet.from, {packet.to, lengthened(packet.datagram)});
  }

  // The gate begins the handover when it gets `cue`, and the expiring packets arrive just then.
  void move_beside_punts(const char* seat, const std::string& to, const ownership::Signal& cue) {
    timeline.run_for(100ms);
    cue_ = cue.index();
    call("POST", customer + "/move", {{"to", to}});
    ASSERT_TRUE(becomes(customer, seat, to));
    timeline.run_for(100ms);
    EXPECT_GE(expired, kCustomers);
    EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0U);
  }

  std::map<Buffer, int> fragments;  // of the long packets, and how often each left
  size_t expired = 0;

 private:
  struct Expiring {
    Endpoint from;
    Endpoint to;
    Buffer datagram;
  };

  void observe(const Machine& machine, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket == runtime::Socket::fabric) {
      if (sent) watch_for_the_cue(datagram.bytes);
      return;
    }
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      const auto packet = wire::parse_ip(ethernet);
      if (!packet || packet->family() != Family::ipv4) return;
      if (sent && std::ranges::count(frame.last(kFillSeen), kFill) == kFillSeen) ++fragments[copy_of(frame)];
      if (!sent && packet->protocol == wire::Protocol::udp && packet->bytes.size() == kPacketBytes) {
        expiring_[ethernet.destination] = {
            datagram.peer, {machine.address(), kOutsidePort}, expiring_copy(vni, frame)};
      }
    });
  }

  void watch_for_the_cue(Bytes bundle) {
    for_each_record(bundle, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      if (record.header.kind != wire::RecordKind::signal) return;
      const auto signal = load<ownership::Signal>(record.payload).value();
      // The standby's Ready is the last that a gate waits for. It alone names no config.
      const auto* ready = std::get_if<ownership::Ready>(&signal);
      const auto* request = std::get_if<ownership::LeaveRequest>(&signal);
      const bool is_last =
          (ready != nullptr && ready->assigned == Revision{}) || (request != nullptr && request->in_step);
      if (is_last && signal.index() == cue_) send_expiring_packets();
    });
  }

  static Buffer expiring_copy(Vni vni, Bytes frame) {
    Buffer copy(wire::kVxlanHeaderBytes + frame.size());
    Writer out(copy);
    wire::write_vxlan(out, vni);
    out.bytes(frame);
    wire::set_ttl(MutableBytes(copy).last(kPacketBytes), 1);
    return copy;
  }

  static Buffer lengthened(Buffer datagram) {
    constexpr size_t kLongBytes = 9100;
    const size_t packet_at = datagram.size() - kPacketBytes;
    datagram.resize(packet_at + kLongBytes, kFill);
    const MutableBytes packet = MutableBytes(datagram).subspan(packet_at);
    const MutableBytes header = packet.first(wire::ip_header_bytes(Family::ipv4));
    Writer(header.subspan(2)).u16(kLongBytes);
    Writer(header.subspan(6)).u16(0);
    header[8] = 64;
    Writer(header.subspan(10)).u16(0);
    Writer(header.subspan(10)).u16(wire::checksum(header));
    return datagram;
  }

  std::map<MacAddress, Expiring> expiring_;  // one for each customer
  size_t cue_ = std::variant_npos;
};

INSTANTIATE_TEST_SUITE_P(Forwarding, Punts, testing::Values("host", "gate"),
                         [](const auto& test) { return test.param; });

TEST_P(Punts, AStalledOwnersFragmentsLeaveOnce) {
  start_customers();
  timeline.run_for(100ms);
  Machine& stalled = owner();
  stalled.pause();
  send_long_packets();
  timeline.run_for(45ms);
  stalled.resume();
  timeline.run_for(100ms);
  EXPECT_GE(fragments.size(), 2 * kCustomers);
  for (const auto& [fragment, times] : fragments) EXPECT_EQ(times, 1);
}

TEST_P(Punts, CostNoPacketItsPlaceWhileTheOwnerChanges) {
  start_customers();
  move_beside_punts("/owner", call("GET", customer)["shadow"], ownership::Ready{});
}

TEST_P(Punts, NorWhileTheGateChanges) {
  const KnownBug bug("KN29b", "packets_reordered");
  start_customers();
  move_beside_punts("/gate", call("GET", customer)["gate"] == "io-0" ? "io-1" : "io-0",
                    ownership::LeaveRequest{});
}

TEST_P(Punts, NorWhenTheOwnerCrashes) {
  const KnownBug bug("HW1", "[0-9]+ lost, 0 duplicated", GetParam() == std::string("host"));
  start_customers();
  Machine& doomed = owner();
  for (int i = 0; i < 40; ++i) {
    timeline.run_for(10ms);
    send_expiring_packets();
    if (i == 20) doomed.kill();
  }
  timeline.run_for(1s);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0U);
}

class LateOwner : public Punts {
 protected:
  LateOwner() : Punts("host") {}
};

TEST_F(LateOwner, IsNotOvertakenByTheTableThatTakesOverFromIt) {
  const KnownBug bug("OV9", "packets_reordered");
  start_customers();
  for (const Machine* gate : site.io_nodes()) underlay.set_delay(gate->address(), owner().address(), 10ms);
  Json config = call("GET", "site")["config"];
  config["forwarding"] = "gate";
  call("POST", "apply", {{"site", config}});
  ASSERT_TRUE(becomes(customer, "/forwarding", "gate"));
  timeline.run_for(100ms);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0U);
}

}  // namespace
}  // namespace perch::sim
