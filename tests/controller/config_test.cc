#include <gmock/gmock.h>

#include "config/document.h"
#include "controller/catalog/claims.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Json config_of(TestSite& site, const std::string& name) {
  return site.get("/v1/customers/" + name)["config"];
}

TEST(Config, GivesEachCustomerAnIdentityAndATargetOfItsOwn) {
  TestSite site;
  site.provision("branch", 50);
  std::set<std::string> values;
  const Json document = site.get("/v1/config");
  for (const Json& config : document["customers"]) {
    for (const auto& item : config["identity"].items()) values.insert(item.key() + item.value().dump());
    values.insert(config["vpn"]["export_targets"].dump());
  }
  EXPECT_EQ(values.size(), 50 * 5);
}

TEST(Config, SitesWithDifferentNumbersHandOutDifferentValues) {
  TestSite one;
  TestSite other;
  Json config = site_config();
  config["number"] = 4;
  ASSERT_EQ(other.call("POST", "/v1/apply", {{"site", config}}).status, 200);
  one.provision("acme", 1);
  other.provision("acme", 1);
  const Json a = config_of(one, "acme-0");
  const Json b = config_of(other, "acme-0");
  for (const char* key : {"mac", "rd", "label"}) EXPECT_NE(a["identity"][key], b["identity"][key]);
  EXPECT_NE(a["vpn"], b["vpn"]);
}

TEST(Config, ARepeatChangesNothingAndNeitherDoesWhatWasPrinted) {
  TestSite site;
  Json acme = customer_config("acme", 1);
  acme["neighbours"][0]["md5_password"] = "sesame";
  const Json first = site.apply({acme}).body;
  EXPECT_EQ(site.apply({acme}).body["revision"], first["revision"]);

  const Json printed = site.get("/v1/config");
  EXPECT_THAT(printed.dump() + config_of(site, "acme").dump(), testing::Not(HasSubstr("sesame")));
  EXPECT_EQ(site.call("POST", "/v1/apply", printed).body["unchanged"], 1);
  ASSERT_TRUE(site.settles());
  const auto& held = site.scripted(site.customer("acme")["owner"])->held();
  EXPECT_EQ(held.begin()->second.config.customer.neighbours[0].md5_password, "sesame");
}

TEST(Config, OneBadCustomerKeepsTheWholeDocumentOut) {
  TestSite site;
  ASSERT_EQ(site.apply({customer_config("acme", 1)}).status, 200);
  const Json identity = config_of(site, "acme")["identity"];
  const auto with = [](const Json& fields) { return customer_config("bad", 3, {{"identity", fields}}); };
  const std::vector<std::pair<Json, std::string>> cases{
      {customer_config("bad", 1), "circuits[0].vni: 1 belongs to customer acme"},
      {customer_config("bad", 2), "circuits[0].vni"},
      {customer_config("bad", 100), "circuits[0].vni: 100 is the core circuit's"},
      {with({{"address", identity["address"]}}), "identity.address"},
      {with({{"mac", identity["mac"]}}), "identity.mac"},
      {with({{"rd", identity["rd"]}}), "identity.rd"},
      {with({{"label", identity["label"]}}), "identity.label"},
      {with({{"address", "100.64.0.1"}}), "identity.address: 100.64.0.1 is a reflector's"},
      {with({{"address", "10.9.9.9"}}), "identity.address: 10.9.9.9 is outside"},
      {customer_config("acme", 1, {{"identity", {{"label", 99}}}}), "identity.label: cannot change"},
      {customer_config("bad", 3, {{"colour", "red"}}), "colour"},
  };
  const Json before = site.get("/v1/config");
  for (const auto& [bad, expected] : cases) {
    const Answer answer = site.apply({customer_config("good", 2), bad});
    ASSERT_EQ(answer.status, 400) << expected;
    EXPECT_THAT(answer.message(), HasSubstr("customers[1]." + expected));
    EXPECT_GT(answer.body["error"]["line"], 1);
  }
  EXPECT_EQ(site.get("/v1/config"), before);
  EXPECT_EQ(site.apply({customer_config("other", 2)}).status, 200)
      << "a refused document left a claim behind";
  EXPECT_EQ(site.apply({customer_config("thief", 1)}).status, 400) << "a refused document dropped a claim";
}

