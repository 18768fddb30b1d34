// A site with a backbone gives out a public prefix only on a client's word that no other site has it.

#include <gmock/gmock.h>

#include "bgp/tenant_mark.h"
#include "config/text.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

Json online(const std::string& tenant, const std::string& prefix) {
  return {{"name", "office"}, {"tenant", tenant}, {"internet", "default"}, {"public_prefixes", {prefix}}};
}

class JoinedSite : public testing::Test, protected TestSite {
 protected:
  JoinedSite() {
    Json site = site_config();
    site.erase("reflectors");
    site["core"]["gateways"] = {"100.64.0.1"};
    site["core"]["remote_subnets"] = {"0.0.0.0/0"};
    site["borders"] = Json::parse(R"({"peers": [{"address": "100.65.0.9", "role": "site"}],
        "internet_targets": {"table": "1:1", "defaults": "1:2", "customers": "1:3"}})");
    EXPECT_EQ(call("POST", "/v1/apply", {{"site", site}}).status, 200);
    run_for(10s);
    stage.answer_to = [this](const proto::Query& /*query*/) { return Json{{"claims", claims}}.dump(); };
    first_revision = give("compared=true", online("bank", "203.0.113.0/25")).body.at("revision");
  }

  Answer give(const std::string& query, const Json& customer) {
    return call("POST", "/v1/apply?" + query, {{"customers", {customer}}});
  }

  static Json code_of(Answer answer) { return answer.body["error"]["code"]; }

  Json claims = Json::array();
  Json first_revision;
};

TEST_F(JoinedSite, TakesNoSilenceForAYes) {
  const Json wish = online("bank", "198.51.100.0/24");
  const Answer answer = apply({wish});
  ASSERT_EQ(answer.status, 409);
  EXPECT_EQ(answer.body["error"]["customers"][0]["public_prefixes"], Json({"198.51.100.0/24"}));
  EXPECT_EQ(answer.body["error"]["joined_borders"], Json({"100.65.0.9"}));
  stage.holds_answers = true;
  EXPECT_EQ(code_of(apply({wish})), "uncompared");
  EXPECT_EQ(give("compared=true", wish).status, 200);
}

TEST_F(JoinedSite, TakesAComparisonOnlyIfItHasListedThePrefixesEverSince) {
  const Json wish = online("bank", "198.51.100.0/24");
  const auto reserve = [&] { return "compared=" + apply({wish}).body["error"].value("reservation", ""); };
  EXPECT_EQ(code_of(give("dry_run=true", wish)), "uncompared");
  EXPECT_FALSE(get("/v1/identities").contains("reserved"));

  std::string word = reserve();
  EXPECT_EQ(get("/v1/identities")["reserved"][0]["public_prefixes"], Json({"198.51.100.0/24"}));
  EXPECT_EQ(code_of(give(word, online("bank", "192.0.2.0/24"))), "uncompared");
  run_for(10s);
  EXPECT_FALSE(get("/v1/identities").contains("reserved"));
  EXPECT_EQ(code_of(give(word, wish)), "uncompared");

  word = reserve();
  replace_leader();
  EXPECT_EQ(code_of(give(word, wish)), "uncompared");

  word = reserve();
  run_for(60s);  // in which nobody has looked
  EXPECT_EQ(give(word, wish).status, 200);
}

TEST_F(JoinedSite, NeedsNoWordForWhatACustomerHas) {
  EXPECT_EQ(apply({online("bank", "203.0.113.0/26")}).status, 200);
  EXPECT_EQ(call("POST", "/v1/tenants/bank/rename", {{"to", "group"}}).status, 200);
}

TEST_F(JoinedSite, NeedsAWordForAllThatItGaveOutWhileItWasAlone) {
  const Json joined = get("/v1/site")["config"];
  Json alone = joined;
  alone["borders"].erase("peers");
  ASSERT_EQ(call("POST", "/v1/apply", {{"site", alone}}).status, 200);
  ASSERT_EQ(apply({online("bank", "198.51.100.0/24")}).status, 200);
  EXPECT_EQ(code_of(call("POST", "/v1/apply", {{"site", joined}})), "uncompared");
  EXPECT_EQ(call("POST", "/v1/apply?compared=true", {{"site", joined}}).status, 200);
}

TEST_F(JoinedSite, ChecksThePrefixesOfANewTenant) {
  claims.push_back({{"prefix", "203.0.113.0/24"},
                    {"next_hop", "192.0.2.1"},
                    {"holder", config::to_string(bgp::holder_mark("bank"))}});
  EXPECT_THAT(give("compared=true", online("zenith", "203.0.113.0/25")).message(),
              testing::HasSubstr("another tenant claims"));
}

TEST_F(JoinedSite, ShowsWhatATrialGaveUpAndTakesOnlyThatBackUnasked) {
  const Json second = give("compared=true", online("bank", "198.51.100.0/25")).body.at("revision");
  ASSERT_EQ(give("compared=true&confirm_within_s=600", online("bank", "198.51.100.128/25")).status, 200);
  run_for(200s);
  EXPECT_THAT(get("/v1/identities")["held"].dump(), testing::HasSubstr("198.51.100.0/25"));
  EXPECT_EQ(code_of(call("POST", "/v1/rollback", {{"to", first_revision}})), "uncompared");
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", second}}).status, 200);
}

}  // namespace
}  // namespace perch::controller::test
