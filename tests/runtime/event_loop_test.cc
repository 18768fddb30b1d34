#include "runtime/event_loop.h"

#include <thread>

#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "../credentials.h"
#include "../known_bug.h"
#include "../loopback.h"
#include "base/writer.h"
#include "runtime/system.h"
#include "runtime/tcp_socket.h"
#include "runtime/udp_socket.h"

namespace perch::runtime {
namespace {

using testing::ElementsAre;

// A node on a real loop that does what each test says. Connecting to `fabric` reaches the node itself.
class Loop : public testing::Test, public Node {
 protected:
  Loop() { loop->secure_streams(*test::credentials_for(self)); }

  void run_until(std::function<bool()> condition) {
    done_ = std::move(condition);
    give_up_at_ = loop->now() + 30s;
    loop->run(*this);
    EXPECT_TRUE(done_());
  }

  void on_datagrams(Socket socket, std::span<const Datagram> batch) override {
    datagrams[socket] += batch.size();
    if (after_datagrams) after_datagrams();
  }
  void on_message(StreamId stream, Bytes message) override {
    if (before_message) before_message(stream);
    messages.emplace_back(text_of(message));
  }
  void on_closed(StreamId /*stream*/, CloseReason reason) override { closures.push_back(reason); }
  Time poll() override {
    const Time deadline = on_poll ? on_poll() : kNever;
    if (done_() || loop->now() >= give_up_at_) loop->stop();
    return std::min(deadline, give_up_at_);
  }

  void send_datagrams(Endpoint to, size_t count) {
    peer->send(std::vector(count, Datagram{to, bytes_of("x")}));
  }

  const security::Identity self{"host-0", security::NodeRole::host, test::own_address()};
  const Endpoint fabric{test::own_address(), 7400};
  const Endpoint outside{test::own_address(), 4789};
  std::unique_ptr<EventLoop> loop = *EventLoop::open(fabric, outside);
  std::unique_ptr<UdpSocket> peer = *UdpSocket::open({test::own_address(1), 0});

  std::function<void()> after_datagrams;
  std::function<void(StreamId)> before_message;
  std::function<Time()> on_poll;
  std::map<Socket, size_t> datagrams;
  std::vector<std::string> messages;
  std::vector<CloseReason> closures;

