#include "lab/speakers/relayed_changes.h"

#include <gtest/gtest.h>

#include "rig.h"

namespace perch::lab {
namespace {

class RelayedChangesTest : public testing::Test {
 protected:
  static constexpr uint16_t kWindow = 60'000;
  static constexpr Duration kHoldTime = 9s;

  RelayedChangesTest() {
    relayed.on_client_segment({.header = {.flags = tcp::kSyn}});
    relayed.on_border_segment({.header = {.sequence = next, .flags = tcp::kSyn | tcp::kAck}});
    next = next + 1;
    acknowledge(0s, 0);
  }

  // The reflector withdraws a route, and the border reads that.
  void withdraw(Duration read_after = 0s) {
    routes.change(start, 0, routes.state_of(0).gone(), true);
    relayed.add(start, 0);
    relayed.on_all_written(50);
    relayed.on_read_by_border(start + read_after, 50);
  }

  void send(uint32_t bytes) {
    relayed.on_border_segment({.header = {.sequence = next, .flags = tcp::kAck}, .payload = Buffer(bytes)});
    next = next + bytes;
  }

  void acknowledge(Duration after, uint16_t unread) {
    tcp::Segment segment{.header = {.ack = next, .flags = tcp::kAck}};
    segment.header.window = kWindow - unread;
    relayed.on_client_segment(segment);
    relayed.look(start + after, routes);
  }

  // Once a second the border sends more, which the sandbox does not acknowledge.
  void send_unacknowledged(Duration from, Duration until) {
    for (Duration after = from; after <= until; after += 1s) {
      send(19);
      relayed.look(start + after, routes);
    }
  }

  bool is_due(Duration after) { return !routes.last_change(0)->under_way(start + after); }

  Rig rig{"[{group: a, count: 1, routes: 200}]"};
  Routes routes{rig.plan().customer(0)};
  Time start = rig.now();
  tcp::Sequence next{9000};
  RelayedChanges relayed{kHoldTime};
};

TEST_F(RelayedChangesTest, AreDueWhenASlowSandboxHasReadThem) {
  send(10'000);
  withdraw();
  for (int second = 1; second <= 10; ++second) {
    send(100);
    acknowledge(second * 1s, 10'000 - 1000 * second);
    EXPECT_EQ(is_due(second * 1s + kUnobserved - 1ms), second == 10) << second;
  }
}

TEST_F(RelayedChangesTest, ExcuseNoBorderThatKeepsThemToItself) {
  withdraw();
  for (int second = 1; second <= 5; ++second) {
    send(100);
    acknowledge(second * 1s, 100);
  }
  EXPECT_TRUE(is_due(kUnobserved));
}

TEST_F(RelayedChangesTest, ExcuseNoSandboxThatHasStoppedReading) {
  send(10'000);
  withdraw();
  for (int second = 1; second <= 20; ++second) {
    send(100);
    acknowledge(second * 1s, 10'000 + 100 * second);
  }
  EXPECT_TRUE(is_due(13s));
}

TEST_F(RelayedChangesTest, WaitForBytesThatAreLostOnTheWayToTheSandbox) {
  send(100);
  withdraw();
  send_unacknowledged(1s, 5s);
  EXPECT_FALSE(is_due(6s));
  acknowledge(6s, 0);
  EXPECT_TRUE(is_due(5s + kUnobserved));
}

TEST_F(RelayedChangesTest, ExcuseUnacknowledgedBytesForAHoldTimeAtMost) {
  send(100);
  withdraw();
  send_unacknowledged(1s, 30s);
  EXPECT_TRUE(is_due(kHoldTime));
}

TEST_F(RelayedChangesTest, ExcuseNothingForLongerThanADeadRouteMayLive) {
  send(100);
  withdraw(115s);
  send_unacknowledged(115s, 130s);
  EXPECT_TRUE(is_due(120s));
}

}  // namespace
}  // namespace perch::lab