TEST(Config, NoClientCanTakeWhatAnotherSiteHandsOut) {
  TestSite site;
  ASSERT_TRUE(site.settles());
  const auto apply = [&](const Json& identity) {
    return site.apply({customer_config("acme", 1, {{"identity", identity}})});
  };
  const auto rd_of_site = [](uint32_t number) {
    return fmt::format("64500:{}", (1u << 31) + (number << 23) + 7);
  };
  EXPECT_THAT(apply({{"rd", rd_of_site(4)}}).message(), HasSubstr("is one that site number 4 hands out"));
  EXPECT_THAT(apply({{"address", "100.64.1.7"}}).message(),
              HasSubstr("outside the site's sandbox_addresses"));
  EXPECT_EQ(apply({{"rd", rd_of_site(site_config()["number"])}, {"address", "100.64.200.7"}}).status, 200);
}

TEST(Config, ACustomerKeepsItsAddressWhenThePoolMovesAwayEvenThroughARollback) {
  TestSite site;
  ASSERT_EQ(site.apply({customer_config("acme", 1)}).status, 200);
  Json config = site_config();
  config["core"]["sandbox_addresses"] = "100.64.1.0/24";
  ASSERT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 200);
  Json acme = config_of(site, "acme");
  acme["max_paths"] = 2;
  const Json revision = site.apply({acme}).body.at("revision");

  ASSERT_EQ(site.call("DELETE", "/v1/customers/acme").status, 200);
  ASSERT_EQ(site.call("POST", "/v1/rollback", {{"to", revision}}).status, 200);
  EXPECT_EQ(config_of(site, "acme"), acme);
}

TEST(Config, AWholeSiteIsStoredInOneTransaction) {
  TestSite site({.io_nodes = 6, .hosts = 44});
  site.provision("branch", 2500);
  std::set<StoreRevision> revisions;
  const Listing stored = site.etcd.list("perch/state/customer/");
  for (const Entry& entry : stored.entries) revisions.insert(entry.modified);
  EXPECT_EQ(stored.entries.size(), 2500);
  EXPECT_EQ(revisions.size(), 1);
}

TEST(Config, ADryRunStoresNothingAndAMisspeltOneIsRefused) {
  TestSite site;
  const Json document{{"customers", {customer_config("acme", 1)}}};
  EXPECT_EQ(site.call("POST", "/v1/apply?dry_run=true", document).body["created"], Json{"acme"});
  EXPECT_EQ(site.call("POST", "/v1/apply?dryrun=true", document).status, 400);
  EXPECT_EQ(site.call("GET", "/v1/customers/acme").status, 404);
}

TEST(Config, SaysWhenThePoolOfAddressesRunsOut) {
  TestSite site;
  Json config = site_config();
  config["core"]["sandbox_addresses"] = "100.64.1.0/31";
  ASSERT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 200);
  site.provision("branch", 2);
  EXPECT_THAT(site.apply({customer_config("late", 1)}).message(), HasSubstr("none is left in 100.64.1.0/31"));
}

TEST(Config, AChangeOfTheSiteReachesEveryMember) {
  TestSite site;
  site.provision("branch", 10);
  Json config = site_config();
  config["hold_s"] = 30;
  ASSERT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).body["site"], "changed");
  ASSERT_TRUE(site.settles());
  for (const auto& [incarnation, node] : site.stage.nodes) {
    for (const auto& [id, holding] : node->held()) EXPECT_EQ(holding.config.site.hold_s, 30);
  }
  config["core"]["vni"] = 10'000;
  EXPECT_THAT(site.call("POST", "/v1/apply", {{"site", config}}).message(), HasSubstr("customer branch-0"));
}