 private:
  std::function<bool()> done_;
  Time give_up_at_;
};

TEST_F(Loop, ReadsFromARouterAreNotRationedAsHandshakes) {
  const Endpoint router{test::own_address(1), 1179};
  const Descriptor listener = *listen_tcp(router);
  loop->connect_to_router(router, "");
  pollfd calling{listener.get(), POLLIN, 0};
  ASSERT_EQ(::poll(&calling, 1, 30'000), 1);
  const Descriptor session = accept_tcp(listener);
  before_message = [&](StreamId) { EXPECT_EQ(write(session.get(), "x", 1), 1); };
  before_message({});

  run_until([&] { return messages.size() >= 5000 || !closures.empty(); });
  EXPECT_THAT(closures, testing::IsEmpty());
}

TEST_F(Loop, DeliversMessagesOfEverySizeWholeAndInOrder) {
  std::vector<std::string> sent;
  for (const size_t size : {0, 1, 65'532, 65'536, 3, 5'000'000, 0, 70'000}) {
    sent.emplace_back(size, static_cast<char>('a' + sent.size()));
  }
  const StreamId stream = loop->connect(fabric);
  for (const std::string& message : sent) loop->send(stream, bytes_of(message));
  EXPECT_GT(loop->backlog(stream), 5'000'000);

  run_until([&] { return messages.size() == sent.size(); });
  EXPECT_TRUE(messages == sent);
  EXPECT_EQ(loop->backlog(stream), 0);
}

TEST_F(Loop, AMessageThatIsTooLongEndsItsStreamAndNotTheProcess) {
  loop->send(loop->connect(fabric), Buffer(kMaxMessageBytes + 1));
  run_until([&] { return !closures.empty(); });
  EXPECT_THAT(messages, ElementsAre());
}

// Both ends of each stream are this node's.
TEST_F(Loop, OneNodeGetsOnlyItsShareOfTheStreams) {
  size_t opened = 0;
  Time open_at{};
  on_poll = [&] {
    if (opened == messages.size() && closures.empty() && loop->now() >= open_at) {
      loop->send(loop->connect(fabric), bytes_of("hello"));
      ++opened;
      open_at = loop->now() + 10ms;  // within the limit on handshakes
    }
    return open_at;
  };
  run_until([&] { return !closures.empty() || messages.size() > 200; });
  EXPECT_EQ(messages.size(), 128);
}

TEST_F(Loop, OneNodesUnfinishedMessagesGetOnlyItsShareOfTheMemory) {
  for (int n = 0; n < 4; ++n) loop->send(loop->connect(fabric), Buffer(kMaxMessageBytes));
  run_until([&] { return !closures.empty() || !messages.empty(); });
  EXPECT_TRUE(messages.empty());
}

TEST_F(Loop, SaysRefusedWhenNothingListens) {
  loop->connect({test::own_address(1), 7400});
  run_until([&] { return !closures.empty(); });
  EXPECT_THAT(closures, ElementsAre(CloseReason::refused));
}

TEST_F(Loop, SaysLostWhenThereIsNoWayThere) {
  loop->connect({*Ipv4Address::parse("127.255.255.255"), 7400});
  run_until([&] { return !closures.empty(); });
  EXPECT_THAT(closures, ElementsAre(CloseReason::lost));
}

TEST_F(Loop, ANodeMayCloseAStreamWhileReadingItsMessage) {
  const StreamId stream = loop->connect(fabric);
  loop->send(stream, bytes_of("first"));
  loop->send(stream, bytes_of("second"));
  before_message = [&](StreamId inbound) { loop->close(inbound); };

  run_until([&] { return !closures.empty(); });
  EXPECT_THAT(messages, ElementsAre("first"));
  EXPECT_THAT(closures, ElementsAre(CloseReason::lost));  // of the other end alone
}

TEST_F(Loop, TellsTheNodeWhoSpeaks) {
  std::optional<security::Identity> speaker;
  before_message = [&](StreamId stream) { speaker = *loop->identity(stream); };
  loop->send(loop->connect(fabric), bytes_of("hello"));
  run_until([&] { return !messages.empty(); });
  EXPECT_EQ(speaker, self);
}

TEST_F(Loop, AFailedHandshakeIsLostAndNeverRefused) {
  loop->secure_streams(*test::credentials_for({"host-1", security::NodeRole::host, test::own_address(1)}));
  loop->send(loop->connect(fabric), bytes_of("from another's address"));
  run_until([&] { return closures.size() == 2; });
  EXPECT_THAT(closures, ElementsAre(CloseReason::lost, CloseReason::lost));
  EXPECT_THAT(messages, ElementsAre());
}

TEST_F(Loop, DropsAPeerThatAnnouncesTooLongAMessage) {
  loop.reset();
  loop = *EventLoop::open(fabric);  // without TLS, for a peer that writes its own bytes
  const Descriptor socket = *connect_tcp(test::own_address(1), fabric);
  pollfd connected{.fd = socket.get(), .events = POLLOUT};
  ::poll(&connected, 1, -1);
  const std::string bytes("\0\0\0\2ok\xff\xff\xff\xff", 10);
  ASSERT_EQ(write(socket.get(), bytes.data(), bytes.size()), 10);

  run_until([&] { return !closures.empty(); });
  EXPECT_THAT(messages, ElementsAre("ok"));
}

TEST_F(Loop, BothEndsOfAStreamSendOnlyWhatEveryUnderlayCarries) {
  const Endpoint node{test::own_address(1), 1180};
  const Descriptor listener = *listen_tcp(node);
  const Descriptor caller = *connect_tcp(test::own_address(1), node);
  pollfd calling{listener.get(), POLLIN, 0};
  ASSERT_EQ(::poll(&calling, 1, 30'000), 1);
  const Descriptor called = accept_tcp(listener);
  for (const Descriptor* end : {&caller, &called}) {
    int mss = 0;
    socklen_t size = sizeof mss;
    ASSERT_EQ(getsockopt(end->get(), IPPROTO_TCP, TCP_MAXSEG, &mss, &size), 0);
    EXPECT_LE(mss + 40, 1362);
  }
}

// The rounds of a node that is short of CPU are long, and its callers do not wait for ever.
TEST_F(Loop, MeetsManyCallersInAFewRoundsThoughOthersGaveUpAheadOfThem) {
  constexpr size_t kCallers = 30;
  loop.reset();
  loop = *EventLoop::open(fabric);  // without TLS, for peers that write their own bytes
  loop->set_stream_slice(1min);
  std::vector<Descriptor> callers;
  for (size_t n = 0; n < 2 * kCallers; ++n) {
    Descriptor socket = *connect_tcp(test::own_address(1), fabric);
    pollfd connected{.fd = socket.get(), .events = POLLOUT};
    ::poll(&connected, 1, -1);
    if (n < kCallers) continue;
    ASSERT_EQ(write(socket.get(), "\0\0\0\2ok", 6), 6);
    callers.push_back(std::move(socket));
  }
  int rounds = 0;
  on_poll = [&] { return ++rounds, kNever; };

  run_until([&] { return messages.size() == kCallers; });
  EXPECT_LE(rounds, 10);
}

TEST_F(Loop, AStreamIsConnectedOnceTheOtherMachineHasTakenIt) {
  const Endpoint other{test::own_address(1), 7400};
  const Descriptor listener = *listen_tcp(other);  // which accepts nothing
  const StreamId stream = loop->connect(other);
  EXPECT_FALSE(loop->is_connected(stream));
  run_until([&] { return loop->is_connected(stream); });
}

TEST_F(Loop, ConnectsFromTheNodesOwnAddress) {
  const Endpoint other{test::own_address(1), 7400};
  const Descriptor listener = *listen_tcp(other);
  loop->connect(other);
  pollfd waiting{.fd = listener.get(), .events = POLLIN};
  ::poll(&waiting, 1, -1);

  sockaddr_in source{};
  socklen_t size = sizeof source;
  getpeername(accept_tcp(listener).get(), reinterpret_cast<sockaddr*>(&source), &size);
  EXPECT_EQ(to_endpoint(source).address, fabric.address);
}

TEST_F(Loop, RebindsWhileItsOldConnectionsLinger) {
  loop->send(loop->connect(fabric), bytes_of("hello"));
  before_message = [&](StreamId inbound) { loop->close(inbound); };
  run_until([&] { return !closures.empty(); });

  loop.reset();
  EXPECT_TRUE(EventLoop::open(fabric, outside));
}

TEST_F(Loop, ABusyStreamDoesNotHoldUpDatagrams) {
  const StreamId stream = loop->connect(fabric);
  for (int i = 0; i < 1000; ++i) loop->send(stream, bytes_of("slow to apply"));
  before_message = [&](StreamId) {
    if (messages.empty()) send_datagrams(fabric, 1);
    std::this_thread::sleep_for(1ms);
  };
  after_datagrams = [&] { EXPECT_EQ(messages.size(), 1); };

  run_until([&] { return datagrams[Socket::fabric] == 1; });
}

TEST_F(Loop, AnEndlessFloodOutsideStarvesNothing) {
  send_datagrams(outside, 2 * UdpSocket::kBatch);
  after_datagrams = [&] { send_datagrams(outside, UdpSocket::kBatch); };
  send_datagrams(fabric, 1);
  loop->send(loop->connect(fabric), bytes_of("hello"));

  run_until([&] { return datagrams[Socket::fabric] == 1 && messages.size() == 1; });
}

class FlowPorts : public Loop {
 protected:
  uint16_t source_port() {
    const Datagram datagram{.peer = peer->local(), .bytes = bytes_of("x"), .flow_port = 1};
    loop->send(Socket::outside, {&datagram, 1});
    pollfd ready{.fd = peer->fd(), .events = POLLIN};
    return ::poll(&ready, 1, 30'000) == 1 ? peer->receive().front().peer.port : 0;
  }

  void overload() {
    // One by one, or the kernel would deliver them as a single batch.
    after_datagrams = [this] {
      for (size_t i = 0; i < 2 * UdpSocket::kBatch; ++i) send_datagrams(outside, 1);
    };
    after_datagrams();
    run_until([&] { return loop->load().is_overloaded; });
  }
};

TEST_F(FlowPorts, SpreadsFlowsOverSourcePortsUnlessItIsOverloaded) {
  EXPECT_EQ(source_port(), loop->flow_ports().front());
  overload();
  EXPECT_EQ(source_port(), outside.port);
}

TEST_F(FlowPorts, AFlowKeepsItsWayThroughTheUnderlayAsAnOverloadBegins) {
  const KnownBug bug("OV10", "takes another way");
  const uint16_t before = source_port();
  overload();
  EXPECT_EQ(source_port(), before) << "the flow takes another way";
}

TEST_F(Loop, ADatagramThatHasNoWayToGoIsNoOverflow) {
  const Datagram datagram{{test::own_address(), 0}, bytes_of("x")};
  for (const Socket socket : {Socket::fabric, Socket::outside}) {
    loop->send(socket, {&datagram, 1});
    EXPECT_EQ(loop->overflows(socket), 0);
  }
  EXPECT_EQ(loop->control_overflows(), 0);
}

TEST_F(Loop, ADamagedDatagramIsNoOverflow) {
  const Descriptor raw_socket(socket(AF_INET, SOCK_RAW, IPPROTO_UDP));
  if (!raw_socket) GTEST_SKIP() << "a raw socket needs root";
  for (const Endpoint to : {fabric, outside}) {
    Buffer damaged(1000);
    Writer out(damaged);
    for (const uint16_t field : {to.port, to.port, uint16_t{1000}, uint16_t{1}}) out.u16(field);
    const sockaddr_in address = to_sockaddr(to);
    for (const uint8_t last : {1, 2}) {  // the checksum cannot fit both
      damaged.back() = last;
      ASSERT_GT(sendto(raw_socket.get(), damaged.data(), damaged.size(), 0,
                       reinterpret_cast<const sockaddr*>(&address), sizeof address),
                0);
    }
    send_datagrams(to, 1);
  }
  run_until([&] { return datagrams[Socket::fabric] > 0 && datagrams[Socket::outside] > 0; });
  EXPECT_EQ(loop->overflows(Socket::fabric), 0);
  EXPECT_EQ(loop->control_overflows(), 0);
}

TEST(Intake, SendsOutsideWhateverPathMtuTheKernelRemembersAlsoAfterAProbe) {
  const Intake intake = *Intake::open({test::own_address(), 0}, Endpoint{test::own_address(), 4789});
  Port& port = intake.port(Socket::outside);
  port.send_unfragmented({{test::own_address(), 4789}, bytes_of("x")});
  int mode = 0;
  socklen_t size = sizeof mode;
  ASSERT_EQ(getsockopt(port.fd(), IPPROTO_IP, IP_MTU_DISCOVER, &mode, &size), 0);
  EXPECT_EQ(mode, IP_PMTUDISC_OMIT);
}

TEST_F(Loop, AfterAStallTimersSeeEverythingThatArrivedMeanwhile) {
  constexpr size_t kArrivals = 3 * UdpSocket::kBatch;
  std::vector<size_t> seen_by_poll;
  on_poll = [&] {
    seen_by_poll.push_back(datagrams[Socket::fabric]);
    if (seen_by_poll.size() == 1) {
      send_datagrams(fabric, kArrivals);
      std::this_thread::sleep_for(20ms);
    }
    return loop->now();
  };

  run_until([&] { return seen_by_poll.size() == 2; });
  EXPECT_THAT(seen_by_poll, ElementsAre(0, kArrivals));
}

TEST_F(Loop, CostlyDatagramsDoNotKeepItFromPollingAfterAStall) {
  constexpr size_t kArrivals = 8 * UdpSocket::kBatch;
  std::vector<size_t> seen_by_poll;
  after_datagrams = [] {
    for (const Duration until = thread_cpu_time() + 12ms; thread_cpu_time() < until;) continue;
  };
  on_poll = [&] {
    seen_by_poll.push_back(datagrams[Socket::fabric]);
    // One by one, or the kernel would deliver them as a single batch.
    for (size_t i = 0; seen_by_poll.size() == 1 && i < kArrivals; ++i) send_datagrams(fabric, 1);
    return loop->now();
  };

  run_until([&] { return seen_by_poll.size() >= 2 && seen_by_poll.back() > 0; });
  EXPECT_LE(seen_by_poll.back(), 2 * UdpSocket::kBatch);
}

TEST_F(Loop, WaitsOutAShortDeadlineWithoutSpinning) {
  const Time deadline = loop->now() + 700us;
  int polls = 0;
  on_poll = [&] { return ++polls, deadline; };

  run_until([&] { return loop->now() >= deadline; });
  EXPECT_LE(polls, 2);
}

TEST_F(Loop, RunsWhatOtherThreadsPostInOrder) {
  std::vector<int> ran;
  const std::jthread other([&] {
    for (int i = 0; i < 10'000; ++i) loop->post([&ran, i] { ran.push_back(i); });
  });

  run_until([&] { return ran.size() == 10'000; });
  EXPECT_TRUE(std::ranges::is_sorted(ran));
}

}  // namespace
}  // namespace perch::runtime
