// How many of a customer's frames a gate lets be at its host: by what its ACLs may cost there, and by the
// time that the gate has.

#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "../known_bug.h"
#include "io/datapath/dispatcher.h"
#include "slow_socket.h"

namespace perch::io {
namespace {

using test::mac;

class Window : public testing::Test {
 protected:
  static constexpr Vni kCircuit{2};
  static constexpr Ipv4Address kSwitch{9};

  Customer& add_customer(size_t rules) {
    config::Router router;
    router.customer.identity.mac = mac(1);
    router.customer.acls = {{"in", std::vector<config::AclRule>(rules)}};
    router.customer.circuits = {{.vni = kCircuit, .switches = {{kSwitch, 4789}}, .acl_in = "in"}};
    const CustomerId id{static_cast<uint32_t>(customers.size() + 1)};
    Customer& customer = customers.emplace_back(Incarnation{1}, id, fabric, nullptr);
    customer.attachment = Attachment(router);
    customer.counters.configure(router, 0);
    customer.state = Customer::State::assigned;
    customer.steering = ownership::Steering::Kind::open;
    customer.target = {host.get(), Epoch{2}};
    return customer;
  }

  void offer(Customer& customer, size_t frames) {
    while (frames-- > 0)
      dispatcher.steer(network.time, customer, *customer.attachment.find_circuit(kCircuit), Plane::data,
                       packet.frame());
  }

  // How many of the customer's frames the host has been sent since the last call. It reads them all.
  size_t answer(Customer& customer) {
    proto::Counts counts;
    customer.counters.write(counts);
    const auto found = counts.circuits().find(raw(kCircuit));
    const size_t all = found != counts.circuits().end() ? found->second.received_packets() : 0;
    // No host echoes here, so only a new link has its whole window.
    node::Watch next = fabric.watch({"host", Incarnation{++hosts}, {{2}, 7400}});
    for (Customer& each : customers) each.target.link = next.get();
    host = std::move(next);
    return all - std::exchange(sent[customer.id], all);
  }

  void poll() {
    while (dispatcher.poll(network.time) <= network.time) continue;
  }

