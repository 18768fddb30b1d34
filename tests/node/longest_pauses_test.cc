#include "node/longest_pauses.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace perch::node {
namespace {

Duration longest_since(std::span<const LongestPauses::Pause> pauses, Time since) {
  Duration longest{};
  for (const LongestPauses::Pause& each : pauses) {
    if (each.ended_at >= since) longest = std::max(longest, each.length);
  }
  return longest;
}

TEST(LongestPauses, TellTheLongestSinceAnyMomentInWhateverOrderTheyCame) {
  Random random{1};
  LongestPauses kept;
  std::vector<LongestPauses::Pause> all;
  for (uint32_t count = 0; count < 2000; ++count) {
    all.push_back({CustomerId{count}, static_cast<int64_t>(random.below(400'000)) * 1us,
                   Time{} + static_cast<int64_t>(random.below(1000)) * 1s});
    kept.add(all.back());
  }
  for (Time since{}; since <= Time{1000s}; since += 1s)
    ASSERT_EQ(longest_since(kept.all(), since), longest_since(all, since));
}

// As when a gate lets many customers go at once, in the order in which it began to hold them.
TEST(LongestPauses, ABurstOfEverShorterOnesPushesOutNoneFromAnotherTime) {
  LongestPauses kept;
  kept.add({CustomerId{1}, 400ms, Time{1s}});
  for (int place = 0; place < 1000; ++place)
    kept.add({CustomerId{2}, 20ms - place * 1us, Time{60s} + place * 1us});
  kept.add({CustomerId{3}, 1ms, Time{120s}});
  EXPECT_EQ(kept.all().size(), LongestPauses::kMost);
  EXPECT_EQ(longest_since(kept.all(), Time{}), 400ms);
  EXPECT_EQ(longest_since(kept.all(), Time{30s}), 20ms);
  EXPECT_EQ(longest_since(kept.all(), Time{90s}), 1ms);
}

}  // namespace
}  // namespace perch::node
