// Drains while links between hosts are cut for good.

#include <gmock/gmock.h>

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class DrainAcrossCuts : public SeatsTest {
 protected:
  DrainAcrossCuts() : SeatsTest({.name = "c"}, {.io_nodes = 2, .hosts = 4}, {.pps = 20, .size_bytes = 128}) {
    start_customers();
    owner = &holder_of("owner");
    shadow = &holder_of("shadow");
    spares = site.hosts();
    std::erase_if(spares, [this](const Machine* host) { return host == owner || host == shadow; });
  }

  bool drain_becomes(const char* state, Duration limit) {
    call("POST", "drain", {{"nodes", {owner->name()}}});
    return timeline.run_until(
        limit, [&] { return (drain = get("nodes/" + owner->name())["drain"])["state"] == state; }, 1s);
  }

  Machine* owner = nullptr;
  Machine* shadow = nullptr;
  Site::Machines spares;
  Json drain;
};

TEST_F(DrainAcrossCuts, AnOwnerThatReachesOnlyItsShadowHandsOverToThat) {
  cut(*owner, spares);
  EXPECT_TRUE(drain_becomes("done", 150s)) << drain;
  EXPECT_EQ(resets(), 0);
}

TEST_F(DrainAcrossCuts, ANewOwnerThatReachesNoShadowBlocksTheDrain) {
  cut(*shadow, spares);
  cut(*spares[0], {spares[1]});
  ASSERT_TRUE(drain_becomes("blocked", 70s)) << drain;
  EXPECT_THAT(drain.dump(), testing::HasSubstr("can reach the rest of its term"));
}

// Each copy gets in step, and none acknowledges in time to be protection.
TEST_F(DrainAcrossCuts, ShadowsThatAllLagBlockTheDrainInAMinute) {
  for (const Machine* from : site.hosts()) {
    for (const Machine* to : spares) underlay.set_delay(from->address(), to->address(), 400ms);
  }
  ASSERT_TRUE(drain_becomes("blocked", 80s)) << drain;
  EXPECT_THAT(drain.dump(), testing::HasSubstr("no shadow that keeps up"));
}

TEST_F(DrainAcrossCuts, LeavesNobodyWithoutTheProtectionThatItHad) {
  cut(*shadow, spares);
  cut(*spares[0], {spares[1]});
  drain_becomes("blocked", 70s);
  EXPECT_EQ(get(customer)["protected"], true);
}

}  // namespace
}  // namespace perch::sim
