// How many of a customer's frames a gate lets be at its host: by what its ACLs may cost there, and by the
// time that the gate has.

#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "../node/wiretap.h"
#include "io/datapath/dispatcher.h"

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
    customer.data = customer.control = {host.get(), Epoch{2}};
    return customer;
  }

  void offer(Customer& customer, size_t frames) {
    while (frames-- > 0)
      dispatcher.steer(network.time, customer, *customer.attachment.find_circuit(kCircuit), Plane::data,
                       packet.frame());
  }

  // The host answers all that it has been sent. Returns how many that were.
  size_t answer(Customer& customer) {
    uint32_t& next = next_ticket[customer.id];
    const uint32_t first = next;
    for (; customer.parked.find(wire::Ticket{next}) != nullptr; ++next)
      dispatcher.unpark(customer, wire::Ticket{next});
    return next - first;
  }

  void poll() {
    while (dispatcher.poll(network.time) <= network.time) continue;
  }

  const test::Sent packet =
      test::frame_of({{kCircuit, kSwitch}, mac(2), mac(1)}, test::udp({"10.0.0.1", "10.0.1.1"}));
  node::Wiretap network;
  node::Fabric fabric{{"io", Incarnation{1}, {{1}, 7400}}, 9000, network, nullptr};
  node::Watch host = fabric.watch({"host", Incarnation{2}, {{2}, 7400}});
  Drops drops;
  fib::Fib fib;
  wire::SwitchMtus mtus;
  Egress egress{network, 9000, mtus, drops};
  Dispatcher dispatcher{fabric, network, fib, egress, drops};
  std::deque<Customer> customers;
  std::map<CustomerId, uint32_t> next_ticket;
};

TEST_F(Window, ABurstThroughALongAclWaitsAtTheGateAndIsNotLost) {
  Customer& costly = add_customer(1000);
  Customer& cheap = add_customer(1);
  offer(costly, 5000);
  offer(cheap, 5000);
  EXPECT_EQ(answer(cheap), 5000u);
  for (size_t left = 5000; left > 0; poll()) {
    const size_t sent = answer(costly);
    ASSERT_GT(sent, 0u);
    ASSERT_LE(sent, 400u);
    left -= sent;
  }
  EXPECT_TRUE(costly.backlog.empty());
}

