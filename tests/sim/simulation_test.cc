#include "simulation.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace perch::sim {
namespace {

// test_simulate.py runs some hundreds; these few also run under the sanitizers.
TEST(Simulation, KeepsThePromisesAndReplaysExactly) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const Outcome outcome = simulate(seed, draw_ordeal(seed));
    EXPECT_THAT(outcome.violations, testing::IsEmpty()) << "scripts/simulate --replay " << seed;
    EXPECT_EQ(simulate(seed, draw_ordeal(seed)).digest, outcome.digest) << seed;
  }
}

}  // namespace
}  // namespace perch::sim
