#include <gmock/gmock.h>

#include "controller/api/patch_claim.h"
#include "controller/api/receipts.h"
#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;
using namespace std::string_literals;

// A request as a client sends it with each try.
struct Change {
  std::string method;
  std::string path;
  Json body;

  Change with_ticket(TestSite& site) const {
    return {method, path + (path.find('?') == std::string::npos ? "?" : "&") + "ticket=" + site.ticket(),
            body};
  }
  Answer send(TestSite& site) const { return site.call(method, path, body); }
};

Change apply(const Json& customer) { return {"POST", "/v1/apply", {{"customers", Json::array({customer})}}}; }
Change prune(const Json& kept) { return {"POST", "/v1/apply?prune=true", apply(kept).body}; }
Json bakery() { return customer_config("bakery", 2); }
Json acme(int max_paths) { return customer_config("acme", 1, {{"max_paths", max_paths}}); }
Change on_host(const std::string& verb) { return {"POST", "/v1/" + verb, {{"nodes", {"host-3"}}}}; }
Change move_to(const std::string& host) { return {"POST", "/v1/customers/acme/move", {{"to", host}}}; }
Change token(char digit) {
  return {"POST", "/v1/tokens", {{"name", "noc"}, {"role", "operator"}, {"sha256", std::string(64, digit)}}};
}

// All that these changes can touch.
Json state_of(TestSite& site) {
  EXPECT_TRUE(site.settles());
  Json owners;
  for (const Json& customer : site.customers()) owners.push_back(customer["owner"]);
  return {site.get("/v1/config"), site.get("/v1/drains")["drains"].size(), site.get("/v1/tokens"), owners,
          site.get("/v1/status").contains("patch")};
}

struct Pair {
  const char* name;
  Change first;
  Change later;
};

class LateRequest : public testing::TestWithParam<Pair> {
 protected:
  LateRequest() {
    EXPECT_EQ(site.apply({acme(2)}).status, 200);
    EXPECT_TRUE(site.settles());
  }

  TestSite site;
};

INSTANTIATE_TEST_SUITE_P(
    Each, LateRequest,
    testing::Values(Pair{"apply", apply(acme(3)), apply(acme(4))},
                    Pair{"apply_that_changes_nothing", apply(acme(2)), apply(acme(4))},
                    Pair{"apply_then_delete", apply(acme(3)), {"DELETE", "/v1/customers/acme"}},
                    Pair{"delete", {"DELETE", "/v1/customers/acme"}, apply(acme(4))},
                    Pair{"rollback", {"POST", "/v1/rollback", {{"to", 1}}}, apply(acme(4))},
                    Pair{"apply_then_rollback", apply(acme(3)), {"POST", "/v1/rollback", {{"to", 1}}}},
                    Pair{"prune_then_create", prune(acme(2)), apply(bakery())},
                    Pair{"apply_then_prune", apply(acme(3)), prune(bakery())},
                    Pair{"create_then_prune_that_changes_nothing", apply(bakery()), prune(acme(2))},
                    Pair{"prune_then_apply_that_changes_nothing", prune(bakery()), apply(acme(2))},
                    Pair{"rollback_then_apply_that_changes_nothing",
                         {"POST", "/v1/rollback", {{"to", 1}}},
                         apply(acme(2))},
                    Pair{"drain", on_host("drain"), on_host("undrain")},
                    Pair{"undrain", on_host("undrain"), on_host("drain")},
                    Pair{"move", move_to("host-2"), move_to("host-3")},
                    Pair{"revoke", {"DELETE", "/v1/tokens/noc"}, token('a')},
                    Pair{"claim", {"POST", "/v1/patch/mine"}, {"DELETE", "/v1/patch/mine"}}),
    [](const auto& test) { return test.param.name; });

