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

// Every customer has circuits on which nothing is sent but announcements.
class ManyAnnouncements : public SeatsTest {
 protected:
  static constexpr uint32_t kCustomers = 56;

  struct Size {
    uint32_t circuits = 0;
    uint32_t addresses = 0;
  };

  ManyAnnouncements()
      : SeatsTest({.name = "c", .count = kCustomers, .hold_s = 180}, {.io_nodes = 2, .hosts = 4}, {}) {}

  // Gives those sizes to the customers of one gate, and switches that off. Returns how many pairs of circuit
  // and switch have not heard from the new gate after that time.
  size_t count_unannounced(const std::vector<Size>& sizes, Duration time) {
    start_customers();
    Machine& failing = holder_of("gate");
    Machine& next_gate = holder_of("standby");
    size_t ports = 0;
    auto size = sizes.begin();
    for (uint32_t index = 0; index < kCustomers && size != sizes.end(); ++index) {
      if (get("customers/" + plan.customer(index).local_name)["gate"] != failing.name()) continue;
      const Json answer = call("POST", "apply",
                               {{"site", lab::site_config(plan, outside.addresses(), 0)},
                                {"customers", {config_of(index, *size)}}});
      EXPECT_TRUE(answer.contains("revision")) << answer;
      ports += size++->circuits * kSwitches;
    }
    EXPECT_EQ(size, sizes.end());
    timeline.run_for(10s);

    std::vector<bool> heard(size_t{kCustomers} * 1000 * kSwitches);
    next_gate.set_tap(
        [&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
          if (!is_copy(socket, sent, datagram)) return;
          const uint32_t circuit = (load_be<uint32_t>(&datagram.bytes[4]) >> 8) - 900'000;
          heard.at(circuit * kSwitches + datagram.peer.address.value - kFirstSwitch.value) = true;
        });
    failing.power_off();
    timeline.run_for(time);
    next_gate.set_tap({});
    return ports - std::ranges::count(heard, true);
  }

 private:
  Json config_of(uint32_t index, Size size) const {
    Json config = lab::customer_config(plan, outside.addresses(), index, 0, false);
    for (uint32_t i = 0; i < size.circuits; ++i) {
      Json circuit = {{"name", fmt::format("wide-{}", i)}, {"vni", 900'000 + index * 1000 + i}};
      for (uint32_t n = 0; n < kSwitches; ++n)
        circuit["switches"].push_back(fmt::format("198.51.100.{}", n + 1));
      for (uint32_t n = 0; n < size.addresses; ++n)
        circuit["addresses"].push_back(fmt::format("10.{}.{}.{}/30", 240 + i / 256, i % 256, 4 * n + 1));
      config["circuits"].push_back(circuit);
    }
    return config;
  }
};

// The first sandbox takes 260 ms to send its own announcements, and the failover about 50.
TEST_F(ManyAnnouncements, OfFurtherAddressesDelayNoOtherCustomersCircuit) {
  EXPECT_EQ(count_unannounced({{260, 1}, {20, 12}, {20, 12}, {20, 12}}, 350ms), 0u);
}

// 924,000 copies take 4.6 s.
TEST_F(ManyAnnouncements, ReachEveryCircuitAlthoughTheyOutlastTheirPermits) {
  EXPECT_EQ(count_unannounced(std::vector<Size>(28, {330, 1}), 5s), 0u);
}

}  // namespace
}  // namespace perch::sim
