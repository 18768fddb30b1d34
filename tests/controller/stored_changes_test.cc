// Whatever request makes a change, what is stored can be read, applied again and restored.

#include <gmock/gmock.h>

#include "config/secrets.h"
#include "config/shared.h"
#include "config/validate.h"
#include "controller/api/backup.h"
#include "controller/catalog/catalog.h"
#include "edited_state.h"
#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

constexpr std::array kUnfit{"\u2028", "\u2029", "\u0085", "\u0092", "\ufffe", "\uffff"};

Json site_with_leaf(std::string_view password) {
  Json site = site_config();
  const Json leaf{{"address", "192.0.2.10"}, {"asn", 65000}, {"md5_password", password}};
  site["evpn"] = {{"asn", 65100}, {"peers", Json::array({leaf})}};
  return {{"site", site}};
}

Json leafs_password(TestSite& site) {
  return site.get("/v1/backup")["site"]["evpn"]["peers"][0]["md5_password"];
}
Json only(const std::string& name) { return {{"customers", Json::array({{{"name", name}}})}}; }
Stored stored_in(TestSite& site) { return *decode_state(site.etcd.list(keys::kState)); }

// As a release with fewer checks could have stored it.
void put_behind_the_leader(TestSite& site, const std::string& key, const auto& record) {
  site.etcd.apply({.puts = {{key, encode(record)}}});
  drop_state_digest(site.etcd);
  site.replace_leader();
}

Answer restore_to_empty_disks(TestSite& site, const Json& backup) {
  site.set_etcd_back_to({});
  return site.call("POST", "/v1/restore", backup);
}

TEST(Secrets, OfASiteWithoutBordersStayWhenItsPrintedConfigIsApplied) {
  TestSite site;
  EXPECT_EQ(site.call("POST", "/v1/apply", site_with_leaf(config::kRedacted)).status, 400);
  ASSERT_EQ(site.call("POST", "/v1/apply", site_with_leaf("secret")).status, 200);
  EXPECT_EQ(site.call("POST", "/v1/apply", site.get("/v1/config")).body["site"], "unchanged");
  EXPECT_EQ(leafs_password(site), "secret");
}

TEST(Secrets, ThatWereStoredAsThePlaceholderStopNoRestoreAndComeBackOverNoRealOne) {
  TestSite site;
  ASSERT_EQ(site.call("POST", "/v1/apply", site_with_leaf("secret")).status, 200);
  Json backup = site.get("/v1/backup");
  backup["site"] = site_with_leaf(config::kRedacted)["site"];
  ASSERT_EQ(site.call("POST", "/v1/restore", backup).status, 200);
  EXPECT_EQ(leafs_password(site), "secret");
  EXPECT_EQ(restore_to_empty_disks(site, backup).status, 200);
}

TEST(Secrets, OfTheSiteCannotBeGuessedByAProvisioner) {
  TestSite site({.admin_token = "admin"});
  ASSERT_EQ(site.call("POST", "/v1/apply", site_with_leaf("winter")).status, 200);
  const Json token{{"name", "orders"}, {"role", "provisioner"}, {"sha256", security::hash_token("orders")}};
  ASSERT_EQ(site.call("POST", "/v1/tokens", token).status, 200);
  site.token = "orders";
  const Answer wrong = site.call("POST", "/v1/apply?dry_run=true", site_with_leaf("summer"));
  EXPECT_EQ(wrong.status, 403);
  EXPECT_EQ(site.call("POST", "/v1/apply?dry_run=true", site_with_leaf("winter")).body, wrong.body);
  EXPECT_EQ(site.call("POST", "/v1/apply", site.get("/v1/config")).status, 200);
  site.token = "admin";
  const Json entries = site.get("/v1/audit")["entries"];
  EXPECT_EQ(std::ranges::count_if(entries, [](const Json& each) { return each["status"] == 403; }), 2);
}

