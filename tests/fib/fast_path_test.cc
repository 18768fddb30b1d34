// fast_path_fuzz.cc on random input. PERCH_FUZZ_SEEDS=N runs more of it.

#include <gtest/gtest.h>

#include "differential.h"

namespace perch::fib {
namespace {

TEST(FastPath, DoesWhatTheSandboxWouldWithEveryKindOfPacket) {
  const char* seeds = std::getenv("PERCH_FUZZ_SEEDS");
  std::map<std::string, size_t> outcomes;
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 200); ++seed) {
    Buffer input(20'000);
    std::ranges::generate(input, [random = Random{seed}]() mutable { return random.next(); });
    Differential differential(input);
    ASSERT_EQ(differential.run(), "") << "seed " << seed;
    for (const auto& [outcome, times] : differential.outcomes) outcomes[outcome] += times;
  }
  for (const char* way : {"IPv4 from ASBR to tunnel", "IPv6 from ASBR to tunnel", "IPv4 from ASBR to ASBR",
                          "IPv6 from ASBR to ASBR"})
    EXPECT_FALSE(outcomes.contains(way)) << way;
  constexpr size_t kPuntAndWaysToForward = 1 + 2 * (3 * 3 - 2) + 1;
  EXPECT_EQ(outcomes.size(), kPuntAndWaysToForward + kDropSlots - std::ranges::count(kDropNames, ""))
      << testing::PrintToString(outcomes);
}

}  // namespace
}  // namespace perch::fib