TEST_F(Window, FloodersAtOneHostShareAPoolAndLeaveALightCustomerItsWay) {
  for (int i = 0; i < 20; ++i) offer(add_customer(1000), 2000);
  for (int round = 0; round < 3; ++round, poll()) {
    size_t frames = 0;
    for (Customer& each : customers) {
      const size_t own = answer(each);
      EXPECT_GE(own, 5u);
      frames += own;
    }
    EXPECT_LE(frames, 800u + 20 * 5);
  }
  Customer& light = add_customer(10);
  offer(light, 400);
  EXPECT_EQ(answer(light), 400u);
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

TEST_F(Window, OpensAgainThoughAllItsHeadsWereLost) {
  Customer& customer = add_customer(1000);
  offer(customer, 500);
  network.time += 10ms;
  poll();
  EXPECT_EQ(customer.parked.find(wire::Ticket{401}), nullptr);
  next_ticket[customer.id] = 400;
  EXPECT_EQ(answer(customer), 1u);
  poll();
  EXPECT_EQ(answer(customer), 99u);
}

TEST_F(Window, AnOverloadedGateShedsOnlyWhoeverSendsMost) {
  Customer& heavy = add_customer(1);
  Customer& light = add_customer(1);
  network.present_load = {.is_overloaded = true, .is_behind = true};
  size_t heavy_frames = 0;
  for (uint64_t round = 0; round < 2000; ++round) {
    // No host echoes here, so a link would soon count as congested.
    host = fabric.watch({"host", Incarnation{10 + round}, {{2}, 7400}});
    heavy.data = heavy.control = light.data = light.control = {host.get(), Epoch{2}};
    dispatcher.poll(network.time += 1ms);
    offer(heavy, 1000);
    offer(light, 10);
    heavy_frames += answer(heavy);
    answer(light);
    ASSERT_LE(light.backlog.bytes(), 10 * (packet.frame().bytes.size() + 14));
  }
  EXPECT_GE(next_ticket[light.id], 19'990u);
  EXPECT_GT(heavy_frames, 0u);
  EXPECT_LT(heavy_frames, 1'000'000u);
  EXPECT_GT(drops.counts()[raw(Drop::overload)], 0u);
}

TEST_F(Window, AGateThatIsBehindForAMomentLosesNothing) {
  Customer& customer = add_customer(1);
  network.present_load = {.is_overloaded = true, .is_behind = true};
  size_t frames = 0;
  for (int round = 0; round < 100; ++round, frames += answer(customer)) {
    dispatcher.poll(network.time += 1ms);
    offer(customer, 100);
  }
  network.present_load = {};
  poll();
  EXPECT_EQ(frames + answer(customer), 10'000u);
}

TEST_F(Window, AGateWithLongRoundsLosesNothingInAsFewOfThem) {
  fabric.set_linger(8ms);
  Customer& customer = add_customer(1);
  network.present_load = {.is_overloaded = true, .is_behind = true};
  size_t frames = 0;
  for (int round = 0; round < 20; ++round, frames += answer(customer)) {
    dispatcher.poll(network.time += 20ms);
    offer(customer, 1000);
  }
  network.present_load = {};
  poll();
  EXPECT_EQ(frames + answer(customer), 20'000u);
}

TEST_F(Window, AnOverloadedGateDoesNotShedALightCustomerForAHold) {
  Customer& light = add_customer(1);
  network.present_load = {.is_overloaded = true, .is_behind = true};
  light.steering = ownership::Steering::Kind::hold;
  for (int ms = 0; ms < 300; ++ms) {
    dispatcher.poll(network.time += 1ms);
    offer(light, 20);
  }
  light.steering = ownership::Steering::Kind::open;
  for (int ms = 0; ms < 100; ++ms) {
    dispatcher.poll(network.time += 1ms);
    offer(light, 20);
    answer(light);
  }
  EXPECT_EQ(drops.counts()[raw(Drop::overload)], 0u);
}

TEST_F(Window, AnOverloadedGateDoesNotShedACustomerForWhatAStallHasLeft) {
  Customer& customer = add_customer(1);
  network.present_load = {.is_overloaded = true, .is_behind = true};
  dispatcher.poll(network.time);
  offer(customer, 100);
  for (int stall = 0; stall < 2; ++stall) {
    network.time += 140ms;
    offer(customer, 3000);
  }
  EXPECT_GT(customer.backlog.bytes(), 256u << 10);
  EXPECT_EQ(drops.counts()[raw(Drop::overload)], 0u);
}

// The gate is slow, so its rounds are long. It stays behind for as long as the flood lasts.
TEST_F(Window, ALightCustomerWorksOffWhatAHoldHasLeftBesideAFlood) {
  Customer& heavy = add_customer(1);
  Customer& light = add_customer(1);
  const test::Sent large = test::frame_of({{kCircuit, kSwitch}, mac(2), mac(1)},
                                          test::udp({.from = "10.0.0.1", .to = "10.0.1.1", .size = 650}));
  network.present_load = {.is_overloaded = true, .is_behind = true};
  network.tick = 20us;
  size_t offered = 0;
  for (uint64_t round = 0; round < 200; ++round) {
    host = fabric.watch({"host", Incarnation{10 + round}, {{2}, 7400}});
    heavy.data = heavy.control = light.data = light.control = {host.get(), Epoch{2}};
    light.steering = round < 16 ? ownership::Steering::Kind::hold : ownership::Steering::Kind::open;
    offer(heavy, 1000);
    for (int i = 0; i < 10; ++i, ++offered)
      dispatcher.steer(network.time, light, *light.attachment.find_circuit(kCircuit), Plane::data,
                       large.frame());
    dispatcher.poll(network.time += 25ms);
    answer(heavy);
    answer(light);
  }
  EXPECT_EQ(next_ticket[light.id], offered);
  EXPECT_GT(drops.counts()[raw(Drop::overload)], 0u);
}

TEST_F(Window, AFloodLeavesRoomForAHandover) {
  Customer& customer = add_customer(1000);
  offer(customer, 300'000);
  EXPECT_TRUE(dispatcher.can_hold(customer));
}

TEST_F(Window, FramesThatAreNotParkedCountAgainstTheLink) {
  Customer& customer = add_customer(1000);
  ParkingLot lot;
  while (customer.parked.park(network.time, lot, packet.frame())) continue;  // until it is turned away
  while (customer.parked.is_in_use()) customer.parked.sweep(lot);
  offer(customer, 1000);
  EXPECT_FALSE(customer.parked.is_in_use());
  EXPECT_TRUE(host->is_congested());
}

// Each stays one frame under the window that it would have alone.
TEST_F(Window, ManyCustomersJustUnderTheirWindowsDoNotAddUpAtOneHost) {
  for (int i = 0; i < 40; ++i) add_customer(1000);
  for (int round = 0; round < 3; ++round) {
    for (Customer& each : customers) offer(each, 399);
    poll();
    size_t frames = 0;
    for (Customer& each : customers) frames += answer(each);
    EXPECT_LE(frames * customers.front().attachment.acl_cost() / kMillisecond, 30u) << "ms, round " << round;
  }
}

}  // namespace
}  // namespace perch::io
