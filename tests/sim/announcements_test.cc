// A gate copies each announcement for every switch of its circuit. That takes no virtual time, so the copies
// are counted.

#include "seats_fixture.h"
#include "wire/arp.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

constexpr uint32_t kSwitches = 100;
constexpr int kAddresses = 15;
constexpr Ipv4Address kFirstSwitch{0xc6336401};

// Of a gratuitous ARP, which asks for its own sender. A gate's probes go to these switches too.
bool is_copy(runtime::Socket socket, bool sent, const Datagram& datagram) {
  constexpr size_t kArpAt = wire::kVxlanHeaderBytes + wire::kEthernetHeaderBytes;
  const auto arp = wire::parse_arp(datagram.bytes.subspan(std::min(kArpAt, datagram.bytes.size())));
  return socket == runtime::Socket::outside && sent &&
         datagram.peer.address.value - kFirstSwitch.value < kSwitches && arp && arp->sender == arp->target;
}

// The parameter is the number of customers.
class Announcements : public SeatsTest, public testing::WithParamInterface<uint32_t> {
 protected:
  Announcements() : SeatsTest({.name = "c", .count = GetParam()}, {.io_nodes = 2, .hosts = 4}) {}

  Json config_with_many_switches(uint32_t index) const {
    Json config = lab::customer_config(plan, outside.addresses(), index, 0, false);
    Json circuit = {{"name", "wide"}, {"vni", 900'000 + index}};
    for (uint32_t i = 0; i < kSwitches; ++i)
      circuit["switches"].push_back(fmt::format("198.51.100.{}", i + 1));
    for (int i = 0; i < kAddresses; ++i) circuit["addresses"].push_back(fmt::format("10.250.{}.1/24", i));
    config["circuits"].push_back(circuit);
    return config;
  }
};

TEST_P(Announcements, OfAllCustomersCostANewGateNoMoreAtOnceThanOneCustomersMay) {
  start_customers();
  for (uint32_t index = 0; index < GetParam(); ++index) apply(config_with_many_switches(index));
  timeline.run_for(5s);

  std::map<int64_t, uint32_t> copies_by_period;
  const Time start = timeline.now();
  holder_of("standby").set_tap(
      [&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
        if (socket == runtime::Socket::outside && sent &&
            datagram.peer.address.value - kFirstSwitch.value < kSwitches)
          ++copies_by_period[(timeline.now() - start) / 20ms];
      });
  holder_of("gate").power_off();
  timeline.run_for(1s);
  for (Machine* gate : site.io_nodes()) gate->set_tap({});

  uint32_t most = 0;
  for (const auto& [period, copies] : copies_by_period) most = std::max(most, copies);
  ASSERT_GE(most, kSwitches);
  EXPECT_LE(most, 3 * 2048u);
}

TEST_P(Announcements, AllReachEverySwitch) {
  start_customers();
  for (uint32_t index = 0; index < GetParam(); ++index) apply(config_with_many_switches(index));
  timeline.run_for(5s);

  std::set<std::pair<uint32_t, Buffer>> heard;
  for (Machine* gate : site.io_nodes()) {
    gate->set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
      if (is_copy(socket, sent, datagram))
        heard.emplace(datagram.peer.address.value, copy_of(datagram.bytes));
    });
  }
  Machine& failing = holder_of("gate");
  const Json listed = get("customers");
  uint32_t moving = 0;
  for (const Json& each : listed["customers"]) moving += each["gate"] == failing.name() ? 1 : 0;
  ASSERT_NE(moving, 0u);
  failing.power_off();
  timeline.run_for(400ms);
  for (Machine* gate : site.io_nodes()) gate->set_tap({});
  EXPECT_EQ(heard.size(), moving * kSwitches * kAddresses);
}

TEST_P(Announcements, ThatWaitedAtAPausedGateDoNotLeaveOnceExpired) {
  start_customers();
  for (uint32_t index = 0; index < GetParam(); ++index) apply(config_with_many_switches(index));
  timeline.run_for(5s);

  Machine& next_gate = holder_of("standby");
  uint32_t copies = 0;
  next_gate.set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent,
                        const Datagram& datagram) { copies += is_copy(socket, sent, datagram) ? 1 : 0; });
  holder_of("gate").power_off();
  for (int step = 0; step < 10'000 && copies == 0; ++step) timeline.run_for(100us);
  ASSERT_NE(copies, 0u);
  next_gate.pause();
  for (Machine* host : site.hosts()) host->power_off();
  timeline.run_for(1s);
  copies = 0;
  next_gate.resume();
  timeline.run_for(100ms);
  next_gate.set_tap({});
  EXPECT_EQ(copies, 0u);
}

INSTANTIATE_TEST_SUITE_P(Customers, Announcements, testing::Values(1u, 24u));

class NarrowAnnouncements : public SeatsTest {
 protected:
  NarrowAnnouncements() : SeatsTest({.name = "c", .count = 24}, {.io_nodes = 2, .hosts = 4}) {}
};

TEST_F(NarrowAnnouncements, OfAllCustomersCostANewGateNoMoreAtOnceThanOneCustomersMay) {
  start_customers();
  for (uint32_t index = 0; index < 24; ++index) {
    Json config = lab::customer_config(plan, outside.addresses(), index, 0, false);
    for (uint32_t i = 0; i < 200; ++i) {
      config["circuits"].push_back(
          {{"name", fmt::format("narrow-{}", i)},
           {"vni", 900'000 + index * 1000 + i},
           {"switches", {"198.51.100.1", "198.51.100.2", "198.51.100.3", "198.51.100.4"}},
           {"addresses", {fmt::format("10.250.{}.1/24", i)}}});
    }
    apply(config);
  }
  timeline.run_for(5s);

  std::map<int64_t, uint32_t> copies_by_period;
  const Time start = timeline.now();
  holder_of("standby").set_tap(
      [&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
        if (is_copy(socket, sent, datagram)) ++copies_by_period[(timeline.now() - start) / 20ms];
      });
  holder_of("gate").power_off();
  timeline.run_for(1s);
  for (Machine* gate : site.io_nodes()) gate->set_tap({});
  ASSERT_FALSE(copies_by_period.empty());
  for (const auto& [period, copies] : copies_by_period) ASSERT_LE(copies, 3 * 2048u);
}

}  // namespace
}  // namespace perch::sim
