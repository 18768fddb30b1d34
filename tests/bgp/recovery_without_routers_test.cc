// A customer that has no BGP neighbour loses both hosts, and the borders restart too.

#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

TEST(RecoveryWithoutRouters, RelearnsUntilTheBordersHaveSentTheirTables) {
  Sim sim;
  sim.config.customer.neighbours.clear();
  sim.config.site.borders.emplace().addresses = std::exchange(sim.config.site.reflectors, {});
  sim.start();
  for (const size_t n : {0, 1}) sim.reflector(n).open.graceful_restart->restarted = true;
  sim.crash(1s, /*with_copy=*/false);
  sim.run_for(15s);
  ASSERT_TRUE(sim.reflector(0).has_end_of_rib(AfiSafi::vpnv4));
  EXPECT_TRUE(sim.speaker().is_relearning());
  for (const size_t n : {0, 1}) sim.reflector(n).send_end_of_rib();
  sim.run_for(1s);
  EXPECT_FALSE(sim.speaker().is_relearning());
}

}  // namespace
}  // namespace perch::bgp::testing
