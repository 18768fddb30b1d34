// A gate stalls as a move reaches it, and wakes just after its predecessor has taken the customer back.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class StalledNextGate : public SeatsTest {
 protected:
  StalledNextGate()
      : SeatsTest({.name = "c", .bfd = 1, .bfd_ms = 300}, {.io_nodes = 2, .hosts = 2},
                  {.pps = 10'000, .size_bytes = 128}) {}
};

TEST_F(StalledNextGate, CostsNoFrameThatTheSwitchStillSendsToThePredecessor) {
  start_customers();
  for (Duration lead = 5ms; lead < 8ms; lead += 500us) {
    for (Duration stall = 50ms; stall < 56ms; stall += 250us) {
      Machine& next = holder_of("standby");
      const uint64_t before = outside.shard().progress().packets_lost;
      timeline.after(lead, [&] { next.pause(); });
      timeline.after(lead + stall, [&] { next.resume(); });
      call("POST", customer + "/move", {{"to", next.name()}});
      timeline.run_for(3s);
      EXPECT_EQ(outside.shard().progress().packets_lost, before)
          << lead / 1us << " us, " << stall / 1us << " us";
    }
  }
}

}  // namespace
}  // namespace perch::sim
