// The queues of an I/O node's outside port, in the real kernel.

#include <numeric>
#include <thread>

#include <gmock/gmock.h>
#include <poll.h>

#include "../loopback.h"
#include "base/writer.h"
#include "runtime/intake.h"
#include "runtime/system.h"
#include "wire/tagged_frame.h"

namespace perch::runtime {
namespace {

constexpr uint8_t kValidVni = 0x08;
constexpr uint32_t kHeavy = 7;
constexpr uint32_t kLight = 8;

// Plain VXLAN, on a circuit and for a MAC address that both have the sender's number.
Buffer datagram_of(uint32_t sender, uint8_t protocol, uint16_t port, uint16_t ip_bytes = 100,
                   bool v6 = false) {
  Buffer bytes(8 + 14 + ip_bytes);
  bytes[0] = kValidVni;
  store_be(&bytes[4], sender << 8);
  store_be(&bytes[10], sender);
  store_be<uint16_t>(&bytes[20], v6 ? 0x86dd : 0x0800);
  store_be<uint16_t>(&bytes[v6 ? 26 : 24], v6 ? ip_bytes - 40 : ip_bytes);
  bytes[v6 ? 28 : 31] = protocol;
  store_be(&bytes[v6 ? 62 : 42],
           protocol == IPPROTO_ICMPV6 || protocol == IPPROTO_ICMP ? uint32_t{port} << 24 : port);
  return bytes;
}

Buffer data_of(uint32_t sender) { return datagram_of(sender, IPPROTO_UDP, 53); }
Buffer bfd_of(uint32_t sender) { return datagram_of(sender, IPPROTO_UDP, 3784, 52); }

class Sorter : public testing::Test {
 protected:
  Sorter() {
    sockets[0] = *UdpSocket::open({test::own_address(), 0});
    for (const size_t i : {1, 2}) sockets[i] = *sockets[0]->open_sibling();
  }

  // They are sent at once, so those of one size come as a run.
  Queue queue_of(const std::vector<Buffer>& run) {
    std::vector<Datagram> datagrams;
    for (const Buffer& bytes : run) datagrams.push_back({sockets[0]->local(), bytes});
    peer->send(datagrams);
    std::array<pollfd, 3> ready{};
    for (size_t i = 0; i < ready.size(); ++i) ready[i] = {.fd = sockets[i]->fd(), .events = POLLIN};
    EXPECT_EQ(::poll(ready.data(), ready.size(), 30'000), 1);
    const size_t index = std::ranges::max_element(ready, {}, &pollfd::revents) - ready.begin();
    EXPECT_EQ(sockets[index]->receive().size(), run.size());
    return static_cast<Queue>(index);
  }

  std::array<std::unique_ptr<UdpSocket>, 3> sockets;
  std::unique_ptr<UdpSocket> peer = *UdpSocket::open({test::own_address(1), 0});
};

TEST_F(Sorter, KeepsOneOrderAsARule) {
  ASSERT_TRUE(sockets[0]->sort_with(no_sorter()));
  EXPECT_EQ(queue_of({bfd_of(kLight)}), Queue::data);
}

TEST_F(Sorter, TellsControlFromData) {
  ASSERT_TRUE(sockets[0]->sort_with(queue_sorter({})));
  for (const bool v6 : {false, true}) {
    EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_UDP, 3784, 100, v6)}), Queue::control);
    EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_UDP, 4784, 100, v6)}), Queue::control);
    EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_TCP, 179, 100, v6)}), Queue::control);
    EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_TCP, 80, 100, v6)}), Queue::data);
    EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_UDP, 179, 100, v6)}), Queue::data);
  }
  EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_ICMPV6, 135, 100, true)}), Queue::control);
  EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_ICMPV6, 128, 100, true)}), Queue::data);
  EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_ICMP, 43)}), Queue::control);
  EXPECT_EQ(queue_of({datagram_of(kLight, IPPROTO_ICMP, 8)}), Queue::data);
  Buffer arp = data_of(kLight);
  store_be<uint16_t>(&arp[20], 0x0806);
  EXPECT_EQ(queue_of({arp}), Queue::control);
  EXPECT_EQ(queue_of({Buffer{kValidVni}}), Queue::data);
}

