// What is unhurried wakes nobody, and keeps its place.

#include <thread>

#include <gmock/gmock.h>

#include "../loopback.h"
#include "runtime/event_loop.h"
#include "runtime/system.h"
#include "runtime/tcp_socket.h"

namespace perch::runtime {
namespace {

using testing::ElementsAre;

class UnhurriedPort : public testing::Test {
 protected:
  void send(const std::string& text, uint8_t traffic_class) {
    const Datagram datagram{port->socket().local(), bytes_of(text), traffic_class};
    ASSERT_EQ(peer->send({&datagram, 1}), 1u);
  }

  std::vector<std::string> read_all() {
    std::vector<std::string> texts;
    do {
      for (const Datagram& datagram : port->receive()) texts.emplace_back(text_of(datagram.bytes));
    } while (!port->drained());
    return texts;
  }

  // The kernel begins to stamp arrivals some time after the first socket has asked for that.
  void SetUp() override {
    const Time give_up_at = monotonic_now() + 30s;
    do {
      ASSERT_LT(monotonic_now(), give_up_at);
      send("", kUnhurried);
      std::this_thread::sleep_for(2ms);
      ASSERT_EQ(port->receive().size(), 1u);
    } while (port->waited(0) < 1ms);
  }

  std::unique_ptr<FabricPort> port = *FabricPort::open(*UdpSocket::open({test::own_address(), 0}));
  std::unique_ptr<UdpSocket> peer = *UdpSocket::open({test::own_address(1), 0});
};

TEST_F(UnhurriedPort, IsNotSleptOn) {
  send("later", kUnhurried);
  EXPECT_FALSE(port->socket().is_readable());
  EXPECT_TRUE(port->is_readable());
  send("now", 0);
  EXPECT_TRUE(port->socket().is_readable());
  EXPECT_THAT(read_all(), ElementsAre("later", "now"));
}

TEST_F(UnhurriedPort, KeepsTheOrderOfArrivalThroughLongBacklogsOfEitherKind) {
  std::vector<std::string> sent;
  for (const int run : {1, 1, 90, 2, 3, 70, 1, 1}) {
    const uint8_t traffic_class = sent.empty() || sent.back().starts_with('h') ? kUnhurried : 0;
    for (int i = 0; i < run; ++i) {
      send(sent.emplace_back(fmt::format("{}{}", traffic_class == 0 ? 'h' : 'u', sent.size())),
           traffic_class);
    }
  }
  EXPECT_EQ(read_all(), sent);
}

TEST_F(UnhurriedPort, SaysForHowLongADatagramHasWaited) {
  const Time before = monotonic_now();
  send("later", kUnhurried);
  std::this_thread::sleep_for(5ms);
  const auto batch = port->receive();
  ASSERT_EQ(batch.size(), 1u);
  EXPECT_TRUE(is_unhurried(batch[0]));
  EXPECT_GE(port->waited(0), 5ms);
  EXPECT_LE(port->surely_waited(batch[0]), monotonic_now() - before);
}

// One end of a stream, with the pollers that its node would have.
struct End : Node {
  explicit End(Ipv4Address address)
      : fabric{address, 7400},
        listener(*listen_tcp(fabric)),
        streams(slept_on, looked_at, address,
                [this](const Datagram& ring) { rings.push_back(copy_of(ring.bytes)); }) {}

  void on_message(StreamId from, Bytes message) override {
    stream = from;
    messages.emplace_back(text_of(message));
  }
  void on_closed(StreamId /*stream*/, CloseReason /*reason*/) override { is_closed = true; }
  Time poll() override { return kNever; }

  void take_round() {
    streams.accept_from(listener);
    for (Poller* poller : {&slept_on, &looked_at}) {
      for (const epoll_event& event : poller->wait({}))
        streams.on_event(StreamId{event.data.u64}, event.events);
    }
    streams.deliver(*this, kNever);
    streams.flush();
  }

  void send(std::string_view text, bool is_hurried) {
    streams.send(stream, bytes_of(text), is_hurried);
    streams.flush();
  }

