#include "io/datapath/data_policer.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

class DataPolicing : public testing::Test {
 protected:
  // The first six are policed.
  static config::Router nine_circuits() {
    config::Router config;
    config.customer.limits.data_pps = 1000;
    for (uint32_t vni = 1; vni <= 9; ++vni)
      config.customer.circuits.push_back({.vni = Vni{vni}, .rate_kbps = vni <= 6 ? 80u : 0u});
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

TEST_F(DataPolicing, FloodsOnPolicedCircuitsLeaveAnotherTheWholeLimit) {
  int admitted = 0;
  for (int tick = 0; tick < 1000; ++tick, now += 10ms) {
    for (size_t circuit = 1; circuit < 6; ++circuit) admitted += offer(circuit, 100);
    ASSERT_EQ(offer(0, 10), 10);
    ASSERT_EQ(offer(8, 10), 10);
  }
  EXPECT_NEAR(admitted, 5 * 10'000, 5 * 110);
}

TEST_F(DataPolicing, CircuitsWithNoFilterShareOneLimit) {
  int admitted = 0;
  for (int tick = 0; tick < 1000; ++tick, now += 10ms) {
    for (size_t circuit = 6; circuit < 9; ++circuit) admitted += offer(circuit, 100);
  }
  EXPECT_NEAR(admitted, 10'000, 110);
}

}  // namespace
}  // namespace perch::io
