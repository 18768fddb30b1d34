#include "controller/catalog/history.h"

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Json acme(int max_paths) { return customer_config("acme", 1, {{"max_paths", max_paths}}); }
int max_paths(TestSite& site) { return site.get("/v1/customers/acme")["config"].value("max_paths", 1); }
int latest(TestSite& site) { return site.get("/v1/history")["revision"]; }

Json stored(TestSite& site) {
  Json document = site.get("/v1/backup");
  document.erase("based_on");
  document["backup"].erase("last_id");
  document["backup"].erase("ids");    // a customer that comes back has a new one
  document["backup"].erase("holds");  // they are no config, and no rollback undoes them
  for (const char* history : {"records", "records_sha256"}) document["backup"].erase(history);
  return document;
}

Answer apply(TestSite& site, const std::string& query, const Json& customer, const Json& based_on = nullptr) {
  Json document{{"customers", Json::array({customer})}};
  if (!based_on.is_null()) document["based_on"] = based_on;
  return site.call("POST", "/v1/apply?" + query, document);
}

Answer roll_back(TestSite& site, int to) { return site.call("POST", "/v1/rollback", {{"to", to}}); }

TEST(History, EveryKeptRevisionCanBeReturnedToUnderANewLeader) {
  TestSite site;
  Json secret = customer_config("zenith", 2);
  secret["neighbours"][0]["md5_password"] = "sesame";
  Json slower = site_config();
  slower["hold_s"] = 30;
  const std::vector<std::function<Answer()>> edits{
      [&] {
        return site.apply({acme(2), secret});
      },
      [&] {
        return site.call("POST", "/v1/apply", {{"site", slower}, {"customers", Json::array({acme(3)})}});
      },
      [&] { return site.call("DELETE", "/v1/customers/zenith"); },
      [&] { return site.apply({customer_config("late", 3)}); }};
  std::map<int, Json> configs{{latest(site), stored(site)}};
  for (const auto& edit : edits) {
    ASSERT_EQ(edit().status, 200);
    ASSERT_TRUE(site.settles());
    configs[latest(site)] = stored(site);
  }
  site.replace_leader();
  for (const int revision : {4, 2, 5, 1, 3}) {
    ASSERT_EQ(roll_back(site, revision).status, 200);
    EXPECT_EQ(stored(site), configs.at(revision)) << revision;
    ASSERT_TRUE(site.settles());
  }
  EXPECT_EQ(latest(site), 10);
  EXPECT_EQ(roll_back(site, 0).body["site"], "deleted");
}

TEST(History, ARollbackThatWouldHandAVniStraightToAnotherCustomerTakesTwoSteps) {
  TestSite site;
  site.apply({customer_config("acme", 1)});
  ASSERT_TRUE(site.settles());
  site.apply({customer_config("acme", 2)});
  ASSERT_EQ(site.apply({customer_config("zenith", 1)}).status, 200);
  EXPECT_THAT(roll_back(site, 2).message(), HasSubstr("acme.circuits[0].vni: 1 belongs to customer zenith"));
  EXPECT_EQ(roll_back(site, 3).status, 200);
  EXPECT_EQ(roll_back(site, 2).status, 200);
}

TEST(History, IsBoundedInRevisionsAndInBytes) {
  TestSite site;
  for (int i = 0; i < 130; ++i) site.apply({acme(2 + i % 2)});
  EXPECT_EQ(site.get("/v1/history")["revisions"].size(), History::kMaxRevisions);
  EXPECT_FALSE(site.etcd.find(keys::revision(Revision{31})) || site.etcd.find(keys::undo(Revision{31})));
  EXPECT_THAT(roll_back(site, 30).message(), HasSubstr("no longer kept"));
  EXPECT_EQ(roll_back(site, 31).status, 200);

  Json large = acme(2);
  large["prefix_lists"][0]["name"] = "many";
  for (Random random{1}; large["prefix_lists"][0]["prefixes"].size() < 8000;) {  // so as not to compress
    std::string prefix = "2001";
    for (int group = 1; group < 8; ++group) prefix += fmt::format(":{:x}", random.below(1 << 16));
    large["prefix_lists"][0]["prefixes"].push_back(prefix + "/128");
  }
  for (int i = 0; i < 99; ++i) {
    large["max_paths"] = 2 + i % 2;
    ASSERT_EQ(site.apply({large}).status, 200);
  }
  size_t bytes = 0;
  for (uint64_t revision = 1; revision < 200; ++revision) {
    if (const std::string* undo = site.etcd.find(keys::undo(Revision{revision}))) bytes += undo->size();
  }
  EXPECT_LE(bytes, History::kMaxUndoBytes);
  EXPECT_FALSE(site.get("/v1/history")["revisions"][0]["can_undo"]);
}

