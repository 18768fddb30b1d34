#include "io/datapath/control_policer.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

class ControlPolicing : public testing::Test {
 protected:
  static config::Router three_circuits() {
    config::Router config;
    config.customer.limits.control_pps = 500;
    for (uint32_t vni = 1; vni <= 3; ++vni) config.customer.circuits.push_back({.vni = Vni{vni}});
    return config;
  }

  int offer(const Circuit& circuit, bool flooded, int frames = 1, size_t bytes = 60) {
    int admitted = 0;
    while (frames-- > 0) admitted += policer.admit(now, attachment, circuit, flooded, bytes);
    return admitted;
  }

  const Attachment attachment{three_circuits()};
  const Circuit& noisy = attachment.circuits()[0];
  const Circuit& quiet = attachment.circuits()[1];
  ControlPolicer policer;
  Time now{1h};
};

TEST_F(ControlPolicing, AFloodOnOneCircuitCostsTheOthersAndTheCoreNothing) {
  int admitted = 0;
  for (int tick = 0; tick < 1000; ++tick, now += 10ms) {
    admitted += offer(noisy, false, 1000);
    ASSERT_EQ(offer(quiet, false, 3), 3);
    ASSERT_EQ(offer(attachment.core(), false, 9), 9);
  }
  EXPECT_NEAR(admitted, 10 * (1000 - 300), 600) << "it borrows what the others leave, and no more";
}

TEST_F(ControlPolicing, AJumboFrameCountsForSeveral) {
  EXPECT_NEAR(offer(attachment.core(), false, 1000, 1514), 500, 1);
  now += 1min;
  EXPECT_NEAR(offer(attachment.core(), false, 1000, 9000), 500 / 6.0, 1);
}

TEST_F(ControlPolicing, ABroadcastStormSparesUnicastOnItsCircuitAndBroadcastsElsewhere) {
  int admitted = 0;
  for (int tick = 0; tick < 1000; ++tick, now += 10ms) {
    admitted += offer(noisy, true, 1500);
    ASSERT_EQ(offer(noisy, false), 1);
    ASSERT_EQ(offer(quiet, true), 1);
    ASSERT_EQ(offer(attachment.core(), true), 1);
  }
  EXPECT_LT(admitted, 60'000);
}

}  // namespace
}  // namespace perch::io