TEST_P(LateRequest, ARepeatGetsTheFirstAnswerAndUndoesNothingUnderAnyLeader) {
  const Change first = GetParam().first.with_ticket(site);
  const Answer answer = first.send(site);
  ASSERT_EQ(answer.status, 200) << answer.body;
  ASSERT_TRUE(site.settles());
  ASSERT_EQ(GetParam().later.with_ticket(site).send(site).status, 200);
  const Json before = state_of(site);

  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
    EXPECT_EQ(first.send(site).body, answer.body);
    EXPECT_EQ(state_of(site), before);
  }
}

TEST_P(LateRequest, ATryThatWasGivenUpIsOvertakenByALaterChange) {
  const Change first = GetParam().first.with_ticket(site);
  ASSERT_EQ(GetParam().later.send(site).status, 200);
  const Json before = state_of(site);

  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
    EXPECT_EQ(first.send(site).body["error"]["code"], "overtaken");
    EXPECT_EQ(state_of(site), before);
  }
}

TEST_P(LateRequest, ATryWithoutATicketChangesNothing) {
  ASSERT_EQ(GetParam().later.send(site).status, 200);
  const Json before = state_of(site);
  site.takes_tickets = false;
  const Answer answer = GetParam().first.send(site);
  EXPECT_EQ(answer.status, 428);
  EXPECT_EQ(answer.body["error"]["code"], "ticket_required");
  EXPECT_THAT(answer.message(), HasSubstr("GET /v1/ticket"));
  EXPECT_EQ(state_of(site), before);
}

TEST(Ticket, OfTheSitesConfigIsOvertakenByTheDisablingOfABordersPeer) {
  TestSite site;
  Json config = site_config();
  config.erase("reflectors");
  config["core"]["gateways"] = {"100.64.0.1"};
  config["core"]["remote_subnets"] = {"0.0.0.0/0"};
  config["borders"] =
      Json::parse(R"({"peers": [{"address": "100.64.0.7"}, {"address": "100.64.0.8", "border": "b"}]})");
  const Change apply_site{"POST", "/v1/apply", {{"site", config}}};
  ASSERT_EQ(apply_site.send(site).status, 200);
  const Json peer{{"peer", "100.64.0.7"}};
  const std::array late{apply_site.with_ticket(site),
                        Change{"POST", "/v1/customers/border:b/enable", peer}.with_ticket(site)};
  ASSERT_EQ(site.call("POST", "/v1/customers/border:a/disable", peer).status, 200);
  for (const Change& change : late) EXPECT_EQ(change.send(site).body["error"]["code"], "overtaken");
  EXPECT_EQ(site.call("POST", "/v1/customers/border:a/disable", {{"peer", "100.64.0.8"}}).status, 404);
}

TEST(Ticket, IsNotOvertakenByAnApplyThatChangesNothingAndThatItLeavesTrue) {
  for (const Change& change :
       {Change{"POST", "/v1/confirm"}, Change{"POST", "/v1/rollback", {{"to", 2}}}, prune(acme(2))}) {
    TestSite site;
    ASSERT_EQ(apply(acme(2)).send(site).status, 200);
    const std::string trial = change.path == "/v1/confirm" ? "?confirm_within_s=60" : "";
    ASSERT_EQ(site.call("POST", "/v1/apply" + trial, apply(bakery()).body).status, 200);
    const Change first = change.with_ticket(site);
    ASSERT_EQ(apply(acme(2)).send(site).status, 200);
    EXPECT_EQ(first.send(site).status, 200) << change.path;
  }
}

Change on_trial(const Json& customer) {
  return {"POST", "/v1/apply?confirm_within_s=60", apply(customer).body};
}

class TicketOfATrial : public testing::Test {
 protected:
  TicketOfATrial() {
    EXPECT_EQ(site.apply({acme(2), bakery()}).status, 200);
    trial = on_trial(acme(3)).send(site).body["revision"];
  }

  Json try_out_bakery(int max_paths) {
    return on_trial(customer_config("bakery", 2, {{"max_paths", max_paths}})).send(site).body["revision"];
  }

