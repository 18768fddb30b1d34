// A gate and a shadow are parted from the other nodes, and the leader's repair keeps that shadow.

#include "fence_check.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class LongSilentShadow : public SeatsTest {
 protected:
  LongSilentShadow() : SeatsTest({.name = "c", .hold_s = 3}) {}

  void SetUp() override {
    for (Machine* node : site.io_nodes()) node->set_tap(std::bind_front(&FenceCheck::observe, &fence));
    start_customers();
    gate = &holder_of("gate");
    owner = &holder_of("owner");
    shadow = &holder_of("shadow");
  }

  // The leader still hears both, and so takes over a second to give the gate up.
  void part_gate_and_shadow() {
    for (const Machine* other : site.all()) {
      if (other == gate || other == shadow) continue;
      for (const Machine* parted : {gate, shadow}) {
        if (std::ranges::count(site.controllers(), other) != 0) {
          underlay.set_delay(other->address(), parted->address(), 1h);
        } else {
          cut(other->address(), parted->address());
        }
      }
    }
  }

  void watch_owner() {
    underlay.set_filter([this](Ipv4Address from, const Datagram& datagram) {
      if (datagram.peer.port != kFabricPort || from == gate->address()) return false;
      if (has_signal<ownership::Serve>(datagram)) served_at = std::min(served_at, timeline.now());
      for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
        if (record.header.kind == wire::RecordKind::lone_segment)
          alone_at = std::min(alone_at, timeline.now());
      });
      return false;
    });
  }

  FenceCheck fence{[](const std::string& what) { ADD_FAILURE() << what; }};
  Machine* gate = nullptr;
  Machine* owner = nullptr;
  Machine* shadow = nullptr;
  Time served_at = kNever;
  Time alone_at = kNever;
};

TEST_F(LongSilentShadow, IsNotWaitedForAfreshInANewTerm) {
  watch_owner();
  part_gate_and_shadow();
  ASSERT_TRUE(timeline.run_until(5s, [&] { return alone_at != kNever; }));
  EXPECT_LT((alone_at - served_at) / 1ms, 50);
  timeline.run_for(10s);
  EXPECT_EQ(resets(), 0u);
}

TEST_F(LongSilentShadow, IsWaitedForInFullIfItFellSilentAsTheGateFailedOver) {
  watch_owner();
  const Time cut_at = timeline.now();
  cut(*owner, {shadow});
  gate->power_off();
  ASSERT_TRUE(timeline.run_until(5s, [&] { return alone_at != kNever; }));
  EXPECT_GE((alone_at - cut_at) / 1ms, 700);
}

}  // namespace
}  // namespace perch::sim
