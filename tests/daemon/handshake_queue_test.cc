#include "daemon/handshake_queue.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "runtime/system.h"

namespace perch::daemon {
namespace {

// Each client sends one letter, its name. Capitals come from another address.
uint32_t address_of(char name) { return name < 'a' ? 2 : 1; }

class Clients {
 public:
  Clients(HandshakeQueue& queue, std::string_view names) : queue_(queue) {
    for (const char name : names) {
      std::array<int, 2> ends{};
      socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
      send(ends[0], &name, 1, 0);
      sockets_.emplace(name, runtime::Descriptor(ends[0]));
      queue.add(address_of(name), runtime::Descriptor(ends[1]));
    }
  }

  void hang_up(char name) { sockets_.erase(name); }

  std::string serve(size_t count, Duration cost = 0s) {
    std::string names(count, ' ');
    for (char& name : names) {
      recv(queue_.take_turn({})->get(), &name, 1, 0);
      queue_.charge(address_of(name), cost);
      queue_.end_turn();
    }
    return names;
  }

 private:
  HandshakeQueue& queue_;
  std::map<char, runtime::Descriptor> sockets_;
};

TEST(HandshakeQueue, AddressesTakeTurnsAndTheNewestOfEachGoesFirst) {
  HandshakeQueue queue({});
  EXPECT_EQ(Clients(queue, "abcdZ").serve(5), "dZcba");
}

TEST(HandshakeQueue, HandshakesGetOnlyTheirShareOfACore) {
  HandshakeQueue queue({.percent_of_core = 25, .burst = 0s});
  const Time began = runtime::monotonic_now();
  Clients(queue, "abcdefghijk").serve(11, 5ms);
  EXPECT_GE(runtime::monotonic_now() - began, 200ms);
}

TEST(HandshakeQueue, ADebtIsOwedByTheAddressThatRanItUp) {
  HandshakeQueue queue({});
  queue.charge(address_of('a'), 1min);
  EXPECT_EQ(Clients(queue, "aYZ").serve(2), "ZY");
}

TEST(HandshakeQueue, AClientThatHasGivenUpGetsNoTurn) {
  HandshakeQueue queue({});
  Clients clients(queue, "abc");
  clients.hang_up('c');
  EXPECT_EQ(clients.serve(2), "ba");
}

TEST(HandshakeQueue, AFloodPushesOutOnlyItsOwn) {
  HandshakeQueue queue({.waiting = 3});
  EXPECT_EQ(Clients(queue, "Zabcde").serve(3), "Zed");
}

}  // namespace
}  // namespace perch::daemon