TEST(History, AnEditOfWhatHasChangedSinceItWasReadConflicts) {
  TestSite site;
  const Json read = site.apply({acme(2)}).body["revision"];
  ASSERT_EQ(apply(site, "", customer_config("zenith", 2), read).status, 200);
  ASSERT_EQ(apply(site, "", acme(3), read).status, 200) << "only another customer has changed";
  EXPECT_EQ(apply(site, "", acme(3), read).status, 200) << "a repeat changes nothing";
  EXPECT_THAT(apply(site, "", acme(4), read).message(), HasSubstr("acme was changed in revision 4"));
  EXPECT_EQ(apply(site, "", acme(4), 99).status, 409);
  EXPECT_EQ(max_paths(site), 3);
  EXPECT_EQ(apply(site, "force=true", acme(4), read).status, 200);

  site.call("DELETE", "/v1/customers/acme");
  EXPECT_THAT(apply(site, "", acme(4), 5).message(), HasSubstr("acme was deleted in revision 6"));
}

TEST(History, AFileFromBeforeTheSiteWasDeletedDoesNotBringItBack) {
  TestSite site;
  const Json stale = site.get("/v1/config");
  ASSERT_EQ(site.call("DELETE", "/v1/site").status, 200);
  site.replace_leader();
  const Answer answer = site.call("POST", "/v1/apply", stale);
  ASSERT_EQ(answer.status, 409);
  EXPECT_THAT(answer.message(), HasSubstr("site was deleted in revision 2"));
  EXPECT_EQ(latest(site), 2);
  EXPECT_EQ(site.call("POST", "/v1/apply?force=true", stale).status, 200);
}

TEST(History, ADeletionThatHasLeftTheHistoryStillConflictsButANewCustomerDoesNot) {
  TestSite site;
  const Json read = site.apply({acme(2)}).body["revision"];
  site.call("DELETE", "/v1/customers/acme");
  for (int i = 0; i < 110; ++i) site.apply({customer_config("zenith", 2, {{"max_paths", 2 + i % 2}})});
  site.replace_leader();
  EXPECT_THAT(apply(site, "", acme(2), read).message(), HasSubstr("acme was deleted in revision 3"));
  EXPECT_EQ(apply(site, "", customer_config("new", 3), read).status, 200);
}

TEST(History, AFileFromBeforeTheDeletionsThatAreKnownCreatesNobody) {
  TestSite site({.io_nodes = 0, .hosts = 0});
  Json many;
  for (size_t i = 0; i <= History::kMaxDeletedNames; ++i) many.push_back({{"name", fmt::format("c-{}", i)}});
  many.push_back(acme(2));
  const Json read = site.call("POST", "/v1/apply", {{"customers", many}}).body["revision"];
  ASSERT_EQ(roll_back(site, 1).status, 200);
  for (int i = 0; i < 110; ++i) site.apply({customer_config("zenith", 2, {{"max_paths", 2 + i % 2}})});
  site.replace_leader();
  EXPECT_THAT(apply(site, "", acme(2), read).message(), HasSubstr("acme may have been deleted"));
  EXPECT_EQ(apply(site, "", acme(2), latest(site)).status, 200);
}

