#include "lab/fleet/throttle.h"

#include <future>

#include <gtest/gtest.h>

#include "runtime/system.h"

namespace perch::lab {
namespace {

// The first turn of a process that gets a core `wait` after it is let go.
Duration first_turn(Duration wait) {
  Time let_go_at = kNever;
  std::promise<Duration> turn;
  bool is_over = false;
  const auto set_stopped = [&](bool stopped) {
    if (!stopped) let_go_at = runtime::monotonic_now();
    if (stopped && let_go_at != kNever && !std::exchange(is_over, true))
      turn.set_value(runtime::monotonic_now() - let_go_at);
  };
  const auto turns = [&] {
    return let_go_at != kNever && runtime::monotonic_now() >= let_go_at + wait ? Turns{1, wait} : Turns{};
  };
  const Throttle throttle(96, {{set_stopped, turns}});
  return turn.get_future().get();
}

TEST(Throttle, ATurnBeginsWhenTheProcessGetsACore) { EXPECT_GE(first_turn(5ms), 5400us); }

TEST(Throttle, AProcessThatNeverRunsIsNotWaitedForForEver) { EXPECT_LT(first_turn(1h), 1min); }

}  // namespace
}  // namespace perch::lab