  Change disable(const std::string& name) {
    return {"POST", "/v1/customers/" + name + "/disable", {{"circuit", bakery()["circuits"][0]["name"]}}};
  }

  TestSite site;
  Json trial;
};

TEST_F(TicketOfATrial, IsNotOvertakenByOtherCustomersTrialsHoweverTheyEnd) {
  const std::array changes{Change{"POST", "/v1/confirm", {{"customer", "acme"}}}.with_ticket(site),
                           Change{"POST", "/v1/confirm", {{"revision", trial}}}.with_ticket(site),
                           Change{"POST", "/v1/rollback", {{"only", trial}}}.with_ticket(site),
                           disable("acme").with_ticket(site)};
  ASSERT_EQ(site.call("POST", "/v1/confirm", {{"revision", try_out_bakery(3)}}).status, 200);
  ASSERT_EQ(site.call("POST", "/v1/rollback", {{"only", try_out_bakery(4)}}).status, 200);
  for (const Change& change : changes) EXPECT_EQ(change.send(site).status, 200) << change.path << change.body;
}

TEST_F(TicketOfATrial, ConfirmsNoTrialThatBeganAfterIt) {
  const std::array late{Change{"POST", "/v1/confirm", {{"customer", "acme"}}}.with_ticket(site),
                        Change{"POST", "/v1/confirm"}.with_ticket(site)};
  ASSERT_EQ(site.call("POST", "/v1/confirm").status, 200);
  ASSERT_EQ(on_trial(acme(4)).send(site).status, 200);
  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
    for (const Change& change : late) EXPECT_EQ(change.send(site).body["error"]["code"], "overtaken");
  }
}

TEST_F(TicketOfATrial, IsOvertakenByItsConfirmationIfItWouldUndoThat) {
  const std::array late{apply(acme(2)).with_ticket(site), prune(bakery()).with_ticket(site),
                        Change{"POST", "/v1/rollback", {{"only", trial}}}.with_ticket(site),
                        Change{"POST", "/v1/rollback", {{"customer", "acme"}}}.with_ticket(site),
                        Change{"POST", "/v1/rollback", {{"to", 2}}}.with_ticket(site)};
  ASSERT_EQ(site.call("POST", "/v1/confirm", {{"revision", trial}}).status, 200);
  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
    for (const Change& change : late)
      EXPECT_EQ(change.send(site).body["error"]["code"], "overtaken") << change.path << change.body;
  }
}

TEST_F(TicketOfATrial, IsOvertakenByItsRollbackIfItWouldUndoThat) {
  const Change late = apply(acme(3)).with_ticket(site);
  ASSERT_EQ(site.call("POST", "/v1/rollback", {{"only", trial}}).status, 200);
  EXPECT_EQ(late.send(site).body["error"]["code"], "overtaken");
}

TEST(Ticket, LeavesInItsReceiptWhatALeaderOfTheLastReleaseLooksFor) {
  TestSite site;
  for (const Change& change : {prune(acme(2)), prune(acme(2)), apply(acme(2))}) {
    ASSERT_EQ(change.send(site).status, 200);
    const Stored stored = *decode_state(site.etcd.list(keys::kState));
    EXPECT_THAT(std::ranges::max(stored.receipts, {}, &ReceiptRecord::ticket).subjects,
                testing::IsSupersetOf({"the config", "customer acme"}));
  }
}

TEST(Ticket, ListsInItsReceiptExactlyWhatTheLastReleaseTellsARepeatBy) {
  TestSite site;
  const auto expect_listed = [&](const Change& change, const Subjects& listed) {
    ASSERT_EQ(change.send(site).status, 200) << change.path;
    const Stored stored = *decode_state(site.etcd.list(keys::kState));
    EXPECT_EQ(std::ranges::max(stored.receipts, {}, &ReceiptRecord::ticket).subjects, listed) << change.path;
  };
  const Change trial{"POST", "/v1/apply?confirm_within_s=60", apply(acme(4)).body};
  for (const Change& change : {prune(acme(2)), apply(acme(2)), trial})
    expect_listed(change, {"the config", "customer acme"});
  for (const Change& change : {Change{"POST", "/v1/confirm"}, Change{"POST", "/v1/rollback", {{"to", 2}}},
                               Change{"POST", "/v1/restore?replace=true", site.get("/v1/backup")}})
    expect_listed(change, {"the whole config", "the config"});
}

