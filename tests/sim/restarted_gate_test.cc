// A new process at a node's address proves that the old one is gone, and the gate that needs that proof gets
// it.

#include "fence_check.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class RestartedGate : public SeatsTest {
 protected:
  RestartedGate() : SeatsTest({.name = "c"}, {.io_nodes = 2, .hosts = 4}) {}

  void SetUp() override {
    for (Machine* node : site.io_nodes()) node->set_tap(std::bind_front(&FenceCheck::observe, &fence_));
    start_customers();
  }

  bool is_served_soon() {
    EXPECT_GT(sessions_down(), 0U);
    return timeline.run_until(
        30s, [&] { return sessions_down() == 0; }, 100ms);
  }

 private:
  FenceCheck fence_{[](const std::string& what) { ADD_FAILURE() << what; }};
};

TEST_F(RestartedGate, ServesAfterAPowerCutFromWhichTheShadowDoesNotReturn) {
  const Machine* shadow = &holder_of("shadow");
  for (Machine* node : site.all()) node->power_off();
  timeline.run_for(12s);
  for (Machine* node : site.all()) {
    if (node != shadow) node->start();
  }
  EXPECT_TRUE(is_served_soon());
}

TEST_F(RestartedGate, ServesThoughTheOldGatesSuccessorDiedBeforeAnybodyAskedIt) {
  Machine& gate = holder_of("gate");
  Machine& standby = holder_of("standby");
  const Machine* shadow = &holder_of("shadow");
  for (Machine* node : site.hosts()) node->power_off();
  for (Machine* node : site.io_nodes()) node->power_off();
  gate.start();
  timeline.run_for(12s);
  gate.power_off();
  standby.start();
  for (Machine* host : site.hosts()) {
    if (host != shadow) host->start();
  }
  EXPECT_TRUE(is_served_soon());
}

}  // namespace
}  // namespace perch::sim