  bool would_wake() { return !slept_on.wait({}).empty(); }

  Endpoint fabric;
  Descriptor listener;
  Poller slept_on;
  Poller looked_at;
  std::vector<Buffer> rings;
  StreamSet streams;
  StreamId stream{};
  std::vector<std::string> messages;
  bool is_closed = false;
};

class UnhurriedStream : public testing::Test {
 protected:
  UnhurriedStream() {
    a.stream = a.streams.connect(b.fabric);
    a.send("open", /*is_hurried=*/true);
    while (b.messages.empty()) settle();
    b.messages.clear();
  }

  void pass_rings() {
    for (const auto& [from, to] : {std::pair{&a, &b}, {&b, &a}}) {
      for (const Buffer& ring : std::exchange(from->rings, {}))
        EXPECT_TRUE(to->streams.take_ring({from->fabric, ring}));
    }
  }

  // For longer than a bell is heeded.
  void settle() {
    for (int round = 0; round < 2; ++round) {
      std::this_thread::sleep_for(3ms);
      a.take_round();
      b.take_round();
    }
  }

  void introduce_bells() {
    a.send("first", /*is_hurried=*/false);
    pass_rings();
    settle();
    b.messages.clear();
  }

  End a{test::own_address()};
  End b{test::own_address(1)};
};

TEST_F(UnhurriedStream, NobodyRingsOnAStreamWithNoSuchMessage) {
  a.send("now", /*is_hurried=*/true);
  EXPECT_TRUE(b.would_wake());
  EXPECT_TRUE(a.rings.empty() && b.rings.empty());
}

TEST_F(UnhurriedStream, ANodeWithMoreWorkKeepsOnlyWhatIsUnhurriedAndNotForLong) {
  a.streams.send(a.stream, bytes_of("later"), /*is_hurried=*/false);
  a.streams.send(a.stream, bytes_of("now"), /*is_hurried=*/true);
  a.streams.flush(/*has_more_work=*/true);
  EXPECT_EQ(a.streams.backlog(a.stream), 0);

  const Time began_at = monotonic_now();
  a.streams.send(a.stream, bytes_of("last"), /*is_hurried=*/false);
  while (a.streams.backlog(a.stream) != 0 && monotonic_now() < began_at + 5s)
    a.streams.flush(/*has_more_work=*/true);
  EXPECT_GT(monotonic_now() - began_at, 4ms);
  settle();
  EXPECT_THAT(b.messages, ElementsAre("later", "now", "last"));
}

TEST_F(UnhurriedStream, WakesEitherEndOnlyForWhatIsHurried) {
  introduce_bells();
  for (const auto& [from, to] : {std::pair{&a, &b}, {&b, &a}}) {
    from->send("later", /*is_hurried=*/false);
    pass_rings();
    EXPECT_FALSE(to->would_wake());
    from->send("now", /*is_hurried=*/true);
    pass_rings();
    EXPECT_TRUE(to->would_wake());
    settle();
    EXPECT_THAT(to->messages, ElementsAre("later", "now"));
  }
}

TEST_F(UnhurriedStream, IsSleptOnWhileNoBellGetsThrough) {
  a.send("first", /*is_hurried=*/false);
  settle();
  a.send("now", /*is_hurried=*/true);
  EXPECT_TRUE(b.would_wake());
  b.send("now", /*is_hurried=*/true);
  EXPECT_TRUE(a.would_wake());
}

TEST_F(UnhurriedStream, AMessageWhoseBellIsLostIsReadInTheNextRound) {
  introduce_bells();
  a.send("now", /*is_hurried=*/true);
  b.take_round();
  EXPECT_THAT(b.messages, ElementsAre("now"));
}

TEST_F(UnhurriedStream, ItsEndWakesThePeer) {
  introduce_bells();
  a.streams.close(a.stream);
  EXPECT_TRUE(b.would_wake());
  b.take_round();
  EXPECT_TRUE(b.is_closed);
  EXPECT_FALSE(a.streams.has_unhurried() || b.streams.has_unhurried());
}

}  // namespace
}  // namespace perch::runtime