  const test::Sent packet =
      test::frame_of({{kCircuit, kSwitch}, mac(2), mac(1)}, test::udp({"10.0.0.1", "10.0.1.1"}));
  SlowSocket network;
  node::Fabric fabric{{"io", Incarnation{1}, {{1}, 7400}}, 9000, network, nullptr};
  node::Watch host = fabric.watch({"host", Incarnation{2}, {{2}, 7400}});
  Drops drops;
  fib::Fib fib;
  wire::SwitchMtus mtus;
  Egress egress{network, 9000, mtus, drops};
  Dispatcher dispatcher{fabric, network, fib, egress, drops};
  std::deque<Customer> customers;
  std::map<CustomerId, size_t> sent;
  uint64_t hosts = 2;
};

TEST_F(Window, ABurstThroughALongAclWaitsAtTheGateAndIsNotLost) {
  Customer& costly = add_customer(1000);
  offer(costly, 5000);
  for (size_t left = 5000; left > 0; poll()) {
    const size_t frames = answer(costly);
    ASSERT_GT(frames, 0u);
    ASSERT_LE(frames * costly.attachment.acl_cost() / kMillisecond, 12u) << "ms";
    left -= frames;
  }
  EXPECT_TRUE(costly.backlog.empty());
}

TEST_F(Window, ALightCustomerHasItsTurnBesideAFlooder) {
  Customer& costly = add_customer(1000);
  Customer& light = add_customer(1);
  offer(costly, 20'000);
  offer(light, 100);
  answer(costly);
  poll();
  EXPECT_EQ(answer(light), 100u);
}

TEST_F(Window, EachOfManyFloodersAtOneHostHasItsTurn) {
  for (int i = 0; i < 20; ++i) offer(add_customer(1000), 2000);
  for (Customer& each : customers) answer(each);
  std::map<CustomerId, size_t> frames;
  for (int window = 0; window < 20; ++window) {
    poll();
    size_t in_window = 0;
    for (Customer& each : customers) {
      const size_t own = answer(each);
      frames[each.id] += own;
      in_window += own;
    }
    EXPECT_LE(in_window, 800U + 20 * 5);
  }
  for (const auto& [id, own] : frames) EXPECT_GE(own, 5U) << "customer " << raw(id);
}

TEST_F(Window, ManyFloodersAtOneHostLeaveEachSomeOfEveryWindowAndALightCustomerItsWay) {
  const KnownBug bug("WN1", "has to wait");
  for (int i = 0; i < 20; ++i) offer(add_customer(1000), 2000);
  for (int window = 0; window < 3; ++window, poll()) {
    for (Customer& each : customers) EXPECT_GE(answer(each), 5U) << "a flooder has to wait";
  }
  Customer& light = add_customer(10);
  offer(light, 400);
  EXPECT_EQ(answer(light), 400U) << "the light customer has to wait";
}

TEST_F(Window, ManyCustomersJustUnderTheirWindowsDoNotAddUpAtOneHost) {
  for (int i = 0; i < 40; ++i) add_customer(1000);
  for (int round = 0; round < 3; ++round) {
    for (Customer& each : customers) offer(each, 399);
    poll();
    size_t frames = 0;
    for (Customer& each : customers) frames += answer(each);
    EXPECT_GT(frames, 0U);
    EXPECT_LE(frames * customers.front().attachment.acl_cost() / kMillisecond, 30U) << "ms, round " << round;
  }
}

// Every other gate may be doing the same to that host.
TEST_F(Window, FloodersBehindManyGatesDoNotAddUpAtOneHost) {
  constexpr uint32_t kGates = 27;
  dispatcher.set_io_nodes(kGates);
  for (int i = 0; i < 2; ++i) offer(add_customer(1000), 2000);
  for (int round = 0; round < 3; ++round, poll()) {
    size_t frames = 0;
    for (Customer& each : customers) frames += answer(each);
    EXPECT_GT(frames, 0u);
    EXPECT_LE(kGates * frames * customers.front().attachment.acl_cost() / kMillisecond, 32u) << "ms";
  }
}

TEST_F(Window, AnOverloadedGateShedsOnlyWhoeverSendsMost) {
  Customer& heavy = add_customer(1);
  Customer& light = add_customer(1);
  size_t heavy_frames = 0;
  for (uint64_t round = 0; round < 2000; ++round) {
    dispatcher.poll(network.time);
    offer(heavy, 1000);
    offer(light, 10);
    const size_t passed = answer(heavy);
    heavy_frames += passed;
    network.read(1ms, (passed + answer(light)) * 4us);
    ASSERT_LE(light.backlog.bytes(), 10 * (packet.frame().bytes.size() + 14));
  }
  EXPECT_GE(sent[light.id], 19'990u);
  EXPECT_GT(heavy_frames, 0u);
  EXPECT_LT(heavy_frames, 1'000'000u);
  EXPECT_GT(drops.counts()[raw(Drop::overload)], 0u);
}

// It is offered twice what it passes on.
TEST_F(Window, AShedCustomerLosesSomeOfEachMomentsFramesAndNeverAll) {
  Customer& heavy = add_customer(0);
  for (int turn = 0; turn < 100; ++turn) {
    const uint64_t dropped_before = drops.counts()[raw(Drop::overload)];
    for (int round = 0; round < 32; ++round, network.read(1ms, answer(heavy) * 2667ns)) {
      dispatcher.poll(network.time);
      offer(heavy, 750);
    }
    ASSERT_LT(drops.counts()[raw(Drop::overload)] - dropped_before, 32 * 750u);
  }
  EXPECT_GT(drops.counts()[raw(Drop::overload)], 0u);
}

TEST_F(Window, AnOverloadedGateQueuesNothingWhileItKeepsUpWithItsSocket) {
  Customer& heavy = add_customer(0);
  network.present_load = {.is_overloaded = true};
  dispatcher.poll(network.time);
  offer(heavy, 1000);
  EXPECT_EQ(answer(heavy), 1000u);
}

TEST_F(Window, AGateThatIsBehindForAMomentLosesNothing) {
  Customer& customer = add_customer(1);
  size_t frames = 0;
  for (int round = 0; round < 100; ++round, frames += answer(customer)) {
    network.read(10us, 1ms);
    dispatcher.poll(network.time);
    offer(customer, 100);
  }
  network.present_load = {};
  poll();
  EXPECT_EQ(frames + answer(customer), 10'000u);
}

TEST_F(Window, AGateWithLongRoundsLosesNothingInAsFewOfThem) {
  fabric.set_linger(8ms);
  Customer& customer = add_customer(1);
  size_t frames = 0;
  for (int round = 0; round < 20; ++round, frames += answer(customer)) {
    network.read(1ms, 20ms);
    dispatcher.poll(network.time);
    offer(customer, 1000);
  }
  network.present_load = {};
  for (int window = 0; window < 2; ++window, frames += answer(customer)) poll();
  EXPECT_EQ(frames, 20'000u);
}

TEST_F(Window, AnOverloadedGateDoesNotShedALightCustomerForAHold) {
  Customer& light = add_customer(1);
  network.read(0ms, 90ms);
  light.steering = ownership::Steering::Kind::hold;
  for (int ms = 0; ms < 300; ++ms) {
    network.read(1ms, 1ms);
    dispatcher.poll(network.time);
    offer(light, 20);
  }
  light.steering = ownership::Steering::Kind::open;
  for (int ms = 0; ms < 100; ++ms) {
    network.read(1ms, 1ms);
    dispatcher.poll(network.time);
    offer(light, 20);
    answer(light);
  }
  EXPECT_EQ(drops.counts()[raw(Drop::overload)], 0u);
}

TEST_F(Window, NorWhileItShedsAnother) {
  Customer& heavy = add_customer(1);
  Customer& light = add_customer(1);
  size_t offered = 0;
  const auto run = [&](int rounds) {
    const uint64_t dropped_before = drops.counts()[raw(Drop::overload)];
    for (int round = 0; round < rounds; ++round, offered += 20) {
      dispatcher.poll(network.time);
      offer(heavy, 1000);
      offer(light, 20);
      network.read(1ms, (answer(heavy) + answer(light)) * 2us);
    }
    EXPECT_GT(drops.counts()[raw(Drop::overload)], dropped_before);
    EXPECT_GT(network.time - *network.read_to, 100ms);
  };
  run(300);
  light.steering = ownership::Steering::Kind::hold;
  run(300);
  EXPECT_GE(offered - sent[light.id], 300 * 20u);
  light.steering = ownership::Steering::Kind::open;
  run(100);
  poll();
  answer(light);
  EXPECT_EQ(sent[light.id], offered);
}

TEST_F(Window, AnOverloadedGateDoesNotShedACustomerForWhatAStallHasLeft) {
  Customer& customer = add_customer(1);
  network.read(1ms, 2ms);
  dispatcher.poll(network.time);
  offer(customer, 100);
  for (int stall = 0; stall < 2; ++stall) {
    network.read(1ms, 140ms);
    dispatcher.poll(network.time);
    offer(customer, 3000);
  }
  EXPECT_EQ(drops.counts()[raw(Drop::overload)], 0u);
  size_t frames = answer(customer);
  for (int window = 0; window < 2; ++window, frames += answer(customer)) poll();
  EXPECT_EQ(frames, 6100u);
}

// The gate is slow, so its rounds are long. It stays behind for as long as the flood lasts.
TEST_F(Window, ALightCustomerWorksOffWhatAHoldHasLeftBesideAFlood) {
  Customer& heavy = add_customer(1);
  Customer& light = add_customer(1);
  const test::Sent large = test::frame_of({{kCircuit, kSwitch}, mac(2), mac(1)},
                                          test::udp({.from = "10.0.0.1", .to = "10.0.1.1", .size = 650}));
  network.tick = 20us;
  size_t offered = 0;
  for (uint64_t round = 0; round < 200; ++round) {
    light.steering = round < 16 ? ownership::Steering::Kind::hold : ownership::Steering::Kind::open;
    offer(heavy, 1000);
    for (int i = 0; i < 10; ++i, ++offered)
      dispatcher.steer(network.time, light, *light.attachment.find_circuit(kCircuit), Plane::data,
                       large.frame());
    dispatcher.poll(network.time);
    network.read(25ms, (answer(heavy) + answer(light)) * 50us);
  }
  EXPECT_EQ(sent[light.id], offered);
  EXPECT_GT(drops.counts()[raw(Drop::overload)], 0u);
}

TEST_F(Window, AFloodLeavesRoomForAHandover) {
  Customer& customer = add_customer(1000);
  offer(customer, 300'000);
  EXPECT_TRUE(dispatcher.can_hold(customer));
}

}  // namespace
}  // namespace perch::io
