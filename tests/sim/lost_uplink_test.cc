// A gate loses its uplink under the fastest BFD timers of which `perch apply` does not warn.

#include "ownership/timing.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

constexpr uint32_t kFastestMs = ownership::kShortestBfdSilence / 2 / 1ms;  // with a multiplier of 3

class LostUplink : public SeatsTest, public testing::WithParamInterface<uint32_t> {
 protected:
  LostUplink() : SeatsTest({.name = "c", .sessions = {10, 10}, .bfd = 1, .bfd_ms = GetParam()}) {}
};

TEST_P(LostUplink, ResetsNoBfdSession) {
  start_customers();
  // Whether a session falls depends on where in its interval the fault strikes.
  for (int fault = 0; fault < 8; ++fault) {
    timeline.run_for(10s + fault * 13ms);
    const Machine& gate = holder_of("gate");
    cut_from_switches(gate);
    timeline.run_for(3s);
    using enum lab::SwitchRole;
    for (const lab::SwitchRole role : {customers, reflector_0, reflector_1})
      mend(gate.address(), switch_address(role));
  }
  EXPECT_EQ(resets(), 0u);
}

// The last two are controls.
INSTANTIATE_TEST_SUITE_P(IntervalMs, LostUplink, testing::Values(kFastestMs, 100, 300),
                         testing::PrintToStringParamName());

class LostUplinkAndSlowShadow : public SeatsTest, public testing::WithParamInterface<int> {
 protected:
  LostUplinkAndSlowShadow()
      : SeatsTest({.name = "c", .sessions = {5, 5}, .bfd = 1, .bfd_ms = 300}, {.io_nodes = 3, .hosts = 4},
                  {.pps = 30, .size_bytes = 128, .churn_per_s = 30}) {}
};

// The owner's last segments wait for the shadow, and the handover waits for them.
TEST_P(LostUplinkAndSlowShadow, ResetNoBfdSession) {
  start_customers();
  timeline.run_for(5s);
  const Machine& gate = holder_of("gate");
  const Machine& owner = holder_of("owner");
  const Machine& shadow = holder_of("shadow");
  underlay.set_delay(owner.address(), shadow.address(), GetParam() * 1ms);
  timeline.run_for(20ms);
  ASSERT_EQ(get(customer)["protected"], true);
  cut_from_switches(gate);
  timeline.run_for(13s);
  EXPECT_NE(get(customer)["gate"], gate.name());
  EXPECT_EQ(resets(), 0u);
}

INSTANTIATE_TEST_SUITE_P(JournalDelayMs, LostUplinkAndSlowShadow, testing::Values(240, 377),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace perch::sim
