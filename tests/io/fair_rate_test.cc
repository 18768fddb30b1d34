// A gate in virtual time, which pays for each frame that it reads and for each that it forwards.

#include "io/datapath/fair_rate.h"

#include <functional>
#include <random>
#include <vector>

#include <gtest/gtest.h>

namespace perch::io {
namespace {

class SlowGate : public testing::Test {
 protected:
  static constexpr Duration kShortWait = 20ms;
  static constexpr Duration kReading = 250ns;
  static constexpr Duration kForwarding = 750ns;  // so it carries a million a second

  struct Group {
    double loss() const { return static_cast<double>(dropped) / static_cast<double>(dropped + passed); }

    int per_ms = 0;  // of each customer
    std::vector<FairRate::Use> customers;
    uint64_t passed = 0;
    uint64_t dropped = 0;
  };

  // The gate takes `slowness` times as long for its work, and stands still for `stall()` before each round.
  void run(Duration span, double slowness, const std::function<Duration()>& stall = {}) {
    for (Group* group : {&light, &medium, &heavy}) group->passed = group->dropped = 0;
    longest_wait = idle = {};
    for (const Time until = now + span; now < until;) {
      if (stall) now += stall();
      idle += std::max(read_to + 1ms - now, Duration{});
      now = std::max(now, read_to += 1ms);
      Duration work{};
      for (Group* group : {&light, &medium, &heavy}) {
        for (FairRate::Use& use : group->customers) {
          for (int i = 0; i < group->per_ms; ++i) {
            const bool passes = rate.take(use);
            ++(passes ? group->passed : group->dropped);
            work += passes ? kReading + kForwarding : kReading;
          }
        }
      }
      now += std::chrono::duration_cast<Duration>(work * slowness);
      for (; now - read_to > socket_holds; read_to += 1ms) ++overflows;
      const Duration wait = std::max(now - read_to - 1ms, Duration{});
      longest_wait = std::max(longest_wait, wait);
      rate.on_round(now, wait, kShortWait, /*is_overloaded=*/true, [this] { return overflows; });
    }
  }

  // Of 10 to 100 ms, which take that share of the time.
  std::function<Duration()> stalls(double share) {
    return [this, share, next = now]() mutable {
      if (now < next) return Duration{};
      const Duration stall = (10 + random() % 91) * 1ms;
      next = now + std::chrono::duration_cast<Duration>(stall / share);
      return stall;
    };
  }

  // 750,000 a second.
  Group light{1, std::vector<FairRate::Use>(100)};
  Group medium{10, std::vector<FairRate::Use>(5)};
  Group heavy{300, std::vector<FairRate::Use>(2)};
  FairRate rate;
  Time now{100s};
  Time read_to = now;
  Duration longest_wait{};
  Duration idle{};
  Duration socket_holds = 750ms;
  uint64_t overflows = 0;
  std::mt19937 random{1};
};

TEST_F(SlowGate, LosesOnlyItsExcessAndOnlyOfThoseWhoSendMost) {
  for (const double slowness : {1.4, 2.0, 2.5}) {
    SCOPED_TRACE(slowness);
    run(1s, 1);
    run(6s, slowness);
    EXPECT_EQ(light.dropped + medium.dropped, 0U);
    EXPECT_LT(longest_wait, 300ms);
    run(10s, slowness);
    EXPECT_EQ(light.dropped + medium.dropped, 0U);
    const double excess = (0.75 - 1 / slowness) / (0.6 * 0.75);
    EXPECT_NEAR(heavy.loss(), excess, 0.02);
    EXPECT_EQ(idle, 0ms);
    EXPECT_LT(longest_wait, 100ms);
  }
}

TEST_F(SlowGate, LosesNothingToStallsThatItCanMakeUpFor) {
  heavy.per_ms = 100;
  run(60s, 1, stalls(0.5));
  EXPECT_GT(longest_wait, 90ms);
  EXPECT_EQ(light.dropped + medium.dropped + heavy.dropped, 0U);
}

TEST_F(SlowGate, LosesNothingToOneLongStall) {
  run(1s, 1);
  now += 600ms;
  run(5s, 1);
  EXPECT_EQ(light.dropped + medium.dropped + heavy.dropped, 0U);
}

TEST_F(SlowGate, LosesNothingToABriefOverload) {
  run(200ms, 2.5);
  run(1s, 1);
  EXPECT_EQ(light.dropped + medium.dropped + heavy.dropped, 0U);
}

TEST_F(SlowGate, LosesNothingToHalfASecondOfStalls) {
  heavy.per_ms = 150;
  run(1s, 1);
  run(540ms, 1, [this, next = now]() mutable {
    if (now < next) return Duration{};
    next = now + 60ms;
    return Duration{50ms};
  });
  uint64_t dropped = heavy.dropped;
  EXPECT_LT(longest_wait, 500ms);
  run(2s, 1);
  dropped += heavy.dropped;
  EXPECT_EQ(dropped, 0U) << "it had room for them";
}

TEST_F(SlowGate, IsHardlyEverIdleWhileStallsOverloadIt) {
  run(20s, 1, stalls(0.5));
  EXPECT_EQ(light.dropped + medium.dropped, 0U);
  EXPECT_NEAR(heavy.loss(), (0.75 - 0.5) / (0.6 * 0.75), 0.03);
  EXPECT_LT(idle, 200ms);
  EXPECT_LT(longest_wait, 350ms);
}

TEST_F(SlowGate, CeasesToDropOnceItHasItsTimeAgain) {
  run(3s, 2.5);
  run(100ms, 1);
  run(1s, 1);
  EXPECT_EQ(heavy.dropped, 0U);
}

TEST_F(SlowGate, SoonCeasesToLoseBlindlyAtASmallSocket) {
  socket_holds = 130ms;
  run(500ms, 3);
  ASSERT_GT(std::exchange(overflows, 0), 0U);
  run(5s, 3);
  EXPECT_EQ(overflows, 0U);
}

TEST_F(SlowGate, SparesTheLightestEvenIfItCannotCatchUp) {
  run(3s, 6);
  EXPECT_EQ(light.dropped, 0U);
  EXPECT_GT(heavy.passed, 0U);
}

}  // namespace
}  // namespace perch::io
