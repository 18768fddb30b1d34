// Every shadow lags, because the owner's own link to the other hosts is slow.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class SlowOwnerLink : public SeatsTest {
 protected:
  SlowOwnerLink()
      : SeatsTest({.name = "c"}, {.io_nodes = 2, .hosts = 5},
                  {.pps = 20, .size_bytes = 128, .churn_per_s = 10}) {}

  void delay_the_owner(Duration outward, Duration inward) {
    start_customers();
    const Machine& owner = holder_of("owner");
    for (const Machine* host : site.hosts()) {
      underlay.set_delay(owner.address(), host->address(), outward);
      underlay.set_delay(host->address(), owner.address(), inward);
    }
  }

  int count_events(const char* kind, const char* seat) {
    const Json events = get("events")["events"];
    return static_cast<int>(std::ranges::count_if(
        events, [&](const Json& event) { return event["kind"] == kind && event["what"] == seat; }));
  }
};

TEST_F(SlowOwnerLink, IsLeftSoThatTheCustomerIsProtectedAgain) {
  delay_the_owner(20ms, 400ms);
  timeline.run_for(60s);
  for (int look = 0; look < 20; ++look, timeline.run_for(500ms)) ASSERT_EQ(get(customer)["protected"], true);
  EXPECT_LE(count_events("copying", "shadow"), 3);
  EXPECT_EQ(finish().packets_lost, 0u);
  EXPECT_EQ(resets(), 0u);
}

TEST_F(SlowOwnerLink, ThatNoHandoverCanCrossIsNotTriedAgainAndAgain) {
  delay_the_owner(500ms, 20ms);
  timeline.run_for(3min);
  EXPECT_LE(count_events("handover", "owner"), 1);
  EXPECT_LE(count_events("copying", "shadow"), 6);
  EXPECT_EQ(finish().packets_lost, 0u);
  EXPECT_EQ(resets(), 0u);
}

}  // namespace
}  // namespace perch::sim
