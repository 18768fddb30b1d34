// A customer is deleted while its gate moves. Its peers must be told, or they keep its routes until their
// timers run out.

#include "../known_bug.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class DeletionInAGatesMove : public SeatsTest {
 protected:
  // The old gate's word that it has left is lost for `delay`.
  void expect_every_session_to_end(Duration delay) {
    start_customers();
    std::optional<Time> left_at;
    underlay.set_filter([&](Ipv4Address /*from*/, const Datagram& datagram) {
      if (!has_signal<ownership::LeaveAck>(datagram)) return false;
      if (!left_at) left_at = timeline.now();
      return timeline.now() < *left_at + delay;
    });
    call("POST", customer + "/move", {{"to", holder_of("standby").name()}});
    ASSERT_TRUE(timeline.run_until(
        5s, [&] { return left_at.has_value(); }, 1ms));
    timeline.run_for(5ms);
    call("DELETE", customer);
    timeline.run_for(2s);
    underlay.set_filter({});
    EXPECT_EQ(outside.shard().progress().established, 0u);
  }
};

// The control.
TEST_F(DeletionInAGatesMove, EndsEverySessionOnceTheNextGateHasStarted) { expect_every_session_to_end(0ms); }

TEST_F(DeletionInAGatesMove, EndsEverySessionBeforeTheNextGateHasStarted) {
  const KnownBug bug("B13");
  expect_every_session_to_end(50ms);
}

}  // namespace
}  // namespace perch::sim
