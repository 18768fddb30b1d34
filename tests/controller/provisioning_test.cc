// What a provisioning system uses: shared config, pruning and a role of its own.

#include <gmock/gmock.h>

#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Answer share(TestSite& site, const Json& templates) {
  Json config = site_config();
  config["shared"]["neighbour_templates"] = templates;
  return site.call("POST", "/v1/apply", {{"site", config}});
}

Json managed(uint32_t local_as) { return Json::array({{{"name", "managed"}, {"local_as", local_as}}}); }

Json user_of_template() {
  const Json neighbour{{"address", "10.0.0.2"}, {"asn", 64500}, {"template", "managed"}};
  return customer_config("acme", 1000, {{"neighbours", Json::array({neighbour})}});
}

TEST(SharedConfig, CannotChangeSoThatItBreaksAUser) {
  TestSite site({.io_nodes = 0, .hosts = 0});
  EXPECT_THAT(site.apply({user_of_template()}).message(), HasSubstr("has no \"managed\""));
  ASSERT_EQ(share(site, managed(64999)).status, 200);
  ASSERT_EQ(site.apply({user_of_template()}).status, 200);
  EXPECT_THAT(share(site, Json::array()).message(), HasSubstr("does not suit customer acme"));
  EXPECT_THAT(share(site, managed(64500)).message(), HasSubstr("sessions are eBGP"));
  EXPECT_THAT(share(site, Json::array({{{"name", "managed"}}})).message(), HasSubstr("the site's own AS"));
}

TEST(SharedConfig, ItsChangeIsNoChangeOfItsUsersUnderAnyLeaderOrAfterARestore) {
  TestSite site({.io_nodes = 0, .hosts = 0});
  ASSERT_EQ(share(site, managed(64999)).status, 200);
  ASSERT_EQ(site.apply({user_of_template()}).status, 200);
  EXPECT_EQ(share(site, managed(64998)).body["changed"], Json::array());
  site.replace_leader();
  EXPECT_EQ(site.apply({user_of_template()}).body["unchanged"], 1);

  TestSite other({.io_nodes = 0, .hosts = 0});
  ASSERT_EQ(other.call("POST", "/v1/restore", site.get("/v1/backup")).status, 200);
  EXPECT_EQ(other.get("/v1/site")["config"]["shared"]["neighbour_templates"], managed(64998));
  EXPECT_EQ(other.get("/v1/customers/acme")["config"]["neighbours"], user_of_template()["neighbours"]);
}

TEST(Prune, DeletesWhatTheDocumentLacksButNothingThatItsAuthorHasNotSeen) {
  TestSite site({.io_nodes = 0, .hosts = 0});
  const Json kept = Json::array({customer_config("kept", 1000)});
  const Json seen = site.apply({kept[0], customer_config("old", 1001)}).body["revision"];
  const Json latest = site.apply({customer_config("new", 1002)}).body["revision"];
  const auto prune = [&](const Json& document) {
    return site.call("POST", "/v1/apply?prune=true", document);
  };
  EXPECT_THAT(prune({{"customers", kept}, {"based_on", seen}}).message(), HasSubstr("new would be deleted"));
  EXPECT_THAT(prune({{"customers", Json::array()}}).message(), HasSubstr("would delete every customer"));
  EXPECT_EQ(site.customers().size(), 3);
  EXPECT_EQ(prune({{"customers", kept}}).body["deleted"], Json::array({"new", "old"}));
  EXPECT_EQ(site.customers().size(), 1);
  EXPECT_EQ(site.call("POST", "/v1/rollback", {{"to", latest}}).status, 200);
  EXPECT_EQ(site.customers().size(), 3);
}

TEST(Provisioner, ChangesCustomersAndNothingElse) {
  TestSite site({.io_nodes = 0, .hosts = 1, .admin_token = "first"});
  site.token = "first";
  const Json holder{{"name", "oss"}, {"role", "provisioner"}, {"sha256", security::hash_token("second")}};
  ASSERT_EQ(site.call("POST", "/v1/tokens", holder).status, 200);
  const Json trial{{"customers", Json::array({customer_config("acme", 1000)})}};
  ASSERT_EQ(site.call("POST", "/v1/apply?confirm_within_s=5", trial).status, 200);

  site.token = "second";
  EXPECT_EQ(site.call("POST", "/v1/confirm", Json::object()).status, 403);
  site.run_for(6s);
  EXPECT_EQ(site.call("POST", "/v1/apply?confirm_within_s=60", trial).status, 200);
  EXPECT_EQ(site.call("POST", "/v1/confirm", Json::object()).status, 200);
  EXPECT_EQ(site.call("POST", "/v1/apply", site.get("/v1/config")).status, 200);
  EXPECT_EQ(share(site, managed(64999)).status, 403);
  EXPECT_EQ(site.post("drain", site.names("host")).status, 403);
  EXPECT_EQ(site.call("GET", "/v1/backup").status, 403);
  EXPECT_EQ(site.call("POST", "/v1/tokens", holder).status, 403);
  EXPECT_EQ(site.call("POST", "/v1/rollback", {{"to", 1}}).status, 403);
  EXPECT_EQ(site.call("DELETE", "/v1/customers/acme").body["deleted"], true);
}

}  // namespace
}  // namespace perch::controller::test
