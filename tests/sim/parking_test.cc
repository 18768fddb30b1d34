#include "base/archive.h"
#include "bundles.h"
#include "ownership/signals.h"
#include "site_fixture.h"
#include "wire/checksum.h"
#include "wire/icmp.h"
#include "wire/ip_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

using wire::RecordKind;

constexpr size_t kPacketBytes = 128;
constexpr size_t kCustomers = 3;
constexpr uint8_t kFill = 0xf7;  // of a long packet
constexpr int kFillSeen = 8;

// Among the lab's packets there is now and then one whose TTL runs out, which its host must see whole. The
// way to a gate is slow, so that many frames are parked behind it by then.
class Parking : public SiteTest {
 protected:
  Parking() : Parking(scenario(20'000), 2ms) {}
  Parking(lab::Scenario scenario, Duration to_gates, const char* forwarding = "host")
      : SiteTest(forwarded_by(forwarding, std::move(scenario))) {
    for (Machine* machine : site.all()) {
      for (const Machine* gate : site.io_nodes())
        underlay.set_delay(machine->address(), gate->address(), to_gates);
      machine->set_tap(std::bind_front(&Parking::observe, this));
    }
  }

  void send_expiring_packets() {
    for (const auto& [mac, packet] : expiring_) underlay.send(packet.from, {packet.to, packet.datagram});
  }

  // Each is too long for any circuit, and may be fragmented.
  void send_long_packets() {
    for (const auto& [mac, packet] : expiring_)
      underlay.send(packet.from, {packet.to, lengthened(packet.datagram)});
  }

  // The gate sends its marker when it gets `cue`.
  void move_during_a_recall(const char* seat, const std::string& to, const ownership::Signal& cue) {
    timeline.run_for(100ms);
    expire_at_signal = cue.index();
    call("POST", customer + "/move", {{"to", to}});
    ASSERT_TRUE(becomes(customer, seat, to));
    timeline.run_for(100ms);
    EXPECT_EQ(refusals_in_handover > 0, plan.scenario().fleet.forwarding == "host");
    EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
  }

  std::map<RecordKind, size_t> records;
  std::vector<size_t> quoted_bytes;
  std::map<Buffer, int> fragments;  // of the long packets, and how often each left
  size_t expire_at_signal = std::variant_npos;
  size_t refusals_in_handover = 0;

 private:
  struct Expiring {
    Endpoint from;
    Endpoint to;
    Buffer datagram;
  };

  void observe(const Machine& machine, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket == runtime::Socket::fabric) return on_bundle(sent, datagram.bytes);
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      const auto packet = wire::parse_ip(ethernet);
      if (!packet || packet->family() != Family::ipv4) return;
      if (sent && std::ranges::count(frame.last(kFillSeen), kFill) == kFillSeen) ++fragments[copy_of(frame)];
      const auto icmp = wire::parse_icmp(*packet);
      if (sent && icmp && icmp->kind != wire::kExtendedEchoRequest.ipv4 &&
          icmp->kind != wire::kExtendedEchoReply.ipv4)
        quoted_bytes.push_back(icmp->body.size());
      if (!sent && packet->protocol == wire::Protocol::udp && packet->bytes.size() == kPacketBytes)
        expiring_[ethernet.destination] = {
            datagram.peer, {machine.address(), kOutsidePort}, expiring_copy(vni, frame)};
    });
  }

  void on_bundle(bool sent, Bytes bundle) {
    for_each_record(bundle, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      records[record.header.kind] += sent ? 1 : 0;
      if (record.header.kind == RecordKind::signal)
        on_signal(sent, record.header.customer, load<ownership::Signal>(record.payload).value());
      if (!sent && record.header.kind == RecordKind::refusal && record.header.customer == handing_over_)
        ++refusals_in_handover;
    });
  }

  void on_signal(bool sent, CustomerId id, const ownership::Signal& signal) {
    using namespace ownership;
    // The standby's Ready is the last that a gate waits for. It alone names no config.
    const auto* ready = std::get_if<Ready>(&signal);
    const auto* request = std::get_if<LeaveRequest>(&signal);
    const bool brings_marker = (ready && ready->assigned == Revision{}) || (request && request->in_step);
    if (sent && brings_marker && signal.index() == expire_at_signal) send_expiring_packets();
    if (sent && std::holds_alternative<Marker>(signal)) handing_over_ = id;
    if (!sent && std::holds_alternative<Stopped>(signal)) handing_over_ = {};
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
  CustomerId handing_over_{};
};

