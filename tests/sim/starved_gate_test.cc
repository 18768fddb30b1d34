// A gate's thread is kept from its core, while its kernel and its deputy run.

#include <gtest/gtest.h>

#include "../known_bug.h"
#include "fence_check.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class StarvedGate : public SeatsTest {
 protected:
  explicit StarvedGate(double bfd = 0, uint32_t bfd_ms = 300)
      : SeatsTest({.name = "c", .bfd = bfd, .bfd_ms = bfd_ms}, {.io_nodes = 3, .hosts = 4},
                  {.pps = 1000, .size_bytes = 128, .framing = lab::LoadFraming::plain}, "gate") {}

  void SetUp() override {
    for (Machine* gate : site.io_nodes()) gate->set_tap(std::bind_front(&FenceCheck::observe, &fence_));
    start_customers();
    timeline.run_for(500ms);
  }

  void starve_for(Machine& machine, Duration span) {
    machine.starve();
    timeline.run_for(span);
    machine.resume();
    timeline.run_for(1s);
  }

  // One session allows as much silence as before, and its router is too slow for the kernel to go by.
  void keep_the_kernel_from_answering() {
    Json config = lab_config();
    Json& bfd = config["neighbours"][0]["bfd"];
    bfd = {{"interval_ms", 2 * plan.customer(0).bfd_interval / 1ms}, {"multiplier", 2}};
    apply(config);
    timeline.run_for(3s);
  }

  Duration longest_delay() { return expect_that_nobody_noticed().delay.quantile(1); }

 private:
  FenceCheck fence_{[](const std::string& what) { ADD_FAILURE() << what; }};
};

TEST_F(StarvedGate, DelaysNoPacket) {
  for (const Duration span : {90ms, 140ms, 700ms, 2500ms}) starve_for(holder_of("gate"), span);
  EXPECT_LT(longest_delay(), 5ms);
}

TEST_F(StarvedGate, DelaysNoPacketWhileItsOwnerIsPausedToo) {
  Machine& gate = holder_of("gate");
  Machine& owner = holder_of("owner");
  owner.pause();
  timeline.after(300ms, [&] { owner.resume(); });
  starve_for(gate, 300ms);
  EXPECT_LT(longest_delay(), 5ms);
}

TEST_F(StarvedGate, IsReplacedInTheEndAndThenForwardsNothing) {
  Machine& gate = holder_of("gate");
  gate.starve();
  timeline.run_for(4s);
  EXPECT_NE(&holder_of("gate"), &gate);
  gate.resume();
  const lab::Figures total = finish();
  EXPECT_EQ(total.packets_duplicated + total.session_resets, 0u);
  EXPECT_LT(total.worst_gap, 100ms);
}

class StarvedGateWithBfd : public StarvedGate {
 protected:
  StarvedGateWithBfd() : StarvedGate(1) {}
};

TEST_F(StarvedGateWithBfd, DelaysNoPacketInTheStallsOfASmallMachine) {
  for (const Duration span : {63ms, 90ms, 142ms}) starve_for(holder_of("gate"), span);
  EXPECT_LT(longest_delay(), 5ms);
}

class StarvedGateWithFastBfd : public StarvedGate {
 protected:
  StarvedGateWithFastBfd() : StarvedGate(1, 100) {}
};

TEST_F(StarvedGateWithFastBfd, StopsOnlyJustBeforeTheFailover) {
  keep_the_kernel_from_answering();
  Machine& gate = holder_of("gate");
  gate.starve();
  timeline.run_for(2s);
  gate.power_off();
  const lab::Figures total = finish();
  EXPECT_EQ(total.packets_duplicated + total.session_resets, 0u);
  EXPECT_LT(total.worst_gap, 60ms);
}

TEST_F(StarvedGateWithFastBfd, IsNotReplacedWhileItsKernelAnswers) {
  timeline.run_for(2s);
  const Json epoch = get(customer).at("epoch");
  for (const Duration span : {140ms, 700ms, 2500ms}) starve_for(holder_of("gate"), span);
  EXPECT_EQ(get(customer).at("epoch"), epoch);
  EXPECT_LT(longest_delay(), 5ms);
}

// The deputy stops asking in time for a failover, which then does not come.
TEST_F(StarvedGateWithBfd, ThatItsKernelCannotAnswerDelaysNoPacketIfItIsNotReplaced) {
  const KnownBug bug("G413b", "delay");
  keep_the_kernel_from_answering();
  starve_for(holder_of("standby"), 80ms);
  starve_for(holder_of("gate"), 700ms);
  EXPECT_LT(finish().delay.quantile(1), 100ms);
}

TEST_F(StarvedGateWithBfd, DelaysNoPacketIfItIsNotReplaced) {
  starve_for(holder_of("standby"), 80ms);
  starve_for(holder_of("gate"), 700ms);
  EXPECT_LT(finish().delay.quantile(1), 100ms);
}

}  // namespace
}  // namespace perch::sim
