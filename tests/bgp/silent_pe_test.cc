// Another PE has stopped answering, and the reflectors still hold its routes.

#include <gtest/gtest.h>

#include "bgp/sandbox_mark.h"
#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr auto kPrefix = "20.0.2.0/24";

class SilentPeRoutes : public ::testing::Test {
 protected:
  SilentPeRoutes() {
    sim.start();
    sim.reflector(0).announce(kPrefix, from_backbone());
    sim.settle();
  }

  void set_silent(bool silent) {
    sim.speaker().set_silent_pes(sim.now, std::vector<SilentPe>(silent ? 1 : 0, {primary.v4(), sim.now}));
    sim.settle();
  }
  IpAddress next_hop() { return sim.lookup("20.0.2.1").at(0).address; }

  Sim sim;
  const IpAddress primary = sim.reflector(0).next_hops.ipv4;
};

TEST_F(SilentPeRoutes, GiveWayToALongerPathUntilItAnswersAgain) {
  sim.ce(0).announce(kPrefix, via_ases({65001, 65001}));
  sim.settle();
  ASSERT_EQ(next_hop(), primary);
  set_silent(true);
  EXPECT_EQ(next_hop(), ip("10.0.0.2"));
  EXPECT_TRUE(sim.reflector(0).has(kPrefix));

  sim.move();
  sim.reconfigure();
  EXPECT_EQ(next_hop(), ip("10.0.0.2"));
  set_silent(false);
  EXPECT_EQ(next_hop(), primary);
}

TEST_F(SilentPeRoutes, StayIfThereIsNoOtherAndAreNotSentAgain) {
  const size_t updates = sim.ce(0).updates.size();
  for (const bool silent : {true, false}) {
    set_silent(silent);
    EXPECT_EQ(next_hop(), primary);
    EXPECT_EQ(sim.ce(0).updates.size(), updates);
  }
}

TEST_F(SilentPeRoutes, AreASandboxsOnlyByTheMarkOfTheirOwnNextHop) {
  const auto sandbox_paths_with = [&](config::ExtendedCommunity mark) {
    routing::Attributes attributes = from_backbone();
    attributes.add(mark);
    sim.reflector(0).announce(kPrefix, attributes);
    sim.settle();
    sim.move();
    EXPECT_TRUE(sim.ce(0).route(kPrefix).attributes.extended_communities.empty());
    return sim.table().remote_pes().at(primary.v4()).sandbox_paths;
  };
  EXPECT_EQ(sandbox_paths_with(sandbox_mark(primary.v4())), 1);
  EXPECT_EQ(sandbox_paths_with(sandbox_mark(ip("100.65.0.10").v4())), 0);
}

}  // namespace
}  // namespace perch::bgp::testing
