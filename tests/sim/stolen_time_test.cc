// A hypervisor takes part of every I/O node's time, in bursts during which the whole machine stands still.

#include <cmath>

#include <gtest/gtest.h>

#include "base/random.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

// The percentage that is stolen, and a seed.
class StolenTime : public SeatsTest, public testing::WithParamInterface<std::tuple<int, uint64_t>> {
 protected:
  StolenTime()
      : SeatsTest({.name = "c", .count = 3, .bfd = 0.3}, {.io_nodes = 3, .hosts = 3},
                  {.pps = 1500, .size_bytes = 128, .framing = lab::LoadFraming::plain, .churn_per_s = 30},
                  "gate") {}

  void steal_for(Duration span) {
    constexpr Duration kLongestStall = 142ms;
    const auto [percent, seed] = GetParam();
    Random random{seed};
    const auto draw = [&] {
      return std::min<Duration>(1us * static_cast<int64_t>(1 - 40'000 * std::log(1 - random.unit())),
                                kLongestStall);
    };
    for (Machine* gate : site.io_nodes()) {
      for (Duration at = draw(); at < span; at += draw() * (100 - percent) / percent) {
        timeline.after(at, [gate] { gate->pause(); });
        timeline.after(at += draw(), [gate] { gate->resume(); });
      }
    }
    timeline.run_for(span + 2s);
  }
};

TEST_P(StolenTime, CostsNoPacketAndNoSession) {
  start_customers();
  steal_for(15s);
  expect_that_nobody_noticed();
}

INSTANTIATE_TEST_SUITE_P(AFifthToThreeQuarters, StolenTime,
                         testing::Combine(testing::Values(20, 50, 75), testing::Range<uint64_t>(1, 3)));

}  // namespace
}  // namespace perch::sim
