// A gate cannot reach two of the hosts. Others would do for the shadow.

#include "operations_fixture.h"

namespace perch::sim {
namespace {

// The parameter is the number of hosts that the gate cannot reach.
class ForgottenCut : public OperationsTest, public testing::WithParamInterface<size_t> {
 protected:
  ForgottenCut() : OperationsTest(1, {.io_nodes = 3, .hosts = 5}) {}
};

TEST_P(ForgottenCut, DoesNotSendTheShadowBackAndForth) {
  start_customers();
  const std::string gate = seat("gate");
  for (size_t cuts = 0; cuts < GetParam(); ++cuts) {
    const std::string shadow = seat("shadow");
    cut({gate}, {shadow});
    ASSERT_TRUE(within(10s, [&] {
      const Json now = call("GET", customer);
      return now["shadow"].is_string() && now["shadow"] != shadow;
    }));
  }
  timeline.run_for(30s);
  const Json before = call("GET", customer);
  timeline.run_for(10s);
  const Json after = call("GET", customer);
  EXPECT_EQ(before["epoch"], after["epoch"]);
  EXPECT_EQ(after["protected"], true);
}

// The first is the control.
INSTANTIATE_TEST_SUITE_P(Hosts, ForgottenCut, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace perch::sim
