#include "fib/policer.h"

#include <atomic>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "base/random.h"

namespace perch::fib {
namespace {

constexpr double kSeconds = 5;
constexpr double kBurstShare = 0.5 / kSeconds;

// As shares of the circuit's rate.
struct Load {
  double voice = 0;
  double bulk = 0;
  double demoted = 0;
};

// A fifth of the rate is for voice. Frames come at random times.
Load pass(Stage stage, u32 kbps, u32 frame_bytes, Load offered) {
  Policer policer{bytes_per_s(kbps), bytes_per_s(kbps / 5), u64{1} << (kExpeditedForwarding >> 2)};
  const double frame_s = frame_bytes / static_cast<double>(policer.bytes_per_s);
  const double all = offered.voice + offered.bulk;
  Random random{1};
  Load passed;
  double now = 0;
  while (now < kSeconds) {
    now += 2 * random.unit() * frame_s / all;
    const bool is_voice = random.chance(offered.voice / all);
    Packet packet{.now = static_cast<Nanos>(1e9 * (1 + now)), .stage = stage};
    packet.traffic_class = is_voice ? kExpeditedForwarding : 0;
    Charge charge{};
    const bool passes = police(policer, packet, frame_bytes, charge);
    if (is_voice && packet.traffic_class == 0) passed.demoted += frame_s / kSeconds;
    if (passes) (packet.service == Service::priority ? passed.voice : passed.bulk) += frame_s / kSeconds;
  }
  return passed;
}

// At the second rate, the kernel charges by samples.
class Rates : public testing::TestWithParam<std::tuple<Stage, u32>> {};
INSTANTIATE_TEST_SUITE_P(, Rates,
                         testing::Combine(testing::Values(Stage::user_space, Stage::kernel),
                                          testing::Values(50'000, 1'000'000)));

TEST_P(Rates, VoiceWithinItsShareLosesNothingAndBulkGetsTheRest) {
  const auto [stage, kbps] = GetParam();
  const Load passed = pass(stage, kbps, 500, {.voice = 0.19, .bulk = 2});
  EXPECT_EQ(passed.demoted, 0);
  EXPECT_NEAR(passed.voice, 0.19, 0.01);
  EXPECT_NEAR(passed.voice + passed.bulk, 1 + kBurstShare, 0.01);
}

TEST_P(Rates, MarkingEverythingGainsNoMoreThanTheShare) {
  const auto [stage, kbps] = GetParam();
  const Load passed = pass(stage, kbps, 500, {.voice = 2});
  EXPECT_NEAR(passed.voice, 0.2 * (1 + kBurstShare), 0.005);
  EXPECT_NEAR(passed.voice + passed.bulk, 1 + kBurstShare, 0.01);
}

// A frame of 2 µs comes each µs, to whichever lane is free.
TEST(Lanes, ShareOneRate) {
  constexpr Nanos kEnd = 2 * kNanosPerSecond;
  Policer policer{bytes_per_s(1'000'000)};
  std::atomic<Nanos> clock = kNanosPerSecond;
  std::atomic<int> passed = 0;
  std::vector<std::jthread> lanes(8);
  for (std::jthread& lane : lanes) {
    lane = std::jthread([&] {
      Charge charge{};
      for (Packet packet{.stage = Stage::kernel}; (packet.now = clock += 1000) < kEnd;)
        passed += police(policer, packet, 250, charge) ? 1 : 0;
    });
  }
  lanes.clear();
  EXPECT_NEAR(passed, 750'000, 12'000);
}

}  // namespace
}  // namespace perch::fib
