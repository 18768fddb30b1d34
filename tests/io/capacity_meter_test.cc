#include "io/capacity_meter.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

TEST(CapacityMeter, OverlooksABurstOfOtherWorkButNotALastingOne) {
  CapacityMeter meter;
  meter.note(100'000, 0);
  EXPECT_EQ(meter.capacity_pps(), 0u);
  meter.note(100'000, 0.25);
  meter.note(100'000, 1);
  EXPECT_EQ(meter.capacity_pps(), 380'000u);
  EXPECT_FALSE(meter.is_loaded());
  for (int second = 0; second < 5; ++second) meter.note(100'000, 1);
  EXPECT_EQ(meter.capacity_pps(), 95'000u);
  EXPECT_TRUE(meter.is_loaded());
}

}  // namespace
}  // namespace perch::io
