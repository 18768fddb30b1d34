// A customer's routes change faster than a copy may be sent. As tests/interop/test_drain_under_churn.py, but
// whatever the speed of the machine.

#include "../known_bug.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

constexpr int kHeavyChurnPerS = 5000;

class DrainUnderChurn : public SeatsTest, public testing::WithParamInterface<int> {
 protected:
  DrainUnderChurn()
      : SeatsTest({.name = "c", .routes = {20'000, 20'000}},
                  {.io_nodes = 2, .hosts = 3, .copy_bytes_per_s = 30'000},
                  {.pps = 100, .size_bytes = 128, .churn_per_s = static_cast<double>(GetParam())}) {}
};

TEST_P(DrainUnderChurn, Ends) {
  const KnownBug bug("K9", GetParam() == kHeavyChurnPerS);
  start_customers();
  const std::string owner = holder_of("owner").name();
  call("POST", "drain", {{"nodes", {owner}}});
  EXPECT_TRUE(timeline.run_until(
      25s, [&] { return get("nodes/" + owner)["drain"]["state"] == "done"; }, 1s));
}

// The last is the control.
INSTANTIATE_TEST_SUITE_P(ChangesPerS, DrainUnderChurn, testing::Values(kHeavyChurnPerS, 50),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace perch::sim
