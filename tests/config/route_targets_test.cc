#include <gtest/gtest.h>

#include "config/internet.h"

namespace perch::config {
namespace {

TEST(RouteTargets, ThoseThatAPolicyAddsAreExportedToo) {
  const ExtendedCommunity own{0x0002'fbf4'0000'0001};
  const ExtendedCommunity added{0x0002'fbf4'0000'0002};
  Customer customer{.name = "acme", .vpn = {.export_targets = {own}}};
  customer.policies = {{.name = "tag", .terms = {{.set = {.add_communities = {.extended = {added, own}}}}}}};
  EXPECT_EQ(exported_targets({}, customer), (std::vector{own, added}));
}

}  // namespace
}  // namespace perch::config
