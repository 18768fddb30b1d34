#include "daemon/handshake_queue.h"

#include <thread>

#include <gtest/gtest.h>

#include "runtime/system.h"

namespace perch::daemon {
namespace {

bool never() { return false; }

TEST(HandshakeQueue, AddressesTakeTurnsAndTheNewestOfEachGoesFirst) {
  HandshakeQueue queue({.at_once = 1});
  ASSERT_TRUE(queue.enter(1, never));
  std::string order;
  std::vector<std::jthread> clients;
  for (const char name : std::string("abcdZ")) {
    clients.emplace_back([&, name] {
      queue.enter(name == 'Z' ? 2 : 1, never);
      order += name;
      queue.leave();
    });
    while (queue.waiting() < clients.size()) std::this_thread::sleep_for(1ms);
  }
  queue.leave();
  clients.clear();
  EXPECT_EQ(order, "dZcba");
}

TEST(HandshakeQueue, HandshakesGetOnlyTheirShareOfACore) {
  HandshakeQueue queue({.percent_of_core = 25, .burst = 0s});
  const Time began = runtime::monotonic_now();
  for (int handshake = 0; handshake <= 10; ++handshake) {
    ASSERT_TRUE(queue.enter(1, never));
    queue.charge(5ms);
    queue.leave();
  }
  EXPECT_GE(runtime::monotonic_now() - began, 200ms);
}

TEST(HandshakeQueue, AClientThatGivesUpLeavesTheQueue) {
  HandshakeQueue queue({});
  queue.charge(1h);
  int asked = 0;
  EXPECT_FALSE(queue.enter(1, [&] { return ++asked > 1; }));
  EXPECT_EQ(queue.waiting(), 0);
}

}  // namespace
}  // namespace perch::daemon
