#include "site_fixture.h"

namespace perch::sim {
namespace {

class GateMove : public SiteTest {
 protected:
  GateMove() : SiteTest(30'000) {}
};

TEST_F(GateMove, KeepsPacketsInOrderThoughTheWayThroughTheOldGateIsSlow) {
  const Ipv4Address one = site.io_nodes()[0]->address();
  const Ipv4Address other = site.io_nodes()[1]->address();
  underlay.set_delay(one, other, 3ms);
  underlay.set_delay(other, one, 3ms);
  start_customers();
  for (int moves = 0; moves < 2; ++moves) {
    const std::string to = call("GET", customer)["gate"] == "io-0" ? "io-1" : "io-0";
    call("POST", customer + "/move", {{"to", to}});
    ASSERT_TRUE(becomes(customer, "/gate", to));
    timeline.run_for(100ms);
  }
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
}

}  // namespace
}  // namespace perch::sim