TEST(ShutdownMessage, ThatNoBackupCouldHoldIsRefused) {
  TestSite site;
  site.apply({customer_config("acme", 1)});
  const auto status_with = [&](const std::string& verb, const std::string& text) {
    return site.call("POST", "/v1/customers/acme/" + verb, {{"peer", "10.0.0.2"}, {"message", text}}).status;
  };
  for (const std::string unfit : kUnfit) {
    EXPECT_EQ(status_with("disable", "ticket" + unfit), 400);
    EXPECT_EQ(status_with("enable", "ticket" + unfit), 400);
  }
  EXPECT_EQ(status_with("disable", "zurück \u2013 um 03:00"), 200);
  EXPECT_EQ(restore_to_empty_disks(site, site.get("/v1/backup")).status, 200);
}

TEST(ShutdownMessage, ThatIsStoredAlreadyIsReadCopiedAndRestoredWithItsHistory) {
  for (const std::string unfit : kUnfit) {
    TestSite site;
    site.apply({customer_config("acme", 1)});
    Stored stored = stored_in(site);
    auto& [id, record] = *stored.customers.begin();
    record.config.neighbours[0].shutdown_message = "ticket" + unfit + "4711";
    const std::string blanked = "ticket" + std::string(unfit.size(), ' ') + "4711";
    const auto message = [&] {
      return site.get("/v1/config")["customers"][0]["neighbours"][0]["shutdown_message"];
    };
    EXPECT_FALSE(
        config::validate(config::router_of(id, record.revision, *stored.catalog.site, record.config)));

    put_behind_the_leader(site, keys::customer(id), record);
    EXPECT_EQ(message(), blanked);

    site.set_etcd_back_to({});
    ASSERT_TRUE(site.within(20s, [&] {
      return site.call_with_text("controller-0", "POST", "/v1/restore", *backup_text(stored)).status == 200;
    }));
    EXPECT_EQ(message(), blanked);
    EXPECT_TRUE(site.get("/v1/history/2").contains("diff"));
  }
}

TEST(Catalog, StoresNoInvalidCustomerWhoeverMadeTheEdit) {
  TestSite site;
  site.apply({customer_config("acme", 1)});
  const Stored stored = stored_in(site);
  support::MemoryStore store(
      site.etcd, [](const support::Task& /*never run*/) {}, [] { return false; });
  Ledger ledger(store, {}, {}, {});
  Cell cell(site.machine("controller-0"), ledger, stored);
  Catalog catalog(cell, stored, {}, [] { return 0; });
  const auto document = std::make_shared<config::Document>();
  document->customers.emplace_back(stored.customers.begin()->second.config).max_paths = 0;
  const auto applied = catalog.apply({.document = document, .may_change_site = true});
  ASSERT_FALSE(applied);
  EXPECT_EQ(applied.error().problem.path, "customers[0].max_paths");
}

TEST(Comment, MayBeAnyLineOfUtf8) {
  TestSite site;
  for (const std::string unfit : {"B\xfcro", "a\u009b", "a\nb"})
    EXPECT_EQ(site.call("POST", "/v1/apply?comment=" + unfit, only("acme")).status, 400);
  ASSERT_EQ(site.call("POST", "/v1/apply?comment=neues Büro", only("acme")).status, 200);
  EXPECT_EQ(site.get("/v1/history/2")["comment"], "neues Büro");
}

TEST(Diff, ShowsBfdBeingSwitchedOffOverATemplate) {
  TestSite site;
  Json document{{"site", site_config()}, {"customers", Json::array({customer_config("acme", 1)})}};
  document["site"]["shared"] = Json::parse(R"({"neighbour_templates": [{"name": "managed", "bfd": true}]})");
  Json& neighbour = document["customers"][0]["neighbours"][0];
  neighbour["template"] = "managed";
  for (const Json& bfd : Json::parse(R"([true, false, {"interval_ms": 500}, false, true])")) {
    neighbour["bfd"] = bfd;
    EXPECT_THAT(site.call("POST", "/v1/apply?diff=true", document).body["diff"].dump(),
                HasSubstr("neighbours[10.0.0.2].bfd"));
  }
}

