// A customer is deleted just after a member has failed. The others should stay until its peers have been
// told.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class DeletionInAFailover : public SeatsTest {
 protected:
  void SetUp() override { start_customers(); }
  void expect_a_deletion_to_end_every_session() {
    timeline.run_for(10ms);
    call("DELETE", customer);
    timeline.run_until(
        3s, [&] { return outside.shard().progress().established == 0; }, 100ms);
    EXPECT_EQ(outside.shard().progress().established, 0u);
  }
};

TEST_F(DeletionInAFailover, InAGatesFailover) {
  holder_of("gate").kill();
  expect_a_deletion_to_end_every_session();
}

TEST_F(DeletionInAFailover, WhenTheGateHasLostItsSwitches) {
  cut_from_switches(holder_of("gate"));
  expect_a_deletion_to_end_every_session();
}

TEST_F(DeletionInAFailover, BeforeThePromotionForAKilledOwner) {
  holder_of("owner").kill();
  expect_a_deletion_to_end_every_session();
}

TEST_F(DeletionInAFailover, BeforeThePromotionForASilentOwner) {
  holder_of("owner").power_off();
  expect_a_deletion_to_end_every_session();
}

TEST_F(DeletionInAFailover, TheStandbyStaysNoLongerThanTheHosts) {
  const std::string standby = holder_of("standby").name();
  cut(holder_of("owner"), {&holder_of("shadow")});
  call("DELETE", customer);
  timeline.run_for(1500ms);
  EXPECT_EQ(call("POST", "drain", {{"nodes", {standby}}}).contains("error"), false);
  timeline.run_for(500ms);
  EXPECT_EQ(get("nodes/" + standby)["drain"]["state"], "done");
}

}  // namespace
}  // namespace perch::sim
