// What only the operator can know of the backbone must be said before it matters.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

class Backbone : public testing::Test, protected TestSite {
 protected:
  std::string refusal_of(const Json& site, const std::vector<Json>& customers = {}) {
    const Answer answer = call("POST", "/v1/apply", {{"site", site}, {"customers", customers}});
    return answer.status == 200 ? "" : answer.message();
  }

  static Json with_core(const Json& keys) {
    Json site = site_config();
    site["core"].update(keys);
    return site;
  }

  static Json with_rd(const std::string& rd, const Json& more = Json::object()) {
    Json customer = customer_config("acme", 1, {{"identity", {{"rd", rd}, {"address", "100.64.128.7"}}}});
    customer.update(more);
    return customer;
  }

  const Json unlisted = with_core({{"gateways", {"100.64.0.1"}}});
  const Json listed = with_core({{"gateways", {"100.64.0.1"}}, {"remote_subnets", {"100.64.0.0/16"}}});
};

TEST_F(Backbone, ASiteWithGatewaysMustSayWhereThePesAre) {
  EXPECT_THAT(refusal_of(unlisted), HasSubstr("site.core.remote_subnets: must say"));
  EXPECT_EQ(refusal_of(listed), "");
  EXPECT_THAT(refusal_of(unlisted), HasSubstr("site.core.remote_subnets: must say"));
}

TEST_F(Backbone, OneThatWasStoredWithoutCanBeRestoredChangedAndRolledBackTo) {
  ASSERT_EQ(refusal_of(listed, {customer_config("acme", 1)}), "");
  Json backup = get("/v1/backup");
  backup["site"]["core"].erase("remote_subnets");
  ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  Json changed = unlisted;
  changed["hold_s"] = 30;
  EXPECT_EQ(refusal_of(changed, {customer_config("bank", 2)}), "");
  const Json revision = get("/v1/status")["revision"];
  ASSERT_EQ(refusal_of(listed), "");
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", revision}}).status, 200);
  EXPECT_FALSE(get("/v1/site")["config"]["core"].contains("remote_subnets"));
}

TEST_F(Backbone, TheListMustHaveEachSiteThatIsJoined) {
  Json site = listed;
  site["borders"]["peers"] =
      Json::array({{{"address", "100.65.255.253"}, {"role", "site"}, {"border", "a"}}});
  EXPECT_THAT(refusal_of(site),
              HasSubstr("lacks the core subnet of the joined site whose border is 100.65.255.253"));
  site["core"]["remote_subnets"] = {"100.65.0.0/16"};
  EXPECT_EQ(refusal_of(site), "");
}

TEST_F(Backbone, APoolCannotMoveAwayFromAPartnerWhoseNameCounts) {
  const Json service = Json::parse(R"({"name": "service", "vpn": {"import_policy": "whose"},
      "policies": [{"name": "whose", "terms": [{"match": {"tenants": ["acme"]}}]}]})");
  ASSERT_EQ(refusal_of(site_config(), {service, customer_config("acme", 1)}), "");
  Json moved = with_core({{"sandbox_addresses", "100.64.64.0/18"}});
  EXPECT_THAT(refusal_of(moved), HasSubstr("site.core.other_sandboxes: must hold"));
  moved["core"]["other_sandboxes"] = {"100.64.128.0/17"};
  EXPECT_EQ(refusal_of(moved), "");
}

TEST_F(Backbone, AnRdByHandMustHoldTheSandboxsAddressOrBeTheSitesOwn) {
  Json site = site_config();
  site["own_rds"] = {"64500:100-199", "192.0.2.1:*", "4200000000:7"};
  ASSERT_EQ(refusal_of(site), "");
  const auto check = [&](const char* rd) {
    const Answer answer = call("POST", "/v1/apply?dry_run=true", {{"customers", {with_rd(rd)}}});
    return answer.status == 200 ? "" : answer.message();
  };
  for (const char* rd :
       {"64500:99", "64500:200", "64500L:100", "64501:100", "100.64.128.8:7", "4200000000:8"})
    EXPECT_THAT(check(rd), HasSubstr("list it in site.own_rds")) << rd;
  for (const char* rd : {"64500:100", "64500:199", "192.0.2.1:65535", "4200000000:7", "100.64.128.7:9"})
    EXPECT_EQ(check(rd), "") << rd;
}

TEST_F(Backbone, AStoredRdStaysThroughAChangeASaleAndARestore) {
  Json site = site_config();
  site["own_rds"] = {"64500:7"};
  ASSERT_EQ(refusal_of(site, {with_rd("64500:7")}), "");
  ASSERT_EQ(refusal_of(site_config()), "");
  EXPECT_EQ(refusal_of(site_config(), {with_rd("64500:7", {{"max_paths", 2}})}), "");
  EXPECT_EQ(refusal_of(site_config(), {with_rd("64500:7", {{"tenant", "zenith"}})}), "");
  TestSite blank;
  EXPECT_EQ(blank.call("POST", "/v1/restore?replace=true", get("/v1/backup")).status, 200);
}

TEST_F(Backbone, ItsSettingsAreRefusedWhileANodeHasAReleaseThatLacksThem) {
  ASSERT_EQ(refusal_of(site_config()), "");
  stage.of_0_3_0.insert("host-1");
  machine("host-1").kill();
  start("host-1");
  run_for(5s);
  Json own_rds = site_config();
  own_rds["own_rds"] = {"64500:7"};
  for (const Json& site : {own_rds, with_core({{"other_sandboxes", {"100.65.128.0/17"}}})})
    EXPECT_THAT(refusal_of(site), HasSubstr("host-1 does not speak format 7"));
}

}  // namespace
}  // namespace perch::controller::test