TEST(Ticket, ForABordersPeerIsAboutTheSiteAndWhatTheLastReleaseFilesItUnder) {
  const Scope scope = scope_of({.method = "POST", .path = "/v1/customers/border:a/disable"});
  EXPECT_THAT(scope.named, testing::UnorderedElementsAre("the site", "customer border:a"));
}

TEST(Ticket, OfAnUnlistedKindOfRequestIsAboutEverything) {
  for (const char* path : {"/v1/novelty", "/v1/customers/acme/novelty"})
    EXPECT_EQ(scope_of({.method = "POST", .path = path}).named, Subjects{kEverything});
}

TEST(Ticket, IsNotNeededForADryRun) {
  TestSite site;
  site.takes_tickets = false;
  EXPECT_EQ(site.call("POST", "/v1/apply?dry_run=true", apply(acme(2)).body).status, 200);
  EXPECT_EQ(site.call("POST", "/v1/apply?dry_run=false", apply(acme(2)).body).status, 428);
  EXPECT_EQ(site.call("GET", "/v1/customers/acme").status, 404);
}

TEST(Ticket, ARepeatedFenceSparesTheNodesNextProcess) {
  TestSite site;
  site.provision("c", 2);
  site.isolate({"host-3"});
  const Change fence = on_host("fence").with_ticket(site);
  site.run_for(2s);
  ASSERT_EQ(fence.send(site).status, 200);
  site.power_off("host-3");
  site.heal();
  site.start("host-3");
  ASSERT_TRUE(site.within(10s, [&] { return site.node("host-3")["state"] == "up"; }));

  site.isolate({"host-3"});
  site.run_for(2s);
  EXPECT_EQ(fence.send(site).status, 200);
  EXPECT_EQ(site.node("host-3")["state"], "silent");
}

TEST(Ticket, OutlivesItsLeaderAndChangesOfOtherThings) {
  TestSite site;
  const Change change = apply(acme(3)).with_ticket(site);
  site.provision("c", 2);
  site.replace_leader();
  ASSERT_EQ(site.post("drain", {"host-3"}).status, 200);
  EXPECT_EQ(change.send(site).body["created"], Json::array({"acme"}));
}

TEST(Ticket, IsVoidOnceWhatFollowedItIsForgotten) {
  TestSite site({.controllers = 3, .io_nodes = 1, .hosts = 4});
  const Change drain = on_host("drain").with_ticket(site);
  ASSERT_EQ(on_host("undrain").send(site).status, 200);
  for (size_t i = 0; i < Receipts::kMaxKept; ++i) site.call("DELETE", "/v1/nodes/nobody");
  site.replace_leader();
  EXPECT_THAT(drain.send(site).message(), HasSubstr("too old"));
  EXPECT_EQ(on_host("drain").with_ticket(site).send(site).status, 200);
}

TEST(Ticket, ServesNoOtherChangeOfTheSameThingAndLength) {
  TestSite site;
  const Change change = apply(acme(2)).with_ticket(site);
  const Json first = change.send(site).body;
  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
    EXPECT_THAT(site.call("POST", change.path, apply(acme(3)).body).message(), HasSubstr("another change"));
    EXPECT_THAT(site.call("POST", change.path + "&confirm_within_s=60", change.body).message(),
                HasSubstr("another change"));
    EXPECT_EQ(change.send(site).body["revision"], first["revision"]);
  }
}

