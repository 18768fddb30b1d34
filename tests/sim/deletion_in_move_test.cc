// A customer is deleted while its gate moves. Its peers must be told, or they keep its routes until their
// timers run out.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

// Signals of one kind are lost for 50 ms, and the deletion comes meanwhile.
template <class Kind>
class DeletionInAGatesMove : public SeatsTest {};

using Steps = testing::Types<ownership::Ready, ownership::LeaveRequest, ownership::Marker, ownership::Stopped,
                             ownership::LeaveAck, ownership::Serve>;
TYPED_TEST_SUITE(DeletionInAGatesMove, Steps);

TYPED_TEST(DeletionInAGatesMove, EndsEverySessionAtOnce) {
  Timeline& timeline = this->timeline;
  this->start_customers();
  const std::string next = this->holder_of("standby").name();
  std::optional<Time> first_at;
  this->underlay.set_filter([&](Ipv4Address /*from*/, const Datagram& datagram) {
    if (!this->template has_signal<TypeParam>(datagram)) return false;
    if (!first_at) first_at = timeline.now();
    return timeline.now() < *first_at + 50ms;
  });
  this->call("POST", this->customer + "/move", {{"to", next}});
  ASSERT_TRUE(timeline.run_until(
      5s, [&] { return first_at.has_value(); }, 1ms));
  timeline.run_for(5ms);
  this->call("DELETE", this->customer);
  timeline.run_for(2s);
  this->underlay.set_filter({});
  EXPECT_EQ(this->outside.shard().progress().established, 0u);
  EXPECT_TRUE(this->becomes("status", "/verdict", "healthy")) << this->get("status");
}

}  // namespace
}  // namespace perch::sim
