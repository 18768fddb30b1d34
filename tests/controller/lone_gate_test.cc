// A site with one undrained I/O node can give no customer a standby.

#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(LoneGate, IsNotCalledProtection) {
  TestSite site;
  site.provision("acme", 1);
  site.post("drain", {"io-1"});
  ASSERT_TRUE(site.drain_becomes("done", {"io-1"}));
  site.power_off("io-1");
  site.run_for(3s);
  EXPECT_EQ(site.customer("acme-0")["protected"], false) << "the loss of io-0 would end every session";
  EXPECT_EQ(site.customer("acme-0")["protected_as_site_allows"], true);
  EXPECT_EQ(site.get("/v1/status")["customers"]["protected"], 0);
  EXPECT_TRUE(site.get("/v1/status").contains("lacks"));
}

}  // namespace
}  // namespace perch::controller::test