TEST(Ticket, ServesOneChangeAndCannotBeMadeUp) {
  TestSite site;
  const Change drain = on_host("drain").with_ticket(site);
  ASSERT_EQ(drain.send(site).status, 200);
  EXPECT_THAT(site.call("POST", drain.path, {{"nodes", {"host-2"}}}).message(), HasSubstr("another change"));
  const std::string generation = site.get("/v1/status")["generation"].dump();
  for (const std::string& ticket : {""s, "7"s, "1.x"s, generation + ".99999"})
    EXPECT_EQ(site.call("POST", "/v1/undrain?ticket=" + ticket, drain.body).status, 400) << ticket;
  EXPECT_EQ(site.get("/v1/drains")["drains"].size(), 1);
}

TEST(Ticket, IsNotUsedUpByAnotherToken) {
  TestSite site({.admin_token = "admin"});
  const Json noc{{"name", "noc"}, {"role", "operator"}, {"sha256", security::hash_token("noc")}};
  ASSERT_EQ(site.call("POST", "/v1/tokens", noc).status, 200);
  const std::string ticket = "?ticket=" + site.ticket();
  site.token = "noc";
  ASSERT_EQ(site.call("DELETE", "/v1/patch/nobody" + ticket).status, 200);
  site.token = "admin";
  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader())
    EXPECT_EQ(site.call("DELETE", "/v1/tokens/noc" + ticket).body["deleted"], true);
}

TEST(PatchClaim, KeepsASecondPatchOutThroughAnElectionUntilItIsGivenBack) {
  TestSite site;
  ASSERT_EQ(site.call("POST", "/v1/patch/first", {{"note", "process 7"}}).status, 200);
  for (int round = 0; round < 3; ++round) {
    site.run_for(PatchClaim::kLapse / 2);
    site.replace_leader();
    EXPECT_THAT(site.call("POST", "/v1/patch/second").message(), HasSubstr("process 7"));
    EXPECT_EQ(site.call("POST", "/v1/patch/second/renew").status, 409);
    EXPECT_EQ(site.call("DELETE", "/v1/patch/second").body["deleted"], false);
    EXPECT_EQ(site.call("POST", "/v1/patch/first/renew").status, 200);
  }
  EXPECT_EQ(site.call("DELETE", "/v1/patch/first").body["deleted"], true);
  EXPECT_EQ(site.call("POST", "/v1/patch/second").status, 200);
}

TEST(PatchClaim, DoesNotLapseWhileACommandMayYetRestartANode) {
  for (const std::string node : {"host-0", "controller-2"}) {
    TestSite site;
    const Json commands{{"nodes", Names{node}}};
    ASSERT_EQ(site.call("POST", "/v1/patch/first").status, 200);
    EXPECT_EQ(site.call("POST", "/v1/patch/second/commands", commands).status, 409);
    ASSERT_EQ(site.call("POST", "/v1/patch/first/commands", commands).status, 200);
    if (site.leader() != node) site.replace_leader();
    site.run_for(3 * PatchClaim::kLapse);
    EXPECT_THAT(site.call("POST", "/v1/patch/second").message(), HasSubstr("may yet restart " + node));

    site.machine(node).kill();
    site.start(node);
    site.run_for(PatchClaim::kLapse + 5s);
    EXPECT_EQ(site.call("POST", "/v1/patch/first/commands", commands).status, 409);
    EXPECT_EQ(site.call("POST", "/v1/patch/second").status, 200);
  }
}

TEST(PatchClaim, CannotBeGivenBackWhileACommandMayYetRestartAController) {
  TestSite site;
  ASSERT_EQ(site.call("POST", "/v1/patch/first").status, 200);
  ASSERT_EQ(site.call("POST", "/v1/patch/first/commands", {{"nodes", Names{"controller-2"}}}).status, 200);
  EXPECT_EQ(site.call("DELETE", "/v1/patch/first").body["deleted"], false);
  site.run_for(3 * PatchClaim::kLapse);
  EXPECT_THAT(site.call("POST", "/v1/patch/second").message(), HasSubstr("may yet restart controller-2"));

  site.machine("controller-2").kill();
  site.start("controller-2");
  site.run_for(5s);
  EXPECT_EQ(site.call("DELETE", "/v1/patch/first").body["deleted"], true);
}

