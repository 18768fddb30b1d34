#include "claims.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace perch::sim {
namespace {

constexpr uint64_t kSeedsInOneCase = 10;

class Claims : public testing::TestWithParam<uint64_t> {};

TEST_P(Claims, OfProtectionAndOfSafetyHoldWhenPutToTheTest) {
  spdlog::set_level(spdlog::level::off);
  uint64_t blows = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsInOneCase; ++seed) {
    const Claim claim = test_a_claim(seed);
    blows += claim.blow.empty() ? 0 : 1;
    EXPECT_THAT(claim.violations, testing::IsEmpty()) << "scripts/simulate --ordeal claims --replay " << seed;
  }
  EXPECT_GE(blows, kSeedsInOneCase / 2) << "to claim nothing is no way to pass";
}

INSTANTIATE_TEST_SUITE_P(Seeds, Claims, testing::Range<uint64_t>(1, 61, kSeedsInOneCase));

}  // namespace
}  // namespace perch::sim
