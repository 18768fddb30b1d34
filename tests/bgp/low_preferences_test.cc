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

}  // namespace
}  // namespace perch::bgp::testing
