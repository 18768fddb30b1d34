#include "io/handover/crash_watch.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

using ownership::Liveness;

constexpr Incarnation kOwner{1};
constexpr Duration kNoticeInterval = 40ms;

struct SilentPeers final : ownership::Peers {
  void send(const ownership::Process& /*to*/, CustomerId /*customer*/,
            const ownership::Signal& /*signal*/) override {}
  [[nodiscard]] Liveness liveness(Incarnation /*peer*/) const override { return Liveness::down; }
  [[nodiscard]] Duration silence(Incarnation /*peer*/) const override { return 1s; }
  [[nodiscard]] Duration observed_silence(Incarnation /*peer*/) const override { return 1s; }
  void note_false_alarm(Incarnation /*peer*/) override {}
  [[nodiscard]] Duration stamp_age(Incarnation /*peer*/) const override { return 1s; }
  [[nodiscard]] Duration stretched(Duration time) const override { return time; }
  [[nodiscard]] bool has_answered(Incarnation /*peer*/, Time /*until*/) const override { return false; }
  [[nodiscard]] ownership::Loss loss(Incarnation /*peer*/) const override { return {}; }
};

class StuckOwner : public testing::Test {
 protected:
  StuckOwner() { configure(9); }

  void configure(uint16_t hold_s) {
    config::Router config;
    config.site.hold_s = hold_s;
    watch.configure(config);
  }

  void hang_for(Duration span) {
    for (const Time end = now + span; now < end; pass(kNoticeInterval)) watch.on_stuck(now, kOwner);
  }
  void pass(Duration span) { watch.poll(now += span); }
  [[nodiscard]] bool is_awaited() const { return watch.observed_silence(kOwner) == 0s; }

  Time now{1h};
  SilentPeers peers;
  CrashWatch watch{peers};
};

TEST_F(StuckOwner, IsAwaitedWithAStandInAndBlamesNobody) {
  hang_for(1s);
  EXPECT_TRUE(is_awaited());
  EXPECT_EQ(watch.liveness(kOwner), Liveness::down);
  EXPECT_EQ(watch.observed_silence(Incarnation{2}), 1s);
  watch.for_each_crashed([](Incarnation /*host*/) { ADD_FAILURE(); });
}

TEST_F(StuckOwner, IsNotAwaitedOnceItsDeputyHasStopped) {
  hang_for(200ms);
  pass(400ms);
  EXPECT_FALSE(is_awaited());
}

TEST_F(StuckOwner, IsNotAwaitedForEver) {
  hang_for(3s);
  for (int notices = 0; notices < 100; ++notices, hang_for(kNoticeInterval)) ASSERT_FALSE(is_awaited());
}

TEST_F(StuckOwner, IsAwaitedNoLongerForItsLastWords) {
  hang_for(1s);
  watch.on_last_words(now, kOwner, /*conceal=*/true);
  pass(1900ms);
  EXPECT_EQ(watch.liveness(kOwner), Liveness::up);
  pass(100ms);
  EXPECT_EQ(watch.liveness(kOwner), Liveness::down);
  EXPECT_FALSE(is_awaited());
}

TEST_F(StuckOwner, IsNotAwaitedIfTheSessionsWouldNotOutliveThat) {
  configure(3);
  hang_for(200ms);
  EXPECT_FALSE(is_awaited());
}

TEST_F(StuckOwner, IsNotAwaitedIfAPeerHasNegotiatedTooShortAHoldTime) {
  watch.set_short_hold(3);
  hang_for(200ms);
  EXPECT_FALSE(is_awaited());
}

TEST_F(StuckOwner, IsNewsForTheLeaderUntilItsLastWordsOrItsSilence) {
  watch.on_hang(now, kOwner);
  pass(1400ms);
  EXPECT_TRUE(watch.hangs_a_host());
  pass(100ms);
  EXPECT_FALSE(watch.hangs_a_host());

  watch.on_hang(now, kOwner);
  watch.on_last_words(now, kOwner, /*conceal=*/true);
  pass(1ms);
  EXPECT_FALSE(watch.hangs_a_host());
}

TEST_F(StuckOwner, IsNotNewsForEver) {
  for (int seconds = 1; seconds < 60; ++seconds) {
    watch.on_hang(now, kOwner);
    pass(1s);
    ASSERT_EQ(watch.hangs_a_host(), seconds < 30);
  }
}

}  // namespace
}  // namespace perch::io
