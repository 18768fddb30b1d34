// What an operator finds in the list of customers, and in the status of a site whose patch has stopped.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

TEST(Listing, FindsACustomerByAnyDescriptionOrByACircuitsName) {
  TestSite site;
  for (const char* key : {"policies", "prefix_lists", "acls"}) {
    const Json filter{{"name", "guard"}, {"description", "ticket 4711"}};
    ASSERT_EQ(site.apply({customer_config("acme", 1, {{key, Json::array({filter})}})}).status, 200);
    EXPECT_EQ(site.get("/v1/customers?search=4711")["total"], 1) << key;
  }
  EXPECT_EQ(site.get("/v1/customers?search=office")["total"], 1);
  EXPECT_EQ(site.get("/v1/customers?search=4712")["total"], 0);
}

TEST(Listing, CountsACustomerWhoseCircuitsAreAllDisabledAsTroubled) {
  TestSite site;
  ASSERT_EQ(site.apply({customer_config("acme", 1)}).status, 200);
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.get("/v1/customers?troubled=true")["total"], 0);
  ASSERT_EQ(site.call("POST", "/v1/customers/acme/disable", {{"circuit", "office"}}).status, 200);
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.get("/v1/customers?troubled=true")["customers"][0]["is_disabled"], true);
}

TEST(Listing, AdvisesToUndrainWhatAPatchHasLeftOnlyOnceThatWorks) {
  TestSite site;
  ASSERT_EQ(site.call("POST", "/v1/patch/mine").status, 200);
  ASSERT_EQ(site.call("POST", "/v1/drain", {{"nodes", Names{"host-0"}}, {"for_patch", true}}).status, 200);
  ASSERT_EQ(site.call("POST", "/v1/patch/mine/commands", {{"nodes", Names{"host-0"}}}).status, 200);
  EXPECT_FALSE(site.get("/v1/status")["patch"].contains("is_silent"));
  site.run_for(70s);
  Json status = site.get("/v1/status");
  EXPECT_EQ(status["patch"]["is_silent"], true);
  EXPECT_THAT(status["problems"][0].value("message", ""),
              testing::HasSubstr("see that host-0 has restarted"));
  EXPECT_NE(status["problems"][0]["command"], "perch undrain host-0");

  site.machine("host-0").kill();
  site.start("host-0");
  site.run_for(35s);
  EXPECT_EQ(site.get("/v1/status")["problems"][0]["command"], "perch undrain host-0");
  EXPECT_EQ(site.post("undrain", {"host-0"}).status, 200);
}

}  // namespace
}  // namespace perch::controller::test