TEST(Config, StoredAndInEffectDifferUntilTheOwnerHasHeard) {
  TestSite site;
  site.provision("acme", 1);
  site.cut(site.names("controller"), {site.customer("acme-0")["owner"]});
  ASSERT_EQ(site.apply({customer_config("acme-0", 10'000, {{"max_paths", 2}})}).status, 200);
  site.run_for(3s);
  EXPECT_LT(site.customer("acme-0")["revision_in_effect"], site.customer("acme-0")["revision"]);
  site.heal();
  EXPECT_TRUE(site.settles());
}

TEST(Config, ADeletedCustomerLeavesEvenANodeThatWasAway) {
  TestSite site;
  site.provision("acme", 1);
  const std::string shadow = site.customer("acme-0")["shadow"];
  site.isolate({shadow});
  EXPECT_EQ(site.call("DELETE", "/v1/customers/acme-0").body["deleted"], true);
  EXPECT_EQ(site.call("DELETE", "/v1/customers/acme-0").body["deleted"], false);
  site.machine(site.leader()).kill();
  site.run_for(3s);
  site.heal();
  site.run_for(3s);
  for (const auto& [incarnation, node] : site.stage.nodes) EXPECT_TRUE(node->held().empty());
}

TEST(Config, AVniIsNotGivenAgainWhileAGateMayStillUseIt) {
  TestSite site;
  site.provision("acme", 1);
  site.cut(site.names("controller"), {site.customer("acme-0")["gate"]});
  ASSERT_EQ(site.call("DELETE", "/v1/customers/acme-0").status, 200);
  site.machine(site.leader()).kill();

  const Answer early = site.apply({customer_config("heir", 10'000)});
  EXPECT_EQ(early.status, 409);
  EXPECT_THAT(early.message(), HasSubstr("VNI 10000 was customer acme-0's"));
  site.heal();
  EXPECT_EQ(site.apply({customer_config("heir", 10'000)}).status, 200);
}

TEST(Config, TheCoreVniDoesNotChangeWhileAGateMayStillUseIt) {
  TestSite site;
  site.provision("acme", 1);
  Json config = site_config();
  config["core"]["vni"] = 200;
  site.cut(site.names("controller"), {site.customer("acme-0")["gate"]});
  EXPECT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 400);
  ASSERT_EQ(site.call("DELETE", "/v1/customers/acme-0").status, 200);
  EXPECT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 409);
  site.heal();
  EXPECT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 200);
}

TEST(Config, ShowIsAnsweredByTheOwner) {
  TestSite site;
  site.provision("acme", 1);
  const Json answer = site.get("/v1/customers/acme-0/show/routes?view=received&limit=5");
  EXPECT_EQ(answer["host"], site.customer("acme-0")["owner"]);
  EXPECT_EQ(answer["arguments"], Json({{"view", "received"}, {"limit", 5}}));
}

TEST(Config, BadRequestsAreToldWhatIsWrong) {
  TestSite site;
  site.provision("acme", 1);
  EXPECT_EQ(site.call("GET", "/v1/nothing").status, 404);
  EXPECT_EQ(site.post("drain", {"host-0", "host-9"}).status, 404);
  EXPECT_EQ(site.post("drain", {"controller-0"}).status, 400);
  EXPECT_EQ(site.call("POST", "/v1/drain", {{"nodes", {1, 2}}}).status, 400);
  EXPECT_EQ(site.call("POST", "/v1/drain", Json::array()).status, 400);
  EXPECT_EQ(site.call("POST", "/v1/customers/acme-0/move", {{"too", "host-1"}}).status, 400);
  EXPECT_EQ(site.call("DELETE", "/v1/site").status, 409);
  EXPECT_EQ(site.call("DELETE", "/v1/nodes/host-0").status, 409);
  EXPECT_TRUE(site.get("/v1/drains")["drains"].empty());
}

TEST(Config, TensOfThousandsOfNewCustomersGetTheirNumbersQuickly) {
  const config::Site site = *config::parse_document(Json{{"site", site_config()}}.dump())->site;
  Claims claims;
  std::set<config::Label> labels;
  const std::clock_t began_at = std::clock();
  for (uint32_t id = 1; id <= 32'000; ++id) {
    config::Customer customer{.name = fmt::format("c-{}", id)};
    ASSERT_FALSE(claims.complete(customer.identity, CustomerId{id}, site));
    ASSERT_TRUE(labels.insert(*customer.identity.label).second);
    claims.add(customer);
  }
  EXPECT_LT(std::clock() - began_at, 10 * CLOCKS_PER_SEC);  // a twentieth of a second, unless sanitized
}

}  // namespace
}  // namespace perch::controller::test