TEST_F(Sorter, DivertsASendersDataButNeitherItsControlNorARunThatOthersShare) {
  for (const bool is_vni : {false, true}) {
    std::vector<Diversion> diversions(kMostDiversions, {Queue::data, {is_vni, 99}});
    diversions.front().mark.value = kHeavy;
    ASSERT_TRUE(sockets[0]->sort_with(queue_sorter(diversions)));
    std::vector run(64, data_of(kHeavy));
    EXPECT_EQ(queue_of({data_of(kHeavy)}), Queue::excess);
    EXPECT_EQ(queue_of(run), Queue::excess);
    EXPECT_EQ(queue_of({data_of(kLight)}), Queue::data);
    EXPECT_EQ(queue_of({bfd_of(kHeavy)}), Queue::control);
    EXPECT_EQ(queue_of({data_of(kHeavy), bfd_of(kHeavy)}), Queue::data);
    run.back() = data_of(kLight);
    EXPECT_EQ(queue_of(run), Queue::data);
  }
}

TEST_F(Sorter, LooksBehindTagsAndDivertsOneCircuitOfASharedVni) {
  const CircuitKey whole_vlan = circuit_key(kHeavy, 7);
  const CircuitKey stacked = circuit_key(kHeavy, 8, 20, VlanProtocol::dot1ad);
  const std::vector<Diversion> diversions{{Queue::data, {true, raw(whole_vlan)}},
                                          {Queue::data, {true, raw(stacked)}}};
  ASSERT_TRUE(sockets[0]->sort_with(queue_sorter(diversions)));
  const std::map<CircuitKey, Queue> queues{{whole_vlan, Queue::excess},
                                           {circuit_key(kHeavy, 7, 1), Queue::excess},
                                           {stacked, Queue::excess},
                                           {circuit_key(kHeavy), Queue::data},
                                           {circuit_key(kHeavy, 8), Queue::data},
                                           {circuit_key(kHeavy, 8, 21), Queue::data}};
  const auto tagged = [](Bytes datagram, CircuitKey circuit) {
    Buffer bytes = copy_of(datagram.first(8));
    append(bytes, wire::with_tags(datagram.subspan(8), circuit));
    return bytes;
  };
  for (const auto& [circuit, queue] : queues) {
    EXPECT_EQ(queue_of({tagged(data_of(kHeavy), circuit)}), queue);
    EXPECT_EQ(has_diverted_mark(tagged(data_of(kHeavy), circuit), diversions), queue == Queue::excess);
    EXPECT_EQ(queue_of({tagged(bfd_of(kHeavy), circuit)}), Queue::control);
  }
}

TEST_F(Sorter, DivertsAFloodThatLooksLikeControl) {
  ASSERT_TRUE(sockets[0]->sort_with(queue_sorter({{{Queue::control, {true, kHeavy}}}})));
  EXPECT_EQ(queue_of({bfd_of(kHeavy)}), Queue::excess);
  EXPECT_EQ(queue_of({bfd_of(kLight)}), Queue::control);
}

TEST_F(Sorter, SparesTheSessionsOfACircuitWhoseFloodIsInTransit) {
  const auto to = [](uint32_t address, bool v6) {
    Buffer bytes = datagram_of(kHeavy, IPPROTO_TCP, 179, 100, v6);
    store_be(&bytes[v6 ? 58 : 38], address);
    return bytes;
  };
  std::vector<Diversion> diversions(kMostDiversions, {Queue::control, {true, 99, {1, 2}}});
  diversions.back().mark.value = kHeavy;
  ASSERT_TRUE(sockets[0]->sort_with(queue_sorter(diversions)));
  for (const bool v6 : {false, true}) {
    EXPECT_EQ(queue_of({to(2, v6)}), Queue::control);
    EXPECT_EQ(queue_of({to(3, v6)}), Queue::excess);
  }
  Buffer link_local = to(3, true);
  link_local[46] = 0xfe;
  EXPECT_EQ(queue_of({link_local}), Queue::control);
  EXPECT_EQ(queue_of({bfd_of(kLight)}), Queue::control);
}