TEST_F(Parking, RecalledFramesKeepTheirOrderAndTheirHostSeesThemWhole) {
  constexpr size_t kTimes = 3;
  start_customers();
  for (size_t i = 0; i < kTimes; ++i) {
    timeline.run_for(200ms);
    send_expiring_packets();
  }
  timeline.run_for(200ms);
  EXPECT_EQ(quoted_bytes, std::vector<size_t>(kTimes * kCustomers, kPacketBytes));
  EXPECT_GT(records[RecordKind::refusal], 2 * kTimes * kCustomers);
  EXPECT_GT(records[RecordKind::splice], records[RecordKind::frame] / 2);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
}

// A gate that forwards by its table parks only the packets that it punts.
class ParkedOrPunted : public Parking, public testing::WithParamInterface<const char*> {
 protected:
  ParkedOrPunted() : Parking(scenario(20'000), 2ms, GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Forwarding, ParkedOrPunted, testing::Values("host", "gate"),
                         [](const auto& test) { return test.param; });

TEST_P(ParkedOrPunted, ACrashLosesNothingOfCustomersWhoseHostSeesTheirFramesWhole) {
  start_customers();
  const std::string owner = call("GET", customer)["owner"];
  for (int i = 0; i < 40; ++i) {
    timeline.run_for(10ms);
    send_expiring_packets();
    if (i == 20) (*std::ranges::find(site.hosts(), owner, &Machine::name))->kill();
  }
  timeline.run_for(1s);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
}

TEST_P(ParkedOrPunted, AStalledOwnerAndItsStandInSendEachFragmentOnce) {
  start_customers();
  timeline.run_for(100ms);
  Machine& owner =
      **std::ranges::find(site.hosts(), call("GET", customer)["owner"].get<std::string>(), &Machine::name);
  send_expiring_packets();  // so that the next heads are whole
  timeline.run_for(10ms);
  owner.pause();
  send_long_packets();
  timeline.run_for(45ms);
  owner.resume();
  timeline.run_for(100ms);
  EXPECT_GE(fragments.size(), 2 * kCustomers);
  for (const auto& [fragment, times] : fragments) EXPECT_EQ(times, 1);
}

TEST_P(ParkedOrPunted, ARecallWhileTheOwnerChangesLosesNothing) {
  start_customers();
  move_during_a_recall("/owner", call("GET", customer)["shadow"], ownership::Ready{});
}

TEST_P(ParkedOrPunted, ARecallWhileTheGateChangesLosesNothing) {
  start_customers();
  move_during_a_recall("/gate", call("GET", customer)["gate"] == "io-0" ? "io-1" : "io-0",
                       ownership::LeaveRequest{});
}

// More frames are under way than one customer may park.
class FullParking : public Parking {
 protected:
  FullParking() : Parking(one_busy_customer(), 20ms) {}

  static lab::Scenario one_busy_customer() {
    lab::Scenario scenario{.name = "full-parking", .seed = 1};
    scenario.groups.push_back({.name = "c"});
    scenario.load = {.pps = 1'200'000, .size_bytes = kPacketBytes};
    return scenario;
  }
};

TEST_F(FullParking, NoFrameOvertakesOneThatIsRecalled) {
  start_customers();
  timeline.run_for(8ms);
  send_expiring_packets();
  timeline.run_for(40ms);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
  EXPECT_GT(records[RecordKind::refusal], 0u);
}

}  // namespace
}  // namespace perch::sim
