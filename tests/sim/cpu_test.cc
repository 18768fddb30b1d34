#include <gtest/gtest.h>

#include "receive_queue.h"

namespace perch::sim {
namespace {

class SimulatedCpu : public testing::Test {
 protected:
  ~SimulatedCpu() override {
    light.end();
    heavy.end();
  }

  static void keep_busy(Thread& thread) {
    thread.start([&thread] { thread.charge(7ms); });
  }

  Timeline timeline;
  Core core;
  Thread light{timeline, core};
  Thread heavy{timeline, core, /*weight=*/3};
};

TEST_F(SimulatedCpu, IsSharedByWeight) {
  keep_busy(light);
  keep_busy(heavy);
  timeline.run_for(1s);
  EXPECT_NEAR(to_millis(light.cpu_time()), 250, 1);
  EXPECT_NEAR(to_millis(heavy.cpu_time()), 750, 1);
}

TEST_F(SimulatedCpu, GivesAStoppedThreadNothingThenOrLater) {
  keep_busy(light);
  keep_busy(heavy);
  timeline.run_for(100ms);
  heavy.set_stopped(true);
  timeline.run_for(1s);
  heavy.set_stopped(false);
  timeline.run_for(100ms);
  EXPECT_NEAR(to_millis(light.cpu_time()), 1050, 1);
  EXPECT_NEAR(to_millis(heavy.cpu_time()), 150, 1);
}

TEST_F(SimulatedCpu, LetsTheQueueOfAStoppedReaderOverflow) {
  ReceiveQueue queue(light);
  queue.resize_receive_buffer(1000);
  size_t read = 0;
  light.start([&] {
    light.wait_for_event(kNever);
    read += queue.receive().size();
  });
  light.set_stopped(true);
  for (int i = 0; i < 15; ++i) queue.push({}, Buffer(100));
  timeline.run_for(30ms);
  EXPECT_EQ(read, 0u);
  light.set_stopped(false);
  timeline.run_for(1ms);
  EXPECT_EQ(read, 10u);
  EXPECT_EQ(queue.receive_drops(), 5u);
  EXPECT_NEAR(to_millis(queue.waited(0)), 30, 0.1);
  light.end();
}

}  // namespace
}  // namespace perch::sim