TEST_F(Sorter, HasRoomForAsManyCircuitsWithAllTheirAddressesAsAreDiverted) {
  HeavySenders senders;
  for (uint32_t sender = 1; sender <= kMostDiversions; ++sender) {
    Sender::Mark mark{true, sender};
    std::iota(mark.own_addresses.begin(), mark.own_addresses.end(), 1);
    for (int sample = 0; sample < 100; ++sample) senders.count(Queue::control, {CustomerId{sender}, mark});
  }
  ASSERT_TRUE(senders.divert_from(Queue::control));
  ASSERT_TRUE(sockets[0]->sort_with(queue_sorter(senders.diversions())));
  Buffer bytes = bfd_of(kHeavy);
  store_be(&bytes[38], uint32_t{16});
  EXPECT_EQ(queue_of({bytes}), Queue::control);
  store_be(&bytes[38], uint32_t{17});
  EXPECT_EQ(queue_of({bytes}), Queue::excess);
}

TEST_F(Sorter, APortThatIsSharedIsStillInUseForOthers) { EXPECT_FALSE(UdpSocket::open(sockets[0]->local())); }

// An I/O node that takes 20 ms for each batch of the heavy sender's datagrams.
class SlowIntake : public testing::Test, public Node {
 protected:
  void read() {
    intake.for_each_source([&](size_t source, Socket, const Port&) { intake.note_readable(source); });
    intake.read(*this, {});
  }

  void on_datagrams(Socket /*socket*/, std::span<const Datagram> datagrams) override {
    const size_t before = received[kHeavy];
    for (const Datagram& datagram : datagrams) ++received[sender_of(datagram)->mark.value];
    if (received[kHeavy] != before) std::this_thread::sleep_for(20ms);
  }
  [[nodiscard]] std::optional<Sender> sender_of(const Datagram& datagram) const override {
    const uint32_t vni = load_be<uint32_t>(&datagram.bytes[4]) >> 8;
    return Sender{CustomerId{vni}, {true, vni}};
  }
  void on_message(StreamId /*stream*/, Bytes /*message*/) override {}
  void on_closed(StreamId /*stream*/, CloseReason /*reason*/) override {}
  Time poll() override { return kNever; }

  const Endpoint outside{test::own_address(), 4789};
  Intake intake = *Intake::open({test::own_address(), 7400}, outside);
  std::unique_ptr<UdpSocket> peer = *UdpSocket::open({test::own_address(1), 0});
  std::map<uint32_t, size_t> received;
};

