// Other PEs give way by the local preferences that Perch lowers, so no export policy may raise those.

#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr auto kPrefix = "20.0.0.0/24";

class ExportPreference : public ::testing::Test, protected Sim {
 protected:
  ExportPreference() {
    config.customer.policies.push_back({"preference", {{.set = {.local_pref = 200}}}});
    config.customer.vpn.export_policy = "preference";
    start();
  }

  std::optional<uint32_t> advertised() {
    settle();
    return reflector(0).route(kPrefix).attributes.local_pref;
  }
};

TEST_F(ExportPreference, DoesNotUndoTheOperatorsGracefulShutdown) {
  ce(0).announce(kPrefix);
  EXPECT_EQ(advertised(), 200U);
  neighbour(0).graceful_shutdown = true;
  reconfigure();
  EXPECT_EQ(advertised(), 0U);
}

TEST_F(ExportPreference, DoesNotUndoTheRoutersGracefulShutdown) {
  routing::Attributes attributes = via_ases({65001});
  attributes.add(routing::kGracefulShutdown);
  ce(0).announce(kPrefix, attributes);
  EXPECT_EQ(advertised(), 0U);
}

TEST_F(ExportPreference, LowersAFloatingRoutesButDoesNotRaiseIt) {
  config.customer.static_routes = {{.prefix = prefix(kPrefix)}};
  reconfigure();
  EXPECT_EQ(advertised(), 200U);
  config.customer.static_routes.front().distance = 210;
  reconfigure();
  EXPECT_EQ(advertised(), 46U);
  config.customer.policies.back().terms.front().set.local_pref = 10;
  reconfigure();
  EXPECT_EQ(advertised(), 10U);
}

// The first router would win a tie.
TEST(LoweredPreference, StillBeatsALineThatIsBeingDrained) {
  Sim sim;
  sim.config.customer.policies.push_back({"backup", {{.set = {.local_pref_change = -100}}}});
  sim.neighbour(0).graceful_shutdown = true;
  sim.neighbour(1).import_policy = "backup";
  sim.start();
  sim.ce(0).announce(kPrefix, via_ases({65001}));
  sim.ce(1).announce(kPrefix, via_ases({65002, 65002}));
  sim.settle();
  const routing::Attributes best = sim.reflector(0).route(kPrefix).attributes;
  EXPECT_EQ(best.as_path.neighbour(), 65002U);
  EXPECT_EQ(best.local_pref, 1U);
}

TEST_F(ExportPreference, LoweredByAnyAmountStillBeatsAnotherPesLineThatIsBeingDrained) {
  config.customer.policies.back().terms.front().set = {.local_pref_change = -1000};
  reconfigure();
  ce(0).announce(kPrefix);
  EXPECT_EQ(advertised(), 1U);
  neighbour(0).graceful_shutdown = true;
  reconfigure();
  EXPECT_EQ(advertised(), 0U);
}

}  // namespace
}  // namespace perch::bgp::testing
