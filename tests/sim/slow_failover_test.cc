// Failovers that wait for over a second, though a router has BFD at 3 x 300 ms.

#include "../known_bug.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class SlowFailover : public SeatsTest, public testing::WithParamInterface<bool> {
 protected:
  SlowFailover() : SeatsTest({.name = "c", .bfd = 1, .bfd_ms = 300}) {}
};

TEST_P(SlowFailover, ToAStandbyThatMissedADescriptionResetsNothing) {
  const KnownBug bug("KN77", "sessions were reset", GetParam());
  start_customers();
  Machine& gate = holder_of("gate");
  Json config = get(customer)["config"];
  cut(holder_of("standby"), site.controllers());
  if (GetParam()) config["description"] = "renamed";
  ASSERT_FALSE(call("POST", "apply", {{"customers", {config}}}).contains("error"));
  timeline.run_for(200ms);
  gate.power_off();
  timeline.run_for(10s);
  EXPECT_EQ(resets(), 0u) << "sessions were reset";
}

TEST_P(SlowFailover, FromAGateThatIsPartedTogetherWithTheShadowResetsNothing) {
  const KnownBug bug("KN65", "sessions were reset", GetParam());
  start_customers();
  std::set<const Machine*> parted{&holder_of("gate")};
  if (GetParam()) parted.insert(&holder_of("shadow"));
  for (const Machine* inside : parted) {
    for (const Machine* other : site.all()) {
      if (!parted.contains(other)) cut(inside->address(), other->address());
    }
  }
  timeline.run_for(10s);
  EXPECT_EQ(resets(), 0u) << "sessions were reset";
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowFailover, testing::Bool(),
                         [](const auto& test) { return test.param ? "as_named" : "control"; });

}  // namespace
}  // namespace perch::sim