// Its socket has 2 s of those, and then one of the light sender's.
class FloodedIntake : public SlowIntake {
 protected:
  FloodedIntake() {
    const Buffer heavy = data_of(kHeavy);
    const Buffer light = data_of(kLight);
    intake.port(Socket::outside).set_batch_bytes(heavy.size() * 200);
    peer->send(std::vector(20'000, Datagram{outside, heavy}));
    peer->send(std::vector{Datagram{outside, light}});
    sent_by = monotonic_now();
  }

  const Time began_at = monotonic_now();
  Time sent_by;
};

TEST_F(FloodedIntake, LetsNobodysDataGrowStaleBehindWhatWasQueuedBeforeTheDiversion) {
  while (monotonic_now() < sent_by + 500ms) read();
  const size_t heavy = received[kHeavy];
  if (!intake.load().is_overloaded || heavy < 2000) GTEST_SKIP() << "this machine is too busy";
  for (read(); !intake.is_drained();) read();
  EXPECT_LE(received[kHeavy], heavy + 500);
  EXPECT_TRUE(received[kLight] == 1 || monotonic_now() > began_at + 750ms);
}

TEST_F(FloodedIntake, IsUpToDateWithControlOnceItHasReadWhatWasNotSorted) {
  while (!intake.load().is_overloaded && monotonic_now() < sent_by + 1s) read();
  if (intake.is_drained()) GTEST_SKIP() << "this machine is too busy";
  EXPECT_LE(intake.control_drained_at(), sent_by + 10ms);
  for (read(); !intake.is_drained();) read();

  const Buffer light = data_of(kLight);
  intake.port(Socket::outside).resize_receive_buffer(16 << 10);
  const uint64_t overflows = intake.control_overflows();
  peer->send(std::vector(5000, Datagram{outside, light}));
  const Time now = monotonic_now();
  EXPECT_GE(intake.control_drained_at(), now);
  EXPECT_EQ(intake.control_overflows(), overflows);
}

class BackloggedIntake : public SlowIntake {};

// The reader gains on the first 500 datagrams, and then no more.
TEST_F(BackloggedIntake, DivertsNoLightSenderForAllThatItSentDuringALongBacklog) {
  const Buffer light = data_of(kLight);
  const auto send = [&] { peer->send(std::vector{Datagram{outside, light}}); };
  intake.port(Socket::outside).set_batch_bytes(light.size() * 4);
  send();
  read();
  for (int n = 0; n < 700; ++n, send()) std::this_thread::sleep_for(n < 500 ? 2ms : 0ms);
  for (read(); !intake.is_drained(); read()) std::this_thread::sleep_for(5ms);

  send();
  intake.for_each_source([](size_t source, Socket socket, const Port& port) {
    pollfd ready{.fd = port.fd(), .events = POLLIN};
    if (socket == Socket::outside && source == raw(Queue::data)) {
      EXPECT_EQ(::poll(&ready, 1, 5000), 1);
    }
  });
}

TEST(StandingQueue, IsOneWhoseWaitDoesNotFall) {
  const auto stands = [](Duration first_wait, Duration growth) {
    StandingQueue queue;
    bool has_stood = false;
    for (int i = 0; i < 400; ++i) has_stood |= queue.on_read(Time{100s} + i * 1ms, first_wait + i * growth);
    return has_stood;
  };
  EXPECT_TRUE(stands(0ms, 500us));
  EXPECT_TRUE(stands(300ms, 0us));
  EXPECT_FALSE(stands(300ms, -500us));
  EXPECT_FALSE(stands(1ms, 0us));
}

TEST(HeavySenders, AreDivertedUntilTheySendLittle) {
  HeavySenders senders;
  const auto count = [&](Queue queue, uint32_t sender, int samples) {
    while (samples-- > 0) senders.count(queue, {CustomerId{sender}, {true, sender}});
  };
  count(Queue::data, kLight, 10);
  EXPECT_FALSE(senders.divert_from(Queue::data));

  for (const auto& [sender, samples] : {std::pair{kHeavy, 1000}, {kLight, 100}, {9, 600}})
    count(Queue::data, sender, samples);
  EXPECT_TRUE(senders.divert_from(Queue::data));
  EXPECT_EQ(senders.diversions().size(), 2);

  count(Queue::excess, kHeavy, 1000);
  count(Queue::excess, 9, 10);
  EXPECT_TRUE(senders.pardon_light());
  ASSERT_EQ(senders.diversions().size(), 1);
  EXPECT_EQ(senders.diversions().front().mark.value, kHeavy);
}

TEST(HeavySenders, DoNotIncludeAStrangerThatHasBecomeALightCustomer) {
  HeavySenders senders;
  const auto flood = [&](Queue queue) {
    for (int i = 0; i < 1000; ++i) senders.count(queue, {CustomerId{}, {true, kHeavy}});
  };
  flood(Queue::data);
  senders.count(Queue::data, {CustomerId{}, {true, kLight}});  // a broadcast, which every node is sent
  ASSERT_TRUE(senders.divert_from(Queue::data));

  flood(Queue::excess);
  senders.count(Queue::excess, {CustomerId{kLight}, {true, kLight}});
  senders.pardon_light();
  ASSERT_EQ(senders.diversions().size(), 1);
  EXPECT_EQ(senders.diversions().front().mark.value, kHeavy);
}

}  // namespace
}  // namespace perch::runtime
