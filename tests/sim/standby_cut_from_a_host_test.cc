// A site of two I/O nodes, in which the standby loses its link to some of the hosts for good.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class StandbyCutFromAHost : public SeatsTest, public testing::WithParamInterface<const char*> {
 protected:
  StandbyCutFromAHost()
      : SeatsTest({.name = "c"}, {.io_nodes = 2, .hosts = 4}, {.pps = 100, .size_bytes = 128}) {}

  void SetUp() override { start_customers(); }
};

TEST_P(StandbyCutFromAHost, IsGivenAnotherHost) {
  cut(holder_of("standby").address(), holder_of(GetParam()).address());
  timeline.run_for(15s);
  EXPECT_EQ(get(customer)["protected"], true) << get("status")["problems"];
  expect_that_nobody_noticed();
}

TEST_P(StandbyCutFromAHost, SetsOffNoEndlessMovesIfNoOtherHostIsBetter) {
  const Machine& standby = holder_of("standby");
  const Machine& kept = holder_of(GetParam());
  for (const Machine* host : site.hosts()) {
    if (host != &kept) cut(standby.address(), host->address());
  }
  timeline.run_for(20s);
  const Json epoch = get(customer)["epoch"];
  timeline.run_for(30s);
  EXPECT_EQ(get(customer)["epoch"], epoch);
  expect_that_nobody_noticed();
}

using StandbyCutFromBothHosts = StandbyCutFromAHost;

TEST_F(StandbyCutFromBothHosts, IsGivenTwoOthers) {
  cut(holder_of("standby"), {&holder_of("owner"), &holder_of("shadow")});
  timeline.run_for(30s);
  EXPECT_EQ(get(customer)["protected"], true) << get("status")["problems"];
  expect_that_nobody_noticed();
}

INSTANTIATE_TEST_SUITE_P(Either, StandbyCutFromAHost, testing::Values("owner", "shadow"));

}  // namespace
}  // namespace perch::sim
