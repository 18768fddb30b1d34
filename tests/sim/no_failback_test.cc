// The leader hears of the shadow's consent before it hears that the standby has taken over.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class FailoverHeardLate : public SeatsTest {};

TEST_F(FailoverHeardLate, IsNotUndoneWhenTheGateWakes) {
  start_customers();
  Machine& gate = holder_of("gate");
  const Machine& standby = holder_of("standby");
  for (const Machine* late : {&standby, static_cast<const Machine*>(&holder_of("owner"))}) {
    for (const Machine* controller : site.controllers())
      underlay.set_delay(late->address(), controller->address(), 60ms);
  }
  timeline.run_for(1s);
  gate.pause();
  timeline.run_for(300ms);
  gate.resume();
  timeline.run_for(3s);
  EXPECT_EQ(get(customer)["gate"], standby.name());
  EXPECT_EQ(get(customer)["protected"], true);
}

}  // namespace
}  // namespace perch::sim
