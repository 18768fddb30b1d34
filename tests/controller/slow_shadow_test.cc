// A shadow that is alive and says that it follows, while its owner has gone on alone.

#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(SlowShadow, IsNoProtectionAndIsReplacedWithinSeconds) {
  TestSite site;
  site.provision("acme", 1);
  const std::string slow = site.customer("acme-0")["shadow"];
  site.stage.slow_followers = {slow};
  site.run_for(100ms);
  EXPECT_EQ(site.customer("acme-0")["protected"], false);
  EXPECT_EQ(site.get("/v1/status")["verdict"], "degraded");
  ASSERT_TRUE(site.settles(10s));
  site.run_for(30s);
  EXPECT_NE(site.customer("acme-0")["shadow"], slow);
  EXPECT_EQ(site.get("/v1/moves")["repairs"], 0);
}

TEST(SlowShadow, ThatSoonCatchesUpCostsNoCopy) {
  TestSite site;
  site.provision("acme", 4);
  const int copies = site.stage.copies;
  for (int spell = 0; spell < 5; ++spell) {
    site.stage.slow_followers = {"host-0", "host-1"};
    site.run_for(3s);
    site.stage.slow_followers = {};
    site.run_for(4s);
  }
  EXPECT_EQ(site.stage.copies, copies);
}

TEST(SlowShadow, ThatKeepsFallingBehindIsReplacedInTheEnd) {
  TestSite site;
  site.provision("acme", 1);
  const std::string slow = site.customer("acme-0")["shadow"];
  for (int spell = 0; spell < 10; ++spell) {
    site.stage.slow_followers = {slow};
    site.run_for(3s);
    site.stage.slow_followers = {};
    site.run_for(3s);
  }
  EXPECT_NE(site.customer("acme-0")["shadow"], slow);
}

TEST(SlowShadow, ThatIsBehindOnlyForMomentsStays) {
  TestSite site;
  site.provision("acme", 1);
  const int copies = site.stage.copies;
  for (int spell = 0; spell < 20; ++spell) {
    site.stage.slow_followers = {site.customer("acme-0")["shadow"].get<std::string>()};
    site.run_for(1s);
    site.stage.slow_followers = {};
    site.run_for(5s);
  }
  EXPECT_EQ(site.stage.copies, copies);
}

TEST(SlowShadow, IsNotReplacedWhereEveryHostIsAsSlow) {
  TestSite site;
  site.provision("acme", 16);
  const int copies = site.stage.copies;
  site.stage.slow_followers = {"host-0", "host-1", "host-2", "host-3"};
  site.run_for(3min);
  EXPECT_EQ(site.stage.copies, copies);
  site.stage.slow_followers = {};
  EXPECT_TRUE(site.settles(1s));
}

TEST(SlowShadow, OfACustomerThatNoHostCanFollowIsReplacedLessAndLessOften) {
  TestSite site({.hosts = 12});
  site.provision("acme", 1);
  const int copies = site.stage.copies;
  for (const std::string& host : site.names("host")) site.stage.slow_followers.insert(host);
  site.run_for(5min);
  EXPECT_LE(site.stage.copies - copies, 6);
}

}  // namespace
}  // namespace perch::controller::test