TEST(History, ShowsWhatEachRevisionDidWhateverCameAfter) {
  TestSite site({.io_nodes = 0, .hosts = 0});
  std::map<int, Json> diffs;
  Json changed_site = site_config();
  for (Random random{1}; diffs.size() < 60;) {
    const uint32_t number = 1 + static_cast<uint32_t>(random.below(4));
    Json document{{"customers", Json::array({customer_config(fmt::format("c-{}", number), number,
                                                             {{"expected_routes", 1 + diffs.size()}})})}};
    if (random.chance(0.2)) (document["site"] = changed_site)["hold_s"] = 10 + diffs.size();
    const Answer answer =
        !diffs.empty() && random.chance(0.3)
            ? site.call("POST", "/v1/rollback?diff=true", {{"to", 1 + random.below(diffs.size())}})
            : site.call("POST", "/v1/apply?diff=true", document);
    if (answer.status == 409) continue;  // a rollback past a customer that was made again
    ASSERT_EQ(answer.status, 200) << answer.body;
    diffs.emplace(answer.body["revision"], answer.body["diff"]);
  }
  for (const auto& [revision, diff] : diffs) {
    const Json shown = site.get(fmt::format("/v1/history/{}", revision))["diff"];
    EXPECT_EQ(std::multiset<Json>(shown.begin(), shown.end()), std::multiset<Json>(diff.begin(), diff.end()))
        << revision;
  }
}

TEST(History, ARetryGetsTheFirstAnswerAndDoesNotUndoWhatCameBetween) {
  TestSite site;
  const Json first = apply(site, "request_id=a", acme(2)).body;
  apply(site, "request_id=b", acme(3));
  site.replace_leader();
  EXPECT_EQ(apply(site, "request_id=a", acme(2)).body, first);
  EXPECT_EQ(max_paths(site), 3);
}

TEST(History, AnUnconfirmedChangeIsRolledBackOnTimeWhoeverLeads) {
  TestSite site;
  site.apply({acme(2)});
  ASSERT_TRUE(site.settles());
  const Json before = stored(site);
  const Time start = site.timeline.now();
  site.call("POST", "/v1/apply?confirm_within_s=30",
            {{"customers", {acme(3), customer_config("zenith", 2)}}});
  for (int i = 0; i < 2; ++i) {
    site.run_for(10s);
    site.replace_leader();
  }
  EXPECT_THAT(site.apply({acme(4)}).message(), HasSubstr("awaits"));
  EXPECT_EQ(site.call("DELETE", "/v1/customers/acme").status, 409);
  EXPECT_EQ(site.get("/v1/status")["problems"].back()["kind"], "unconfirmed");

  ASSERT_TRUE(site.within(20s, [&] { return max_paths(site) == 2; }));
  EXPECT_GE(site.timeline.now() - start, 30s);
  EXPECT_LE(site.timeline.now() - start, 30s + 2 * 2500ms)
      << "each change of leader may add its length and a second";
  EXPECT_EQ(stored(site), before);
  EXPECT_THAT(site.call("POST", "/v1/confirm").message(), HasSubstr("rolled back"));
  EXPECT_TRUE(site.settles());
}

TEST(History, WhatIsStoredOnlyOnTrialIsNotAcknowledged) {
  TestSite site;
  site.apply({acme(2), customer_config("zenith", 2)});
  const int trial = apply(site, "confirm_within_s=5", acme(3)).body["revision"];
  EXPECT_THAT(site.apply({acme(3)}).message(), HasSubstr("only on that trial"));
  EXPECT_EQ(apply(site, "confirm_within_s=60", acme(3)).status, 409);
  EXPECT_EQ(roll_back(site, trial).status, 409);
  EXPECT_EQ(site.call("POST", "/v1/restore?replace=true", site.get("/v1/backup")).status, 409);
  EXPECT_EQ(site.apply({customer_config("zenith", 2)}).status, 200) << "it outlives the trial";
  EXPECT_EQ(site.call("DELETE", "/v1/customers/nobody").status, 200);

  ASSERT_EQ(roll_back(site, trial - 1).status, 200);
  ASSERT_EQ(site.call("POST", "/v1/rollback?confirm_within_s=5", {{"to", 1}}).status, 200);
  EXPECT_EQ(site.call("DELETE", "/v1/customers/zenith").status, 409);
}

