#include "host/brake.h"

#include <gtest/gtest.h>

namespace perch::host {
namespace {

using enum Brake::Routing;

// An owner whose shadow is always behind, and lets it work for 10 ms in every 100.
TEST(Brake, LetsGoOnceShortWaitsHaveAddedUpToTwoSeconds) {
  Brake brake;
  Time now{1h};
  Duration waited{};
  for (Duration since{}; since < 30s; since += 1ms, now += 1ms) {
    const bool waits = since % 100ms >= 10ms && brake.may_wait(now);
    brake.note(now, waits ? waiting : working);
    waited += waits ? 1ms : 0ms;
  }
  EXPECT_EQ(waited, 2s);
}

TEST(Brake, IsEarnedBackOnlyByTimeWithNothingToDo) {
  Brake brake;
  const Time start{1h};
  EXPECT_EQ(brake.note(start, waiting), start + 2s);
  brake.note(start + 2s, working);
  EXPECT_FALSE(brake.may_wait(start + 60s));
  brake.note(start + 60s, idle);
  EXPECT_EQ(brake.note(start + 61s, waiting), start + 62s);
}

}  // namespace
}  // namespace perch::host