TEST(PatchClaim, LapsesWithItsTokenThoughAnotherTakesTheName) {
  TestSite site({.admin_token = "admin"});
  const auto create = [&](const char* token) {
    const Json body{{"name", "noc"}, {"role", "operator"}, {"sha256", security::hash_token(token)}};
    return site.call("POST", "/v1/tokens", body).status;
  };
  ASSERT_EQ(create("old"), 200);
  site.token = "old";
  ASSERT_EQ(site.call("POST", "/v1/patch/first").status, 200);
  ASSERT_EQ(site.call("POST", "/v1/patch/first/commands", {{"nodes", Names{"host-0"}}}).status, 200);
  site.token = "admin";
  ASSERT_EQ(site.call("DELETE", "/v1/tokens/noc").status, 200);
  ASSERT_EQ(create("new"), 200);
  site.run_for(1s);
  site.replace_leader();
  site.run_for(PatchClaim::kLapse + 5s);
  EXPECT_EQ(site.call("POST", "/v1/patch/second").status, 200);
}

TEST(PatchClaim, IsGivenBackByForceThoughAControllerHasNotReturned) {
  TestSite site;
  ASSERT_EQ(site.call("POST", "/v1/patch/first").status, 200);
  ASSERT_EQ(site.call("POST", "/v1/patch/first/commands", {{"nodes", Names{"controller-2"}}}).status, 200);
  site.power_off("controller-2");
  site.run_for(5s);
  EXPECT_EQ(site.call("DELETE", "/v1/patch/first?force=true").body["deleted"], true);
  EXPECT_EQ(site.call("POST", "/v1/patch/second").status, 200);
}

TEST(PatchClaim, KeepsANodeDrainedFromItsCommandUntilThePatchIsThroughWithIt) {
  TestSite site;
  const Json for_patch{{"nodes", Names{"host-0"}}, {"for_patch", true}};
  ASSERT_EQ(site.call("POST", "/v1/patch/first").status, 200);
  ASSERT_EQ(site.call("POST", "/v1/drain", for_patch).status, 200);
  ASSERT_EQ(site.call("POST", "/v1/patch/first/commands", {{"nodes", Names{"host-0"}}}).status, 200);
  ASSERT_EQ(site.post("drain", {"host-0", "host-1"}).status, 200);
  EXPECT_THAT(site.post("undrain", {"host-1", "host-0"}).message(), HasSubstr("may yet restart host-0"));
  EXPECT_TRUE(site.node("host-1").contains("drain"));

  site.machine("host-0").kill();
  site.start("host-0");
  site.run_for(1s);
  site.replace_leader();
  EXPECT_EQ(site.post("undrain", {"host-0"}).status, 409) << "that need not have been the command's work";

  ASSERT_EQ(site.call("POST", "/v1/undrain", for_patch).status, 200);
  EXPECT_TRUE(site.node("host-0").contains("drain"));
  EXPECT_EQ(site.post("undrain", {"host-1", "host-0"}).status, 200);
}

TEST(PatchClaim, LastsWhileItIsRenewedAndThenLapsesForGood) {
  TestSite site;
  ASSERT_EQ(site.call("POST", "/v1/patch/first").status, 200);
  for (int round = 0; round < 3; ++round) {
    site.run_for(PatchClaim::kLapse - 2s);
    EXPECT_EQ(site.call("POST", "/v1/patch/first/renew").status, 200);
  }
  site.run_for(PatchClaim::kLapse + 1s);
  site.replace_leader();
  EXPECT_EQ(site.call("POST", "/v1/patch/first/renew").status, 409);
  EXPECT_EQ(site.call("POST", "/v1/patch/second").status, 200);
}

}  // namespace
}  // namespace perch::controller::test
