// A customer is deleted just after a member has failed. The others should stay until its peers have been
// told.

#include "../known_bug.h"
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
  const KnownBug bug("B14");
  holder_of("gate").kill();
  expect_a_deletion_to_end_every_session();
}

TEST_F(DeletionInAFailover, WhenTheGateHasLostItsSwitches) {
  const KnownBug bug("B14");
  cut_from_switches(holder_of("gate"));
  expect_a_deletion_to_end_every_session();
}

TEST_F(DeletionInAFailover, BeforeThePromotionForAKilledOwner) {
  const KnownBug bug("B14");
  holder_of("owner").kill();
  expect_a_deletion_to_end_every_session();
}

TEST_F(DeletionInAFailover, BeforeThePromotionForASilentOwner) {
  const KnownBug bug("B14");
  holder_of("owner").power_off();
  expect_a_deletion_to_end_every_session();
}

}  // namespace
}  // namespace perch::sim
