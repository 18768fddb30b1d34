// A customer's routes change faster than a copy may be sent. As tests/interop/test_drain_under_churn.py, but
// whatever the speed of the machine.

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
  start_customers();
  const std::string owner = holder_of("owner").name();
  call("POST", "drain", {{"nodes", {owner}}});
  EXPECT_TRUE(timeline.run_until(
      25s, [&] { return get("nodes/" + owner)["drain"]["state"] == "done"; }, 1s));
}

// The new owner's copy comes from the shadow at first, which cannot brake the routes.
TEST_P(DrainUnderChurn, AMoveThatCopiesFromTheShadowEnds) {
  start_customers();
  const std::string target = spare(site.hosts()).name();
  call("POST", customer + "/move", {{"to", target}});
  EXPECT_TRUE(timeline.run_until(
      25s, [&] { return get(customer)["owner"] == target; }, 1s));
  EXPECT_EQ(resets(), 0);
}

// The last is the control.
INSTANTIATE_TEST_SUITE_P(ChangesPerS, DrainUnderChurn, testing::Values(kHeavyChurnPerS, 50),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace perch::sim
