// Failovers that have cause to wait for over a second, though a router has BFD at 3 x 300 ms.

#include "../known_bug.h"
#include "fence_check.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class SlowFailover : public SeatsTest, public testing::WithParamInterface<bool> {
 protected:
  SlowFailover() : SeatsTest({.name = "c", .bfd = 1, .bfd_ms = 300}) {}
};

TEST_P(SlowFailover, ToAStandbyThatMissedADescriptionResetsNothing) {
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

// The parameter shifts the fault against the reports and the BFD packets.
class GateAndStandbyLost : public SeatsTest, public testing::WithParamInterface<int> {
 protected:
  explicit GateAndStandbyLost(uint32_t bfd_ms = 300)
      : SeatsTest({.name = "c", .bfd = 1, .bfd_ms = bfd_ms}, {.io_nodes = 4, .hosts = 4}) {}

  void lose_them_after(Duration wait) {
    start_customers();
    const Site::Machines lost{&holder_of("gate"), &holder_of("standby")};
    timeline.run_for(wait);
    for (Machine* machine : lost) machine->power_off();
    timeline.run_for(5s);
  }
};

TEST_P(GateAndStandbyLost, ResetNothing) {
  lose_them_after(3s + GetParam() * 29ms);
  EXPECT_EQ(resets(), 0u);
  EXPECT_LT(finish().packets_lost, 600u) << "the milliseconds that BFD is sure to bear";
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, GateAndStandbyLost, testing::Range(0, 11));

class GateAndStandbyLostUnderFastBfd : public GateAndStandbyLost {
 protected:
  GateAndStandbyLostUnderFastBfd() : GateAndStandbyLost(100) {}
};

TEST_F(GateAndStandbyLostUnderFastBfd, ResetNothing) {
  const KnownBug bug("PE3b", "sessions were reset");
  lose_them_after(3s);
  EXPECT_EQ(resets(), 0u) << "sessions were reset";
  expect_recovery_once_all_links_are_mended();
}

// The parameters are BFD's interval, and who forwards.
class OwnerAndStandbyLost : public SeatsTest,
                            public testing::WithParamInterface<std::tuple<uint32_t, std::string>> {
 protected:
  OwnerAndStandbyLost()
      : SeatsTest({.name = "c", .bfd = 1, .bfd_ms = std::get<0>(GetParam())}, {.io_nodes = 3, .hosts = 4},
                  {.pps = 1000, .size_bytes = 128}, std::get<1>(GetParam())) {
    for (Machine* node : site.io_nodes()) node->set_tap(std::bind_front(&FenceCheck::observe, &fence));
  }

  void lose_them_with(Site::Machines lost) {
    for (const char* seat : {"owner", "standby"}) lost.push_back(&holder_of(seat));
    for (Machine* machine : lost) machine->power_off();
  }

  FenceCheck fence{[](const std::string& what) { ADD_FAILURE() << what; }};
};

TEST_P(OwnerAndStandbyLost, WithTheLeaderResetNothing) {
  start_customers();
  const std::string leader = get("status")["leader"];
  lose_them_with({*std::ranges::find(site.all(), leader, &Machine::name)});
  timeline.run_for(10s);
  EXPECT_EQ(resets() + sessions_down(), 0u);
}

TEST_P(OwnerAndStandbyLost, WithEveryControllerAreNoticedByBfdAllTheSame) {
  start_customers();
  lose_them_with(site.controllers());
  timeline.run_for(3600ms);
  EXPECT_GT(resets(), 0u);
}

INSTANTIATE_TEST_SUITE_P(Bfd, OwnerAndStandbyLost,
                         testing::Combine(testing::Values(100U, 300U), testing::Values("gate", "host")));

}  // namespace
}  // namespace perch::sim
