#include "host/turns.h"

#include <gtest/gtest.h>

namespace perch::host {
namespace {

using enum sandbox::Urgency;

class TurnsTest : public testing::Test {
 protected:
  Duration wait_of(sandbox::Urgency urgency) {
    turns.on_taken();
    turns.on_arrival(now, urgency, ticks);
    return turns.due_at() - now;
  }

  const Ticks ticks{Incarnation{1}, Time{7s + 3ms}};
  Turns turns;
  Time now = ticks.after(Time{100s}, 2) + 1ms;
  const Duration until_tick = Ticks::kInterval - 1ms;
};

TEST_F(TurnsTest, AKeepaliveWaitsForTheTickAndAnAckForALaterOne) {
  wait_of(change);
  EXPECT_EQ(wait_of(keepalive), until_tick);
  EXPECT_GT(wait_of(acknowledgement), until_tick);
  EXPECT_EQ(wait_of(other), 0s);
}

TEST_F(TurnsTest, AQuietCustomersKeepaliveWaitsForEverySecondTick) {
  EXPECT_EQ(wait_of(keepalive), until_tick + Ticks::kInterval);
  now += Ticks::kInterval;
  EXPECT_EQ(wait_of(keepalive), until_tick);
}

TEST_F(TurnsTest, AFullQueueBeginsNoExchangeButHurriesTheNextTicksBatch) {
  EXPECT_TRUE(turns.is_calm(now));
  EXPECT_EQ(wait_of(other), 0s);
  EXPECT_GT(wait_of(acknowledgement), 0s);
  EXPECT_FALSE(turns.is_calm(now + until_tick));
  EXPECT_TRUE(turns.is_calm(now + until_tick + Ticks::kInterval));
}

TEST_F(TurnsTest, OnlyAQuietCustomersFirstChangeGoesOutOfTurn) {
  EXPECT_EQ(wait_of(change), 0s);
  EXPECT_EQ(wait_of(change), 0s) << "the same by another session";
  now += Ticks::kInterval;
  EXPECT_EQ(wait_of(change), until_tick);
  now += Turns::kQuiet;
  EXPECT_EQ(wait_of(change), 0s);
}

TEST_F(TurnsTest, NothingWaitsDuringAnExchange) {
  EXPECT_EQ(wait_of(exchange), 0s);
  now += Turns::kLongestRoundTrip / 2;
  EXPECT_EQ(wait_of(acknowledgement), 0s);
  now += Turns::kLongestRoundTrip;
  EXPECT_GT(wait_of(acknowledgement), 0s);
}

}  // namespace
}  // namespace perch::host
