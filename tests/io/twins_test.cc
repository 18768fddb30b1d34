#include "io/twins.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

class AfterAGateMove : public testing::Test {
 protected:
  bool passes(uint8_t content, std::optional<Ipv4Address> relay) {
    const Buffer bytes(60, content);
    return !twins.is_second(now, 1, {{Vni{7}, {9}}, bytes}, relay);
  }

  void wait(Duration span) {
    while (twins.end_round()) {
    }
    now += span;
  }

  static constexpr std::optional<Ipv4Address> kDirect{};
  static constexpr Ipv4Address kOldGate{1};
  static constexpr Ipv4Address kOlderGate{2};

  Twins twins;
  Time now;
};

TEST_F(AfterAGateMove, AFloodedFramePassesOnceHoweverLateItsCopies) {
  EXPECT_TRUE(passes(1, kDirect));
  wait(400ms);
  EXPECT_FALSE(passes(1, kOldGate));
  EXPECT_FALSE(passes(1, kOlderGate));
}

TEST_F(AfterAGateMove, AFloodedFramePassesOnceIfItsRelayedCopyIsReadFirst) {
  EXPECT_TRUE(passes(1, kOldGate));
  EXPECT_TRUE(twins.end_round());
  EXPECT_FALSE(passes(1, kDirect));
}

TEST_F(AfterAGateMove, AFrameThatIsOvertakenByAnotherPasses) {
  EXPECT_TRUE(passes(2, kDirect));
  EXPECT_TRUE(passes(1, kOldGate));
}

TEST_F(AfterAGateMove, ASwitchThatLearnsLosesNoneOfASlowStreamOfEqualFrames) {
  EXPECT_TRUE(passes(1, kOldGate));
  wait(1ms);
  EXPECT_TRUE(passes(1, kDirect));
  EXPECT_TRUE(passes(1, kOldGate));  // overtaken
}

TEST_F(AfterAGateMove, ASwitchThatLearnsLosesNoneOfADenseStreamOfEqualFrames) {
  EXPECT_TRUE(passes(1, kOldGate));
  for (int i = 0; i < 3; ++i) {
    EXPECT_TRUE(passes(1, kOldGate));
    EXPECT_TRUE(passes(1, kDirect));
  }
}

}  // namespace
}  // namespace perch::io
