#include "host/repeat_filter.h"

#include <gtest/gtest.h>

namespace perch::host {
namespace {

class Repeats : public testing::Test {
 protected:
  struct Segment {
    uint32_t router = 2;
    uint32_t sequence = 1;
    uint32_t ack = 1;
    size_t data_bytes = 19;
  };

  bool leaves(Segment segment) {
    const wire::IpHeader header{.source = IpAddress::from({1}),
                                .destination = IpAddress::from({segment.router})};
    wire::FrameQueue queue;
    Writer out(wire::add_ip_frame(queue, {}, header, 20 + segment.data_bytes));
    out.u32(179);
    out.u32(segment.sequence);
    out.u32(segment.ack);
    out.u32(0x5010'ffff);
    filter.thin_out(now, patience, queue);
    return !queue.empty();
  }

  RepeatFilter filter;
  Time now{100s};
  Duration patience = 1s;
};

TEST_F(Repeats, AllLeaveWhileThereIsCredit) {
  EXPECT_TRUE(leaves({}));
  patience = {};
  EXPECT_TRUE(leaves({}));
}

TEST_F(Repeats, OtherwiseLeaveOnlyWhenTheGateShouldHaveAnswered) {
  for (int second = 0; second < 3; ++second, now += 100ms) {
    EXPECT_TRUE(leaves({}));
    now += 900ms;
    EXPECT_FALSE(leaves({.ack = 20}));
  }
}

TEST_F(Repeats, AreNotWhatIsNewOrForAnotherPeer) {
  EXPECT_TRUE(leaves({}));
  EXPECT_TRUE(leaves({.router = 3}));
  EXPECT_TRUE(leaves({.sequence = 20}));
  EXPECT_TRUE(leaves({.data_bytes = 0}));
  EXPECT_TRUE(leaves({.ack = 20, .data_bytes = 0}));
  EXPECT_FALSE(leaves({.ack = 20, .data_bytes = 0}));
}

}  // namespace
}  // namespace perch::host
