#include "io/data_policer.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

class DataPolicing : public testing::Test {
 protected:
  static config::Router nine_circuits() {
    config::Router config;
    config.customer.limits.data_pps = 1000;
    for (uint32_t vni = 1; vni <= 9; ++vni) config.customer.circuits.push_back({.vni = Vni{vni}});
    return config;
  }

  int offer(size_t circuit, int frames) {
    int admitted = 0;
    while (frames-- > 0) admitted += policer.admit(now, attachment, attachment.circuits()[circuit]);
    return admitted;
  }

  const Attachment attachment{nine_circuits()};
  DataPolicer policer;
  Time now{1h};
};

TEST_F(DataPolicing, AFloodOnOneCircuitLeavesAnotherNearlyTheWholeLimit) {
  int admitted = 0;
  for (int tick = 0; tick < 1000; ++tick, now += 10ms) {
    admitted += offer(0, 1000);
    ASSERT_EQ(offer(1, 9), 9);
  }
  EXPECT_NEAR(admitted, 10'000, 110);
}

TEST_F(DataPolicing, FloodsOnManyCircuitsLeaveAnotherItsShare) {
  int admitted = 0;
  for (int tick = 0; tick < 1000; ++tick, now += 10ms) {
    for (size_t circuit = 1; circuit < 9; ++circuit) admitted += offer(circuit, 100);
    ASSERT_EQ(offer(0, 2), 2);
  }
  EXPECT_LT(admitted, 20'000);
}

}  // namespace
}  // namespace perch::io
