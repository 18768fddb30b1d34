#include "io/handover/duplicate_filter.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

class BehindAFloodingSwitch : public testing::Test {
 protected:
  bool passes(uint32_t content, Ipv4Address way) {
    Buffer bytes(60);
    std::memcpy(bytes.data(), &content, sizeof content);
    return !filter.is_duplicate(now, 1, {{Vni{7}, {9}}, bytes}, way);
  }

  static constexpr Ipv4Address kDirect = DuplicateFilter::kDirect;
  static constexpr Ipv4Address kOldGate{1};
  static constexpr Ipv4Address kOlderGate{2};

  DuplicateFilter filter;
  Time now;
};

TEST_F(BehindAFloodingSwitch, AFramePassesOnceHoweverLateItsRelayedCopies) {
  EXPECT_TRUE(passes(1, kDirect));
  now += 400ms;
  EXPECT_FALSE(passes(1, kOldGate));
  now += 1900ms;
  EXPECT_FALSE(passes(1, kOlderGate));
}

TEST_F(BehindAFloodingSwitch, AFramePassesOnceHoweverLateItsDirectCopy) {
  EXPECT_TRUE(passes(1, kOldGate));
  now += 400ms;
  EXPECT_FALSE(passes(1, kDirect));
}

TEST_F(BehindAFloodingSwitch, AFrameThatIsOvertakenByAnotherPasses) {
  EXPECT_TRUE(passes(2, kDirect));
  EXPECT_TRUE(passes(1, kOldGate));
}

TEST_F(BehindAFloodingSwitch, AFrameThatItsSenderRepeatsPassesAsOftenAsItWasSent) {
  int passed = 0;
  for (const Ipv4Address way : {kDirect, kDirect, kOldGate, kOldGate, kOldGate, kDirect})
    passed += passes(1, way) ? 1 : 0;
  EXPECT_EQ(passed, 3);
}

TEST_F(BehindAFloodingSwitch, NoFrameMakesTheFilterForgetAnother) {
  constexpr uint32_t kFrames = 100'000;
  uint32_t passed = 0;
  for (const Ipv4Address way : {kDirect, kOldGate}) {
    for (uint32_t content = 0; content < kFrames; ++content) passed += passes(content, way) ? 1 : 0;
  }
  EXPECT_EQ(passed, kFrames);
}

}  // namespace
}  // namespace perch::io