TEST(History, ADryRunIsRefusedDuringATrialButADiffIsNot) {
  TestSite site;
  apply(site, "confirm_within_s=5", acme(3));
  EXPECT_THAT(apply(site, "dry_run=true", acme(4)).message(), HasSubstr("awaits"));
  EXPECT_EQ(apply(site, "dry_run=true&diff=true", acme(4)).status, 200);
  EXPECT_EQ(apply(site, "dry_run=true", acme(3)).status, 409);
  EXPECT_EQ(site.call("POST", "/v1/rollback?dry_run=true&diff=true&confirm_within_s=5", {{"to", 1}}).status,
            409);
}

TEST(Backup, UntilItIsRestoredNothingThatRunsIsSaidNotToExist) {
  TestSite site;
  site.stage.gates_recall_terms = true;
  site.apply({acme(2)});
  ASSERT_TRUE(site.settles());
  EXPECT_THAT(site.call("DELETE", "/v1/nodes/controller-1").body.dump(), HasSubstr("is a controller"));
  site.set_etcd_back_to({});
  site.run_for(10s);
  EXPECT_THAT(site.call("DELETE", "/v1/customers/acme").body.dump(), HasSubstr("perch restore"));
  EXPECT_THAT(site.call("POST", "/v1/drain?dry_run=true", {{"nodes", {"host-0"}}}).body.dump(),
              HasSubstr("perch restore"));
}

TEST(History, ARollbackOnTrialDoesNotMakeAnUnconfirmedChangeFinal) {
  TestSite site;
  const int before = site.apply({acme(2)}).body["revision"];
  apply(site, "confirm_within_s=5", acme(3));
  EXPECT_EQ(site.call("POST", "/v1/rollback?confirm_within_s=3", {{"to", before}}).status, 409);
  site.run_for(10s);
  EXPECT_EQ(max_paths(site), 2);
}

TEST(History, ARevisionThatEtcdHasLostCannotBeReturnedTo) {
  TestSite site;
  const int kept = site.apply({acme(2)}).body["revision"];
  ASSERT_TRUE(site.settles());
  const Listing snapshot = site.etcd.list("");
  const int lost = site.apply({acme(3)}).body["revision"];
  ASSERT_TRUE(site.settles());
  site.set_etcd_back_to(snapshot);
  site.run_for(10s);
  ASSERT_GT(site.apply({acme(4)}).body["revision"], kRevisionsPerEra);
  EXPECT_THAT(roll_back(site, lost).message(), HasSubstr("etcd has lost"));
  EXPECT_EQ(max_paths(site), 4);
  EXPECT_EQ(roll_back(site, kept).status, 200);
  EXPECT_EQ(max_paths(site), 2);
}

TEST(History, AConfirmedChangeStays) {
  TestSite site;
  apply(site, "confirm_within_s=5", acme(3));
  for (int i = 0; i < 2; ++i) EXPECT_EQ(site.call("POST", "/v1/confirm").status, 200);
  site.replace_leader();
  site.run_for(10s);
  EXPECT_EQ(max_paths(site), 3);
  EXPECT_EQ(site.apply({acme(4)}).status, 200);
}

TEST(Backup, ARestoredSiteNeverGivesANewCustomerAnOldOnesTarget) {
  TestSite lost;
  lost.provision("old", 6);
  for (const char* name : {"old-0", "old-1", "old-2"})
    lost.call("DELETE", std::string("/v1/customers/") + name);
  const Json backup = lost.get("/v1/backup");

  TestSite site;
  EXPECT_EQ(site.call("POST", "/v1/apply", backup).status, 400);
  ASSERT_EQ(site.call("POST", "/v1/restore", backup).status, 200);
  EXPECT_EQ(stored(site), stored(lost));
  EXPECT_EQ(site.apply({customer_config("old-3", 10'003)}).body["unchanged"], 1)
      << "its own target is remembered";

  site.apply({customer_config("new-0", 1), customer_config("new-1", 2)});
  std::set<Json> targets;
  const Json document = site.get("/v1/config");
  for (const Json& config : document["customers"]) targets.insert(config["vpn"]["export_targets"]);
  EXPECT_EQ(targets.size(), 5);

  EXPECT_EQ(site.call("POST", "/v1/restore", backup).status, 409);
  EXPECT_EQ(site.call("POST", "/v1/restore?replace=true", backup).body["deleted"], Json({"new-0", "new-1"}));
}

}  // namespace
}  // namespace perch::controller::test
