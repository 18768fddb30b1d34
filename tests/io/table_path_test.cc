// How a customer's frames change between the host's path and the gate's table.

#include <gmock/gmock.h>

#include "../fib/gate.h"
#include "io/datapath/dispatcher.h"
#include "slow_socket.h"
#include "wire/arp.h"
#include "wire/ip_frame.h"
#include "wire/pe_probe.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

class TablePath : public testing::Test {
 protected:
  TablePath() {
    const config::Router config = fib::config_of(1);
    customer.attachment = Attachment(config);
    customer.counters.configure(config, 0);
    configure_vrf(fib, customer, config);
    customer.state = Customer::State::assigned;
    customer.steering = Kind::open;
    customer.target = {host.get(), Epoch{2}};
    customer.vrf->begin_overlay();
    EXPECT_TRUE(customer.vrf->apply(network.time, fib::table_of(1)));
    customer.vrf->set_usable(true);
    customer.vrf->set_lease({{{{owner, owner}}}});
  }

  void steer(const test::Sent& frame, Plane plane = Plane::data) {
    dispatcher.steer(network.time, customer, *customer.attachment.find_circuit(fib::kWest), plane,
                     frame.frame());
    dispatcher.finish_group(network.time);
  }
  void offer(uint16_t number) { steer(fib::from_west({"10.1.0.1", "10.2.0.1", number})); }

  // The numbers of the packets that have left by the end of the round.
  std::vector<uint16_t> end_round() {
    while (dispatcher.poll(network.time) <= network.time) {
    }
    std::vector<uint16_t> numbers;
    for (const auto& [socket, to, bytes, flow_port, traffic_class] : std::exchange(network.sent, {})) {
      if (socket != runtime::Socket::outside) continue;
      const test::Sent frame{{}, copy_of(Bytes(bytes).subspan(wire::kVxlanHeaderBytes))};
      numbers.push_back(wire::parse_udp(frame.packet().payload)->destination_port);
    }
    return numbers;
  }

  proto::Counts counts() {
    collect_counts(customer);
    proto::Counts counts;
    customer.counters.write(counts);
    return counts;
  }

  SlowSocket network;
  node::Fabric fabric{{"io", Incarnation{1}, {{1}, 7400}}, 9000, network, nullptr};
  node::Watch host = fabric.watch({"host", Incarnation{2}, {{2}, 7400}});
  Drops drops;
  fib::Fib fib;
  fib::Grantor owner = fib.add_grantor();
  wire::SwitchMtus mtus;
  Egress egress{network, 9000, mtus, drops};
  Dispatcher dispatcher{fabric, network, fib, egress, drops};
  Customer customer{Incarnation{1}, CustomerId{1}, fabric, nullptr};
};

