// One customer's change is undone alone, and a trial holds up only what its rollback needs.

#include <gmock/gmock.h>

#include "controller/store/records.h"
#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Json with_target(const std::string& name, uint32_t vni, const std::string& target) {
  return customer_config(name, vni, {{"vpn", {{"import_targets", {target}}, {"export_targets", {target}}}}});
}

class Trials : public testing::Test {
 protected:
  Trials() {
    site.token = "admin";
    for (const auto& [name, role] : {std::pair("portal", "provisioner"), {"night", "operator"}})
      site.call("POST", "/v1/tokens",
                {{"name", name}, {"role", role}, {"sha256", security::hash_token(name)}});
    site.apply({with_target("acme", 1000, "64999:1"), customer_config("bank", 2000)});
    EXPECT_TRUE(site.settles());
  }

  Answer as(const std::string& token, const std::string& target, const Json& body) {
    const std::string own = std::exchange(site.token, token);
    Answer answer = site.call("POST", target, body);
    site.token = own;
    return answer;
  }

  uint64_t try_out(const std::vector<Json>& customers, int seconds = 60) {
    const Answer answer =
        as("portal", fmt::format("/v1/apply?confirm_within_s={}", seconds), {{"customers", customers}});
    EXPECT_EQ(answer.status, 200) << answer.body;
    return answer.body.value("revision", 0);
  }

  Json circuit_of(const std::string& name) {
    return site.get("/v1/customers/" + name)["config"]["circuits"][0];
  }
  Json vni_of(const std::string& name) { return circuit_of(name)["vni"]; }

  // What release 0.2.1 would need to know no trial of.
  bool is_stored_for_later_release() {
    return !decode_state(site.etcd.list(keys::kState))->trials.open.empty();
  }

  TestSite site{{.admin_token = "admin"}};
};

TEST_F(Trials, LapseEachByItselfUnderAnyLeaderAndKeepOtherChanges) {
  try_out({with_target("acme", 1001, "64999:2")}, 30);
  EXPECT_FALSE(is_stored_for_later_release());
  try_out({customer_config("bank", 2001)}, 15);
  ASSERT_EQ(site.apply({customer_config("shop", 3000)}).status, 200);
  EXPECT_TRUE(is_stored_for_later_release());
  EXPECT_EQ(site.get("/v1/status")["format"], 6);
  site.replace_leader();
  site.run_for(18s);
  EXPECT_EQ(vni_of("acme"), 1001);
  EXPECT_EQ(vni_of("bank"), 2000);
  site.run_for(15s);
  EXPECT_EQ(vni_of("acme"), 1000);
  EXPECT_EQ(vni_of("shop"), 3000);
  EXPECT_FALSE(is_stored_for_later_release());
  EXPECT_TRUE(site.settles());
}

TEST_F(Trials, KeepWhatTheirRollbacksNeedBeyondAnyHold) {
  try_out({customer_config("bank", 2001)}, 3600);
  const uint64_t trial = try_out({with_target("acme", 1001, "64999:2")}, 3600);
  site.run_for(130s);
  const std::string named = fmt::format("revision {} by portal awaits", trial);
  EXPECT_THAT(site.apply({customer_config("shop", 1000)}).message(), HasSubstr(named));
  EXPECT_THAT(site.apply({with_target("shop", 3000, "64999:1")}).message(), HasSubstr(named));
  EXPECT_THAT(site.apply({customer_config("acme", 1002)}).message(), HasSubstr(named));
  EXPECT_THAT(site.call("DELETE", "/v1/customers/acme").message(), HasSubstr(named));
  ASSERT_EQ(as("portal", "/v1/confirm", {{"customer", "acme"}}).body["revision"], trial);
  EXPECT_EQ(site.apply({customer_config("shop", 1000)}).status, 200);
  EXPECT_THAT(as("portal", "/v1/rollback", {{"customer", "acme"}}).message(),
              HasSubstr("belongs to customer shop"));
}

TEST_F(Trials, OfTheSiteKeepOutOnlyWhatDependsOnThem) {
  Json config = site_config();
  config["shared"]["neighbour_templates"] = Json::array({{{"name", "managed"}, {"hold_s", 30}}});
  ASSERT_EQ(site.call("POST", "/v1/apply?confirm_within_s=10", {{"site", config}}).status, 200);
  const Json neighbour{{"address", "10.0.0.2"}, {"asn", 65001}, {"template", "managed"}};
  EXPECT_THAT(
      site.apply({customer_config("shop", 3000, {{"neighbours", Json::array({neighbour})}})}).message(),
      HasSubstr("its rollback would fail"));
  ASSERT_EQ(site.apply({customer_config("shop", 3000)}).status, 200);
  site.run_for(12s);
  EXPECT_FALSE(site.get("/v1/site")["config"].contains("shared"));
  EXPECT_EQ(vni_of("shop"), 3000);
}

TEST_F(Trials, DoNotUndoAnEmergencyDisableEvenWithAControllerDown) {
  Json closed = customer_config("bank", 2000);
  closed["circuits"][0]["shutdown"] = true;
  try_out({with_target("acme", 1001, "64999:1"), closed}, 10);
  site.power_off(site.leader() == "controller-0" ? "controller-1" : "controller-0");
  site.run_for(2s);
  for (const std::string name : {"bank", "acme"})
    ASSERT_EQ(as("night", "/v1/customers/" + name + "/disable", {{"circuit", closed["circuits"][0]["name"]}})
                  .status,
              200);
  EXPECT_THAT(as("portal", "/v1/rollback", {{"customer", "acme"}}).message(),
              HasSubstr("on trial as a whole"));
  site.run_for(12s);
  EXPECT_EQ(vni_of("acme"), 1000);
  EXPECT_EQ(circuit_of("acme")["shutdown"], true);
  EXPECT_EQ(circuit_of("bank")["shutdown"], true);
}

