#include "seats_fixture.h"

namespace perch::sim {
namespace {

using TracedPolicer = SeatsTest;

TEST_F(TracedPolicer, IsTheGatesWhileThatForwards) {
  start_customers();
  Json config = lab_config();
  for (Json& circuit : config["circuits"]) circuit["rate_kbps"] = 1;
  apply(config);
  timeline.run_for(3s);
  const std::string router = config["neighbours"][0]["address"];
  const std::string trace = fmt::format("{}/show/trace?source={}&destination={}", customer, router, router);
  EXPECT_EQ(get(trace)["reason"], "policer");
  outside.shard().stop_load(timeline.now());
  timeline.run_for(3s);
  EXPECT_EQ(get(trace)["verdict"], "forwarded");
}

}  // namespace
}  // namespace perch::sim