TEST(RequestId, ServesNoOtherChangeUnderAnyLeader) {
  TestSite site;
  const Json first = site.call("POST", "/v1/apply?request_id=order", only("office")).body;
  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
    for (const auto& [target, body] :
         std::vector<std::pair<std::string, Json>>{{"apply?", only("branch")},
                                                   {"apply?dry_run=true&", only("branch")},
                                                   {"apply?prune=true&", only("office")},
                                                   {"rollback?", {{"to", 1}}},
                                                   {"restore?replace=true&", site.get("/v1/backup")}}) {
      Answer answer = site.call("POST", "/v1/" + target + "request_id=order", body);
      EXPECT_EQ(answer.status, 400) << target;
      EXPECT_EQ(answer.body["error"]["path"], "request_id") << target;
    }
    EXPECT_EQ(site.call("POST", "/v1/apply?request_id=order&comment=again", only("office")).body, first);
  }
}

TEST(RequestId, OfARevisionWithNoDigestGetsItsAnswerOnlyForWhatIsStored) {
  TestSite site;
  const Json first = site.call("POST", "/v1/apply?request_id=order", only("office")).body;
  RevisionRecord record = stored_in(site).revisions.rbegin()->second;
  record.signature = {record.signature.action, record.signature.author, 0, "", "order"};
  put_behind_the_leader(site, keys::revision(record.revision), record);
  EXPECT_EQ(site.call("POST", "/v1/apply?request_id=order", only("office")).body, first);
  EXPECT_EQ(site.call("POST", "/v1/apply?request_id=order", only("branch")).status, 400);
}

TEST(Prune, IsRefusedWhileItsDeletionIsOnlyOnTrial) {
  TestSite site;
  site.apply({{{"name", "acme"}}, {{"name", "bakery"}}});
  ASSERT_EQ(site.call("POST", "/v1/apply?prune=true&confirm_within_s=60", only("acme")).status, 200);
  const Answer answer = site.call("POST", "/v1/apply?prune=true", only("acme"));
  ASSERT_EQ(answer.status, 409);
  EXPECT_THAT(answer.message(), HasSubstr("only on that trial"));
}

TEST(AwaitedRestore, IsKnownToANewLeaderThatHearsNoIoNode) {
  TestSite site;
  site.provision("acme", 1);
  site.set_etcd_back_to({});
  site.run_for(5s);
  site.isolate(site.names("io"));
  site.replace_leader();
  EXPECT_EQ(site.call("GET", "/v1/identities").status, 409);
  EXPECT_EQ(site.call("DELETE", "/v1/customers/acme-0").status, 409);
}

TEST(AwaitedRestore, IsNotDeniedBeforeTheNodesHaveHadTimeToCall) {
  TestSite site;
  site.provision("acme", 1);
  site.isolate(site.names("controller"));
  site.set_etcd_back_to({});
  site.replace_leader();  // so that one has only just begun
  site.timeline.after(500ms, [&] { site.heal(); });
  EXPECT_EQ(site.call("GET", "/v1/customers").status, 409);
}

TEST(RefusedRestore, BeginsNoEra) {
  TestSite site;
  site.call("POST", "/v1/apply", only("acme"));
  Json backup = site.get("/v1/backup");
  backup["based_on"] = 50;
  Json of_another_number = backup;
  of_another_number["site"]["number"] = 4;
  EXPECT_EQ(site.call("POST", "/v1/restore?replace=true", of_another_number).status, 400);
  ASSERT_EQ(site.call("POST", "/v1/apply?confirm_within_s=60", only("bakery")).status, 200);
  EXPECT_EQ(site.call("POST", "/v1/restore?replace=true", backup).status, 409);
  site.run_for(3s);
  EXPECT_EQ(site.get("/v1/history")["revision"], 3);
}

}  // namespace
}  // namespace perch::controller::test