TEST_F(Trials, EndThoughADisableHasLeftNothingToUndo) {
  Json closed = customer_config("bank", 2000);
  closed["circuits"][0]["shutdown"] = true;
  const uint64_t trial = try_out({closed}, 5);
  as("night", "/v1/customers/bank/disable", {{"circuit", closed["circuits"][0]["name"]}});
  site.run_for(7s);
  EXPECT_EQ(site.get(fmt::format("/v1/history/{}", trial))["confirmation"], "rolled_back");
  EXPECT_EQ(circuit_of("bank")["shutdown"], true);
}

TEST_F(Trials, OutlastTheHistoryAndARestore) {
  const uint64_t trial = try_out({with_target("acme", 1001, "64999:1")}, 600);
  for (int n = 0; n < 120; ++n)
    ASSERT_EQ(site.apply({customer_config("bank", 2000, {{"description", std::to_string(n)}})}).status, 200);
  site.replace_leader();
  for (const Json& too_far :
       {Json{{"to", trial - 1}}, Json{{"to", trial}}, Json{{"to", trial - 1}, {"customer", "bank"}}})
    EXPECT_THAT(site.call("POST", "/v1/rollback", too_far).message(), HasSubstr("no longer kept")) << too_far;

  const Json backup = site.get("/v1/backup");
  site.set_etcd_back_to({});
  site.run_for(10s);
  ASSERT_EQ(site.call("POST", "/v1/restore", backup).status, 200);
  site.run_for(10s);
  EXPECT_EQ(vni_of("acme"), 1001);
  site.run_for(600s);
  EXPECT_EQ(vni_of("acme"), 1000);
  EXPECT_EQ(site.get("/v1/history")["revisions"].size(), 100);
}

TEST_F(Trials, AreConfirmedOnlyIfItIsClearWhich) {
  const uint64_t first = try_out({customer_config("acme", 1001)});
  const uint64_t second = try_out({customer_config("bank", 2001)});
  EXPECT_THAT(as("portal", "/v1/confirm", Json::object()).message(), HasSubstr("give its number"));
  EXPECT_EQ(as("portal", "/v1/confirm", {{"revision", first}}).status, 200);
  EXPECT_FALSE(is_stored_for_later_release());
  EXPECT_EQ(as("portal", "/v1/confirm", Json::object()).body["revision"], second);
}

TEST_F(Trials, OfAnotherTokenAreNotConfirmedByAnAdminWhoIsTooLateForItsOwn) {
  const auto confirm = [&](const Json& body) { return as("admin", "/v1/confirm", body).message(); };
  ASSERT_EQ(
      as("admin", "/v1/apply?confirm_within_s=3", {{"customers", {customer_config("acme", 1001)}}}).status,
      200);
  try_out({customer_config("bank", 2001)}, 3600);
  site.run_for(10s);
  EXPECT_THAT(confirm(Json::object()), HasSubstr("has been rolled back"));

  const uint64_t portals = try_out({customer_config("acme", 1002)}, 3600);
  EXPECT_THAT(confirm({{"customer", "acme"}}), HasSubstr("give its number"));

  for (int i = 0; i < 100; ++i)  // so that the admin's trial leaves the history
    ASSERT_EQ(site.apply({customer_config("shop", 3000, {{"description", std::to_string(i)}})}).status, 200);
  for (const Json& body : {Json::object(), Json{{"customer", "acme"}}})
    EXPECT_THAT(confirm(body), HasSubstr("revision of yours"));
  EXPECT_EQ(as("admin", "/v1/confirm", {{"revision", portals}}).status, 200);
}

TEST_F(Trials, AreNotConfirmedInPlaceOfOneThatHasLapsedBesideThem) {
  try_out({customer_config("acme", 1001)}, 3);
  try_out({customer_config("bank", 2001)});
  site.run_for(10s);
  EXPECT_THAT(as("portal", "/v1/confirm", Json::object()).message(), HasSubstr("give its number"));
  EXPECT_EQ(as("portal", "/v1/confirm", {{"customer", "bank"}}).status, 200);

  const uint64_t later = try_out({customer_config("acme", 1001)});
  EXPECT_EQ(as("portal", "/v1/confirm", Json::object()).body["revision"], later);
}

TEST_F(Trials, AProvisionerUndoesOnlyItsOwnChanges) {
  const Json own =
      as("portal", "/v1/apply", {{"customers", {customer_config("bank", 2001)}}}).body["revision"];
  const Json admins = site.apply({customer_config("shop", 3000)}).body["revision"];
  EXPECT_EQ(as("portal", "/v1/rollback", {{"only", admins}}).status, 403);
  EXPECT_EQ(as("portal", "/v1/rollback", {{"to", own.get<int>() - 1}}).status, 403);
  EXPECT_EQ(as("portal", "/v1/rollback", {{"to", 1}, {"customer", "bank"}}).status, 403);
  EXPECT_EQ(as("portal", "/v1/rollback", {{"customer", "nobody"}}).status, 404);
  EXPECT_EQ(as("portal", "/v1/rollback", {{"customer", "bank"}}).body["changed"], Json::array({"bank"}));
  EXPECT_THAT(as("portal", "/v1/rollback", {{"only", own}}).message(),
              HasSubstr("has changed some of the same"));
  EXPECT_EQ(vni_of("bank"), 2000);
  EXPECT_EQ(vni_of("shop"), 3000);
}

}  // namespace
}  // namespace perch::controller::test
