// A customer is pruned on trial while some of its nodes are silent.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

class PruneOnTrial : public testing::Test {
 protected:
  void prune_bakery_without(const Names& seats) {
    ASSERT_EQ(site.apply({customer_config("acme", 1), customer_config("bakery", 2)}).status, 200);
    ASSERT_TRUE(site.settles());
    for (const std::string& seat : seats) silent.push_back(site.customer("bakery")[seat]);
    site.isolate(silent);
    site.run_for(5s);
    const Json kept{{"customers", Json::array({customer_config("acme", 1)})}};
    ASSERT_EQ(site.call("POST", "/v1/apply?prune=true&confirm_within_s=10", kept).status, 200);
    site.run_for(2s);
  }

  TestSite site;
  Names silent;
};

TEST_F(PruneOnTrial, IsRolledBackByAnyLeaderThoughTheStandbyIsSilent) {
  prune_bakery_without({"standby"});
  site.replace_leader();
  ASSERT_TRUE(site.within(20s, [&] { return site.customer("bakery")["state"] == "serving"; }));
  EXPECT_EQ(site.apply({customer_config("bakery", 2, {{"max_paths", 2}})}).status, 200);

  ASSERT_EQ(site.apply({customer_config("bakery", 3)}).status, 200);
  const Answer to_stranger = site.apply({customer_config("stranger", 2)});
  ASSERT_EQ(to_stranger.status, 409);
  EXPECT_THAT(to_stranger.message(), HasSubstr(silent[0] + " has not yet confirmed"));
  site.heal();
  EXPECT_TRUE(site.settles(30s));
}

TEST_F(PruneOnTrial, WaitsForAFenceWhileTheCustomerMayStillBeRouting) {
  prune_bakery_without({"gate", "owner"});
  site.run_for(20s);
  EXPECT_EQ(site.call("GET", "/v1/customers/bakery").status, 404);
  EXPECT_EQ(site.get("/v1/status")["problems"].back()["command"], "perch fence " + silent[0]);

  site.power_off(silent[0]);
  ASSERT_EQ(site.post("fence", {silent[0]}).status, 200);
  EXPECT_TRUE(site.within(10s, [&] { return site.call("GET", "/v1/customers/bakery").status == 200; }));
}

}  // namespace
}  // namespace perch::controller::test
