// The only host that a drain can use does not reach the only standby. Nobody knows until the two share a
// term.

#include "operations_fixture.h"

namespace perch::sim {
namespace {

class StrandedStandby : public OperationsTest {
 protected:
  StrandedStandby() : OperationsTest(1, {.io_nodes = 2, .hosts = 3}) {}
};

TEST_F(StrandedStandby, IsNeverCalledProtectionAndBlocksTheDrainUntilTheLinkIsMended) {
  start_customers();
  const std::string owner = seat("owner");
  const std::string standby = seat("standby");
  std::set<std::string> spare{"host-0", "host-1", "host-2"};
  spare.erase(owner);
  spare.erase(seat("shadow"));
  cut({standby}, {*spare.begin()});
  drain({owner});
  for (int look = 0; look < 350; ++look, timeline.run_for(20ms)) {
    const Json now = call("GET", customer);
    ASSERT_FALSE((now["owner"] == *spare.begin() || now["shadow"] == *spare.begin()) &&
                 now["protected"] == true)
        << now;
    ASSERT_NE(drain_of(owner)["state"], "done");
  }
  EXPECT_EQ(drain_of(owner)["state"], "blocked") << drain_of(owner);

  underlay.mend(machine(standby).address(), machine(*spare.begin()).address());
  underlay.mend(machine(*spare.begin()).address(), machine(standby).address());
  EXPECT_TRUE(within(2s, [&] { return drain_of(owner)["state"] == "done"; }));
}

}  // namespace
}  // namespace perch::sim