TEST_F(TablePath, TakesOverWhatWaitsForTheHostFirstAndCountsEachOnce) {
  customer.is_owner_in_doubt = true;
  offer(1);
  offer(2);
  customer.steering = Kind::hold;
  offer(3);
  EXPECT_THAT(end_round(), IsEmpty());
  fib.renew(owner, kNever);
  offer(4);
  EXPECT_THAT(end_round(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(counts().circuits().at(raw(fib::kWest)).received_packets(), 4U);
  EXPECT_EQ(counts().forwarded_packets(), 4U);
}

TEST_F(TablePath, TakesAnUncheckedFrameOnlyIfItIsInTransitAndOvertakesNone) {
  const auto takes = [&](Customer& addressee, const test::Sent& frame) {
    bool is_taken = false;
    dispatcher.offer(addressee, frame.frame(), is_taken);
    dispatcher.finish_group(network.time);
    return is_taken;
  };
  const auto transit = [](uint16_t number) { return fib::from_west({"10.1.0.1", "10.2.0.1", number}); };
  fib.renew(owner, kNever);
  EXPECT_FALSE(takes(customer, transit(1))) << "its path has yet to be chosen";
  offer(2);
  EXPECT_THAT(end_round(), ElementsAre(2));
  EXPECT_TRUE(takes(customer, transit(3)));
  EXPECT_FALSE(takes(customer, fib::from_west({"10.1.0.1", "224.0.0.5", 4})));
  test::Sent from_stranger = transit(5);
  from_stranger.port.via = {0x01020304};
  EXPECT_FALSE(takes(customer, from_stranger));

  Customer namesake{Incarnation{1}, CustomerId{2}, fabric, nullptr};
  namesake.attachment = Attachment(fib::config_of(2));
  configure_vrf(fib, namesake, fib::config_of(2));
  namesake.goes_by_table = namesake.may_use_kernel = true;
  EXPECT_FALSE(takes(namesake, transit(6))) << "it came by another's circuit";

  dispatcher.hold(network.time, customer, transit(7).frame());
  EXPECT_FALSE(takes(customer, transit(8)));
  EXPECT_THAT(end_round(), ElementsAre(3, 7));
  EXPECT_EQ(counts().circuits().at(raw(fib::kWest)).received_packets(), 3U);
}

// It is offered twice what it can forward.
TEST_F(TablePath, AnOverloadedGateQueuesNothingAndDropsOnlyDataAndCountsEachOnce) {
  constexpr uint16_t kRounds = 600;
  constexpr uint16_t kInRound = 100;
  fib.renew(owner, kNever);
  std::vector<uint16_t> left;
  for (uint16_t round = 0, number = 0; round < kRounds; ++round) {
    for (int i = 0; i < kInRound; ++i) offer(++number);
    steer(fib::from_west({"192.0.2.2", "192.0.2.1"}), Plane::control);
    ASSERT_TRUE(customer.backlog.empty());
    const std::vector<uint16_t> numbers = end_round();
    left.insert(left.end(), numbers.begin(), numbers.end());
    network.read(2ms, numbers.size() * 40us);
  }
  EXPECT_TRUE(std::ranges::is_sorted(left));
  EXPECT_GE(left.size(), kRounds * kInRound / 2U);
  EXPECT_LT(network.time - *network.read_to, 250ms);
  EXPECT_EQ(left.size() + drops.counts()[raw(Drop::overload)], size_t{kRounds} * kInRound);
  EXPECT_EQ(counts().forwarded_packets(), left.size());
  EXPECT_EQ(counts().circuits().at(raw(fib::kWest)).received_packets(), left.size() + kRounds);
}

// Each of its rounds is longer than the time that it gives to backlogs.
TEST_F(TablePath, AnOverloadedGateWorksOffWhatAHoldHasLeftHoweverMuchFollows) {
  fib.renew(owner, kNever);
  offer(0);
  for (uint16_t number = 0; number < 1000; ++number)
    dispatcher.hold(network.time, customer, fib::from_west({"10.1.0.1", "10.2.0.1", number}).frame());
  network.present_load = {.is_overloaded = true};
  network.tick = 1ms;
  for (int round = 0; round < 20; ++round) {
    for (uint16_t number = 0; number < 2000; ++number) offer(number);
    dispatcher.poll(network.time);
  }
  EXPECT_TRUE(customer.backlog.empty());
}

TEST_F(TablePath, LosesNothingToALapseOfTheLeaseWhileTheOwnerIsInDoubt) {
  customer.is_owner_in_doubt = true;
  fib.renew(owner, network.time + 10ms);
  offer(1);
  network.time += 10ms;
  offer(2);
  offer(3);
  EXPECT_THAT(end_round(), ElementsAre(1));
  EXPECT_FALSE(customer.vrf->allows_kernel());
  fib.renew(owner, kNever);
  EXPECT_THAT(end_round(), ElementsAre(2, 3)) << "though no further frame has come";
}

TEST_F(TablePath, ANewGateWaitsAMomentForItsTablesLastChangeSoAsNotToOvertakeTheOwner) {
  fib.renew(owner, kNever);
  customer.vrf->set_usable(false);
  customer.inherited_at = network.time;
  offer(1);
  network.time += 5ms;
  EXPECT_THAT(end_round(), IsEmpty());
  customer.vrf->set_usable(true);
  offer(2);
  EXPECT_THAT(end_round(), ElementsAre(1, 2));
}

TEST_F(TablePath, ANewGateWaitsNoLongerForItsTableThanForAnnouncements) {
  fib.renew(owner, kNever);
  customer.vrf->set_usable(false);
  customer.inherited_at = network.time;
  offer(1);
  network.time += Merge::kAnnouncedWithin;
  EXPECT_THAT(end_round(), IsEmpty());
  EXPECT_TRUE(customer.backlog.empty());
}

TEST_F(TablePath, ForwardsForACustomerOnlyWhileThatIsNotLeftToItsOwner) {
  fib.renew(owner, kNever);
  customer.is_left_to_owner = true;
  offer(1);
  customer.is_left_to_owner = false;
  offer(2);
  customer.is_left_to_owner = true;
  offer(3);
  EXPECT_THAT(end_round(), ElementsAre(2));
  EXPECT_FALSE(customer.vrf->allows_kernel());
}

TEST_F(TablePath, GoesOnWhileAHandoverHoldsControlAndPuntedFrames) {
  fib.renew(owner, kNever);
  customer.steering = Kind::hold;
  steer(fib::from_west({"192.0.2.2", "192.0.2.1"}), Plane::control);
  steer(fib::from_west({"10.1.0.1", "10.7.0.1"}));
  offer(1);
  EXPECT_THAT(end_round(), ElementsAre(1));
  EXPECT_TRUE(customer.vrf->allows_kernel());
  EXPECT_EQ(counts().circuits().at(raw(fib::kWest)).received_packets(), 1U);
  customer.steering = Kind::open;
  EXPECT_THAT(end_round(), IsEmpty());
  EXPECT_EQ(counts().circuits().at(raw(fib::kWest)).received_packets(), 3U);
}

TEST_F(TablePath, KeepsTheKernelOutWhileFramesCouldBeOvertakenOrMustBeSeen) {
  fib.renew(owner, kNever);
  network.present_load.is_behind = true;
  offer(1);
  end_round();
  EXPECT_FALSE(customer.vrf->allows_kernel());
  network.present_load.is_behind = false;
  end_round();
  EXPECT_TRUE(customer.vrf->allows_kernel());

  customer.inspect_frames(network.time + 1s);
  offer(2);
  EXPECT_THAT(end_round(), ElementsAre(2));
  EXPECT_FALSE(customer.vrf->allows_kernel());
  network.time += 1s;
  offer(3);
  end_round();
  EXPECT_TRUE(customer.vrf->allows_kernel());
}

TEST_F(TablePath, LetsTheKernelOvertakeNoFrameThatItHasPassedUp) {
  const auto is_passed_up = [&](uint16_t flow) {
    const test::Sent frame = fib::from_west({"10.1.0.1", "10.2.0.1", flow});
    fib::Packet packet{.now = network.time.time_since_epoch().count(),
                       .vni = raw(frame.port.vni),
                       .via = frame.port.via.value,
                       .frame_bytes = static_cast<uint32_t>(frame.bytes.size()),
                       .stage = fib::Stage::kernel};
    return fib::decide(fib.memory(), fib::UserFrame{frame.bytes}, packet) == fib::Verdict::punt;
  };
  fib.renew(owner, kNever);
  offer(1);
  EXPECT_TRUE(is_passed_up(1)) << "after this round has read its socket";
  end_round();
  for (int round = 0; round < 10; ++round) {
    EXPECT_TRUE(is_passed_up(1)) << "the one before is on its way";
    network.time += 50us;
    end_round();
  }
  EXPECT_FALSE(is_passed_up(2)) << "another flow need not wait";
  network.time += 1ms;
  end_round();
  EXPECT_FALSE(is_passed_up(1));
  EXPECT_FALSE(customer.vrf->is_taking_over());
}

// As a new gate finds it, whose socket would never be empty again.
TEST_F(TablePath, GivesTheKernelACustomerThatKeepsUserSpaceBehindUnlessFramesComeTwice) {
  fib.renew(owner, kNever);
  network.present_load.is_behind = true;
  for (const bool come_twice : {false, true}) {
    come_twice ? customer.inspect_frames(network.time + 1s) : customer.sample_frames(network.time + 1s);
    for (uint16_t number = 0; number < 100; ++number) offer(number);
    EXPECT_EQ(end_round().size(), 100U);
    EXPECT_NE(customer.vrf->allows_kernel(), come_twice);
  }
}

TEST_F(TablePath, AnswersArpForItsOwnAddressOnlyUnderTheLease) {
  const auto replies_for = [&](Ipv4Address target) {
    Buffer request(wire::kArpFrameBytes);
    Writer out(request);
    wire::write_arp_frame(out, MacAddress::broadcast(),
                          {wire::ArpOperation::request, {{2, 0, 0, 0, 0, 9}}, {0xc0000202}, {}, target});
    const Circuit& west = *customer.attachment.find_circuit(fib::kWest);
    dispatcher.answer_for_absent_owner(network.time, customer, west,
                                       {{west.vni, west.switches.front().address}, request});
    egress.flush();
    return std::exchange(network.sent, {}).size();
  };
  const Ipv4Address own{0xc0000201};
  customer.steering = Kind::closed;
  EXPECT_EQ(replies_for(own), 0U);
  fib.renew(owner, network.time + 10ms);
  EXPECT_EQ(replies_for(own), 1U);
  EXPECT_EQ(replies_for({own.value + 2}), 0U);
  network.time += 10ms;
  EXPECT_EQ(replies_for(own), 0U) << "it would draw the switch back from the next gate";
}

TEST_F(TablePath, WithNoHostTellsAnotherPeThatItForwardsButNotThatItRoutes) {
  const Circuit& core = customer.attachment.core();
  const auto replies_to = [&](wire::ProbeFor purpose) {
    const wire::PeProbe probe(core.addresses.front().v4());
    const wire::IcmpMessage message = probe.message(purpose);
    const wire::IpHeader header{IpAddress::from(Ipv4Address{0x64410007}), core.addresses.front(),
                                wire::Protocol::icmp};
    Buffer frame(wire::kEthernetHeaderBytes + wire::ip_header_bytes(Family::ipv4) + message.size());
    Writer out(frame);
    wire::write_ethernet(out, {customer.attachment.mac(), {{2, 0, 0, 0, 0, 9}}, wire::EtherType::ipv4});
    wire::write_ip(out, header, message.size());
    wire::write_icmp(out.extend(message.size()), header, message);
    dispatcher.answer_for_absent_owner(network.time, customer, core,
                                       {{core.vni, core.switches.front().address}, frame});
    egress.flush();
    return std::exchange(network.sent, {}).size();
  };
  customer.steering = Kind::closed;
  EXPECT_EQ(replies_to(wire::ProbeFor::forwarding), 0U);
  fib.renew(owner, network.time + 10ms);
  EXPECT_EQ(replies_to(wire::ProbeFor::forwarding), 1U);
  EXPECT_EQ(replies_to(wire::ProbeFor::routing), 0U);
}

TEST_F(TablePath, GivesACapturedCustomerBackToTheKernelIfItOverloadsUserSpace) {
  fib.renew(owner, kNever);
  customer.capture = std::make_unique<Capture>(network.time);
  for (const bool is_overloaded : {false, true}) {
    network.present_load.is_overloaded = is_overloaded;
    end_round();
    for (uint16_t number = 0; number < 100; ++number) offer(number);
    EXPECT_EQ(end_round().size(), 100U);
    EXPECT_EQ(customer.vrf->allows_kernel(), is_overloaded);
  }
}

TEST_F(TablePath, PuntsAPacketBeyondTheShareOfVoiceWithoutItsMark) {
  config::Router config = fib::config_of(1);
  config.customer.circuits[0].priority.emplace().rate_kbps = 0;
  configure_vrf(fib, customer, config);
  fib.renew(owner, kNever);
  const test::Sent unmarked =
      fib::from_west({.from = "10.1.0.1", .to = "10.2.0.1", .size = 2000, .fragmentation = 0});
  test::Sent voice = unmarked;
  wire::set_traffic_class(MutableBytes(voice.bytes).subspan(wire::kEthernetHeaderBytes),
                          fib::kExpeditedForwarding);
  steer(voice);
  fabric.flush();
  EXPECT_TRUE(std::ranges::any_of(network.sent, [&](const node::Wiretap::Sent& sent) {
    return !std::ranges::search(sent.bytes, Bytes(unmarked.bytes).first(40)).empty();
  }));
}

}  // namespace
}  // namespace perch::io
