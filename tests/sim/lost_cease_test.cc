// A circuit is removed just as its switch hears nothing for a moment.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

using LostCease = SeatsTest;

TEST_F(LostCease, OfARemovedCircuitIsSentAgain) {
  start_customers();
  Json config = lab_config();
  for (const char* list : {"circuits", "neighbours"}) config[list].erase(config[list].size() - 1);
  underlay.set_filter([this, until = timeline.now() + 50ms](Ipv4Address /*from*/, const Datagram& datagram) {
    return timeline.now() < until && datagram.peer.address == switch_address(lab::SwitchRole::customers);
  });
  const uint64_t revision = apply(config);
  timeline.run_for(2s);
  ASSERT_EQ(get(customer)["revision_in_effect"], revision);
  EXPECT_EQ(sessions_down(), 1u) << "the router was never told";
}

}  // namespace
}  // namespace perch::sim
