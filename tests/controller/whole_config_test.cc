// A rollback and a lapsed trial meet the same rules as an apply, and a renaming changes nothing that is
// matched.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "controller/catalog/partners_prefixes.h"
#include "controller/store/records.h"
#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Json in_vpn(const std::string& name, const std::string& tenant, const std::string& target) {
  return {{"name", name},
          {"tenant", tenant},
          {"vpn", {{"import_targets", {target}}, {"export_targets", {target}}}}};
}

Json taking(const std::string& tenant, const char* key, const Json& addresses) {
  return {{"match", {{"tenants", {tenant}}, {key, addresses}}}};
}

Json rejecting(const std::string& tenant) {
  return {{"match", {{"tenants", {tenant}}}}, {"action", "reject"}};
}

// Shares 64500:10 with everybody. With no terms it has no policy.
Json service(const std::vector<Json>& terms, const std::string& name = "service") {
  Json customer = in_vpn(name, name, name == "service" ? "64500:10" : "64500:11");
  customer["vpn"]["shared_targets"] = {{{"target", customer["vpn"]["import_targets"][0]}, {"with", {"*"}}}};
  if (terms.empty()) return customer;
  customer["vpn"]["import_policy"] = "whose";
  customer["policies"] = Json::array({{{"name", "whose"}, {"terms", terms}}});
  return customer;
}

Json site_where_south_has(const Names& prefixes) {
  Json site = site_config();
  site["shared"]["prefix_lists"] = Json::array({{{"name", "souths"}, {"prefixes", prefixes}}});
  return site;
}

class WholeConfig : public testing::Test, protected TestSite {
 protected:
  WholeConfig() : TestSite({.admin_token = "admin"}) {}

  Answer store(const Json& document, const std::string& query = "force=true") {
    return call("POST", "/v1/apply?" + query, document);
  }
  Json accept(const Answer& answer) {
    EXPECT_EQ(answer.status, 200) << answer.body;
    return answer.body.value("revision", Json());
  }
  Json try_out(const Json& customer) {
    return accept(store({{"customers", {customer}}}, "confirm_within_s=10"));
  }
  Answer roll_back(const Json& how) { return call("POST", "/v1/rollback", how); }
  Answer rename(const std::string& from, const std::string& to, const std::string& query = "comment=") {
    return call("POST", "/v1/tenants/" + from + "/rename?" + query, {{"to", to}});
  }
  Json config_of(const std::string& name) { return get("/v1/customers/" + name)["config"]; }
  Json first_tenants_of_service() {
    return config_of("service")["policies"][0]["terms"][0]["match"]["tenants"];
  }
  void stop_a_follower() {
    power_off(leader() == "controller-0" ? "controller-1" : "controller-0");
    run_for(3s);
  }

  // All that nodes are sent.
  std::pair<std::optional<config::Site>, std::vector<config::Customer>> stored_config() {
    const Stored stored = *decode_state(etcd.list(keys::kState));
    std::vector<config::Customer> customers;
    for (const auto& [id, record] : stored.customers) customers.push_back(record.config);
    return {stored.catalog.site, customers};
  }

  const Json norths = taking("north", "prefixes", {"10.13.0.0/16"});
  const Json souths = taking("south", "prefix_list", "shared/souths");
  const Json anybodys{{"match", {{"tenants", {"*"}}}}};
};

// ---- Ways back

using GoingBack = WholeConfig;

TEST_F(GoingBack, OfOneCustomerGivesNoPrefixToTwoPartners) {
  const Json first = accept(
      store({{"site", site_where_south_has({"10.12.0.0/16"})}, {"customers", {service({norths, souths})}}}));
  const Json second = accept(apply({service({souths})}));
  accept(store({{"site", site_where_south_has({"10.13.0.0/16"})}}));
  for (const Json& how : {Json{{"customer", "service"}}, Json{{"only", second}}})
    EXPECT_THAT(roll_back(how).message(), HasSubstr("lets both north and south announce"));
  accept(roll_back({{"to", first}}));
}

TEST_F(GoingBack, OfTheSiteAloneGivesNoPrefixToTwoPartners) {
  accept(store({{"site", site_where_south_has({"10.13.0.0/16"})}, {"customers", {service({souths})}}}));
  const Json second = accept(store({{"site", site_where_south_has({"10.12.0.0/16"})}}));
  accept(apply({service({norths, souths})}));
  EXPECT_THAT(roll_back({{"only", second}}).message(), HasSubstr("lets both north and south announce"));
}

TEST_F(GoingBack, OfATrialKeepsItsPrefixFromAnotherPartner) {
  accept(
      store({{"site", site_where_south_has({"10.12.0.0/16"})}, {"customers", {service({norths, souths})}}}));
  try_out(service({souths}));
  EXPECT_THAT(store({{"site", site_where_south_has({"10.13.0.0/16"})}}).message(),
              HasSubstr("its rollback would fail with: service.vpn.import_policy: lets both"));
  accept(store({{"site", site_where_south_has({"10.14.0.0/16"})}}));
}

TEST_F(GoingBack, BringsNoNeighbourIntoTheSitesAs) {
  Json acme = customer_config("acme", 1000);
  Json site = site_config();
  site["asn"] = acme["neighbours"][0]["asn"];
  accept(apply({acme}));
  acme["neighbours"][0]["asn"] = 65099;
  accept(apply({acme}));
  accept(store({{"site", site}}));
  EXPECT_THAT(roll_back({{"customer", "acme"}}).message(), HasSubstr("is the site's own AS"));
}

TEST_F(GoingBack, MayLeadToAProblemThatWasStoredButToNoMore) {
  const Json open{{"match", {{"prefix_list", "shared/souths"}}}};
  accept(store({{"site", site_where_south_has({"10.12.0.0/16"})}, {"customers", {service({souths})}}}));
  Json backup = get("/v1/backup");
  backup["customers"][0].update(service({open}));
  accept(call("POST", "/v1/restore?replace=true", backup));
  const Json stored = config_of("service");

  try_out(service({souths}));
  accept(apply({customer_config("acme", 1000)}));
  EXPECT_THAT(store({{"site", site_where_south_has({"10.0.0.0/8"})}}).message(),
              HasSubstr("cannot be opened further"));
  run_for(12s);
  EXPECT_EQ(config_of("service"), stored);

  const Json closed = accept(apply({service({souths})}));
  accept(store({{"site", site_where_south_has({"10.0.0.0/8"})}}));
  EXPECT_THAT(roll_back({{"only", closed}}).message(), HasSubstr("lets all partners"));
  accept(store({{"site", site_where_south_has({"10.12.0.0/16"})}}));
  accept(roll_back({{"only", closed}}));
}

TEST_F(GoingBack, ToALaterFormatDoesNotWaitForAController) {
  const Json aggregating = customer_config("acme", 1000, {{"aggregates", {"10.64.0.0/16"}}});
  accept(apply({aggregating}));
  const Json backup = get("/v1/backup");
  try_out(customer_config("acme", 1000));
  stop_a_follower();
  run_for(10s);
  EXPECT_TRUE(config_of("acme").contains("aggregates"));
  accept(apply({customer_config("acme", 1000)}));
  accept(roll_back({{"customer", "acme"}}));
  accept(apply({customer_config("acme", 1000)}));
  accept(call("POST", "/v1/restore?replace=true", backup));
}

class SwitchedOnTrial : public WholeConfig {
 protected:
  // The bank's circuit and router are shut down. Returns them after `verb` and the lapse.
  Json after_lapse(bool is_shut, const std::string& tenant, uint32_t vni, const std::string& verb) {
    const auto office = [&](const std::string& of, uint32_t on) {
      Json customer = customer_config("office", on, {{"tenant", of}});
      customer["circuits"][0]["shutdown"] = customer["neighbours"][0]["shutdown"] = is_shut;
      return customer;
    };
    const Json tried = office(tenant, vni);
    accept(apply({office("bank", 1000)}));
    EXPECT_TRUE(settles());
    try_out(tried);
    accept(call("POST", "/v1/customers/office/" + verb, {{"circuit", tried["circuits"][0]["name"]}}));
    accept(call("POST", "/v1/customers/office/" + verb, {{"peer", tried["neighbours"][0]["address"]}}));
    run_for(15s);
    const Json config = config_of("office");
    EXPECT_EQ(config["tenant"], "bank");
    EXPECT_EQ(config["circuits"][0]["vni"], 1000);
    return {config["circuits"][0].value("shutdown", false), config["neighbours"][0].value("shutdown", false)};
  }
};

TEST_F(SwitchedOnTrial, ABuyersEnableLeavesTheSellerShutDown) {
  EXPECT_EQ(after_lapse(true, "florist", 1000, "enable"), Json({true, true}));
}

TEST_F(SwitchedOnTrial, ABuyersDisableLeavesTheSellerRunning) {
  EXPECT_EQ(after_lapse(false, "florist", 1000, "disable"), Json({false, false}));
}

TEST_F(SwitchedOnTrial, AnEnableOpensNoOtherVni) {
  EXPECT_EQ(after_lapse(true, "bank", 1001, "enable"), Json({true, true}));
}

TEST_F(WholeConfig, ANewCustomerIsGivenNoPairOfBordersThatIsOnTrial) {
  Json site = site_config();
  site.erase("reflectors");
  site["core"].update({{"gateways", {"100.64.0.1"}}, {"remote_subnets", {"0.0.0.0/0"}}});
  accept(store({{"site", site}, {"customers", {customer_config("acme", 1000)}}}));
  ASSERT_TRUE(settles());
  site["borders"]["pairs"] = 2;
  accept(store({{"site", site}}, "confirm_within_s=30"));
  ASSERT_TRUE(settles());
  accept(apply({customer_config("bolt", 1001)}));
  EXPECT_FALSE(config_of("bolt").contains("border_pair"));
}

TEST_F(WholeConfig, ADeletedOrSoldCustomersTokenIsRevoked) {
  accept(apply({customer_config("acme", 1000), customer_config("bolt", 1001)}));
  for (const std::string name : {"acme", "bolt"}) {
    accept(call(
        "POST", "/v1/tokens",
        {{"name", name}, {"role", "customer"}, {"customer", name}, {"sha256", security::hash_token(name)}}));
  }
  accept(call("DELETE", "/v1/customers/acme"));
  accept(apply({customer_config("bolt", 1001, {{"tenant", "buyer"}})}));
  for (const char* name : {"acme", "bolt"}) {
    token = name;
    EXPECT_EQ(call("GET", "/v1/whoami").status, 401) << name;
  }
}

TEST_F(WholeConfig, AServiceOfAnEarlierReleaseTakesNoAddressFromTwoPartners) {
  const KnownBug bug("KN43c", "one could draw the packets for another");
  accept(apply({service({norths})}));
  Json backup = get("/v1/backup");
  backup["customers"][0]["vpn"].erase("import_policy");
  accept(call("POST", "/v1/restore?replace=true", backup));
  const auto [site, customers] = stored_config();
  const auto problem = check_partners_prefixes({customers.back(), site->shared});
  EXPECT_FALSE(problem) << problem->message;
}

// ---- Names

using NewTenantName = WholeConfig;

TEST_F(NewTenantName, ChangesNothingThatNodesAreSent) {
  accept(
      apply({in_vpn("head", "guest", "1:1"), {{"name", "guest"}}, service({rejecting("guest"), anybodys})}));
  const auto before = stored_config();
  const Answer answer = rename("guest", "visitor", "diff=true");
  EXPECT_EQ(answer.body["changed"], Json({"guest", "head", "service"}));
  EXPECT_EQ(answer.body["diff"][1]["differences"][0],
            Json({{"path", "tenant"}, {"before", "guest"}, {"after", "visitor"}}));
  replace_leader();
  EXPECT_EQ(first_tenants_of_service(), Json({"visitor"}));
  EXPECT_EQ(config_of("guest")["tenant"], "visitor");
  EXPECT_EQ(store(get("/v1/config")).body["unchanged"], 3);
  EXPECT_TRUE(stored_config() == before);
  accept(rename("visitor", "caller"));
  EXPECT_EQ(get("/v1/history/" + answer.body["revision"].dump())["diff"], answer.body["diff"]);
  accept(roll_back({{"customer", "head"}}));
  EXPECT_EQ(config_of("guest")["tenant"], "visitor");
  EXPECT_TRUE(stored_config() == before);
}

TEST_F(NewTenantName, IsInWhatALapsedTrialBringsBack) {
  accept(apply({in_vpn("office", "guest", "1:1"), service({rejecting("guest"), anybodys})}));
  try_out(service({norths}));
  accept(rename("guest", "visitor"));
  run_for(12s);
  EXPECT_EQ(first_tenants_of_service(), Json({"visitor"}));
}

TEST_F(NewTenantName, OnTrialLapsesInWhatWasWrittenMeanwhile) {
  accept(apply({in_vpn("office", "guest", "1:1")}));
  accept(rename("guest", "visitor"));
  accept(rename("visitor", "caller", "confirm_within_s=10"));
  accept(apply({service({rejecting("caller"), anybodys})}));
  EXPECT_THAT(apply({in_vpn("shop", "visitor", "1:2")}).message(), HasSubstr("its rollback would fail"));
  run_for(12s);
  EXPECT_EQ(first_tenants_of_service(), Json({"visitor"}));
  EXPECT_EQ(config_of("office")["tenant"], "visitor");
}

TEST_F(NewTenantName, NeedsNoChangeOfTheSiteAndAProvisionerCanUndoIt) {
  Json site = site_config();
  site["shared"]["policies"] = Json::array({{{"name", "partners"}, {"terms", {rejecting("acme")}}}});
  accept(store({{"site", site}, {"customers", {customer_config("acme", 1000)}}}));
  accept(call("POST", "/v1/tokens",
              {{"name", "portal"}, {"role", "provisioner"}, {"sha256", security::hash_token("portal")}}));
  const Json before = get("/v1/site");
  token = "portal";
  const Answer answer = rename("acme", "group");
  EXPECT_EQ(answer.body["site"], "unchanged");
  EXPECT_EQ(get("/v1/site")["config"]["shared"]["policies"][0]["terms"][0], rejecting("group"));
  accept(store(get("/v1/config")));
  accept(roll_back({{"only", accept(answer)}}));
  EXPECT_EQ(get("/v1/site")["config"], before["config"]);
}

TEST_F(NewTenantName, LeavesTheFirstOneToNoStranger) {
  accept(apply({in_vpn("head", "bank", "1:1"), in_vpn("shop", "florist", "1:2")}));
  accept(rename("bank", "zenith"));
  EXPECT_THAT(apply({{{"name", "bank"}}}).message(), HasSubstr("bank has been renamed; write zenith"));
  EXPECT_THAT(rename("florist", "bank").message(), HasSubstr("bank goes to no other tenant"));
  EXPECT_THAT(apply({in_vpn("head", "zenith", "1:2")}).message(),
              HasSubstr("tenant bank is now called zenith"));
  accept(apply({service({rejecting("bank"), anybodys})}));
  EXPECT_EQ(first_tenants_of_service(), Json({"zenith"}))
      << "a file that is out of date means the same party";
}

TEST_F(NewTenantName, IsCoveredByAPatternOnlyWithItsAuthorsWord) {
  accept(apply({in_vpn("office", "shop", "1:1"), service({rejecting("guest-*"), anybodys})}));
  EXPECT_THAT(rename("shop", "guest-7").message(), HasSubstr("covers the name guest-7 but not shop"));
  accept(rename("shop", "visitor-7"));
  const Json stricter = service({rejecting("visitor-*"), anybodys});
  accept(apply({stricter}));
  EXPECT_EQ(stored_config().second.back().policies[0].terms[0].match.tenants, Names({"visitor-*", "shop"}));
  EXPECT_EQ(apply({stricter}).body["unchanged"], 1);
  EXPECT_EQ(store(get("/v1/config")).body["unchanged"], 2);
}

TEST_F(NewTenantName, MakesAFileFromBeforeAConflict) {
  const Json before =
      accept(apply({in_vpn("office", "guest", "1:1"), service({rejecting("guest"), anybodys})}));
  accept(rename("guest", "visitor"));
  EXPECT_THAT(store({{"based_on", before}, {"customers", {service({norths})}}}, "force=false").message(),
              HasSubstr("customer service was changed"));
}

TEST_F(NewTenantName, ThatIsTakenBackMakesAFileThatHasItAConflict) {
  Json site = site_config();
  site["shared"]["policies"] = Json::array({{{"name", "partners"}, {"terms", {rejecting("guest")}}}});
  accept(store({{"site", site}, {"customers", {in_vpn("office", "guest", "1:1")}}}));
  const Json renaming = accept(rename("guest", "visitor"));
  const Json before = accept(apply({service({rejecting("visitor"), anybodys})}));
  site = get("/v1/site")["config"];
  const Json customer = config_of("service");
  accept(roll_back({{"only", renaming}}));
  replace_leader();
  EXPECT_THAT(store({{"based_on", before}, {"site", site}}, "force=false").message(),
              HasSubstr("the site was changed"));
  EXPECT_THAT(store({{"based_on", before}, {"customers", {customer}}}, "force=false").message(),
              HasSubstr("customer service was changed"));
  EXPECT_TRUE(settles());
}

TEST_F(NewTenantName, IsInABackupAndKeepsEarlierReleasesOutUntilItIsTakenBack) {
  accept(apply({in_vpn("head", "bank", "1:1")}));
  stop_a_follower();
  accept(rename("bank", "zenith"));
  const auto format = [&] { return raw(unpack(*etcd.find(keys::kCatalog))->format); };
  run_for(1s);
  EXPECT_EQ(get("/v1/status")["format"], 7);
  EXPECT_EQ(format(), 7);

  TestSite restored;
  accept(restored.call("POST", "/v1/restore", get("/v1/backup")));
  EXPECT_EQ(restored.get("/v1/config")["customers"], get("/v1/config")["customers"]);
  EXPECT_EQ(restored.get("/v1/identities")["customers"][0]["tenant"], "bank");

  accept(rename("zenith", "bank"));
  run_for(1s);
  EXPECT_EQ(get("/v1/status")["format"], 5);
  EXPECT_EQ(format(), 5);
}

TEST_F(NewTenantName, OfAnotherSiteIsAdoptedWithItsFirstOffice) {
  const Json office{{"customers", {in_vpn("office", "zenith", "1:1")}}};
  for (const char* malformed : {"zenith", "zenith:", "a:b:c", "z*:bank"})
    EXPECT_EQ(store(office, std::string("first_names=") + malformed).status, 400) << malformed;
  accept(store(office, "first_names=zenith:bank"));
  EXPECT_EQ(stored_config().second.back().tenant, "bank");
  EXPECT_EQ(config_of("office")["tenant"], "zenith");
  EXPECT_EQ(store(office, "first_names=zenith:florist").status, 409);
  EXPECT_EQ(store(office, "first_names=trust:bank").status, 409);
}

TEST_F(NewTenantName, ThatIsAnothersLeavesTheHoldsWithTheFormerTenant) {
  accept(apply(
      {in_vpn("head", "bank", "1:1"), in_vpn("cards", "bank", "1:7"), in_vpn("shop", "florist", "1:2")}));
  ASSERT_TRUE(settles());
  const Json id = customer("head")["id"];
  accept(call("DELETE", "/v1/customers/cards"));
  const Json merger = accept(rename("bank", "florist"));
  EXPECT_EQ(stored_config().second.front().tenant, "florist");
  accept(roll_back({{"only", merger}}));
  EXPECT_EQ(customer("head")["id"], id);
  EXPECT_THAT(apply({in_vpn("shop", "florist", "1:7")}).message(), HasSubstr("was used by customer cards"));
  accept(apply({in_vpn("cards-2", "bank", "1:7")}));
}

TEST_F(NewTenantName, ThatIsAnothersEscapesNoTermNowOrAfterATrial) {
  accept(apply({in_vpn("office", "guest", "1:1"), in_vpn("shop", "florist", "1:2"),
                service({rejecting("guest"), anybodys})}));
  EXPECT_THAT(rename("guest", "florist").message(), HasSubstr("policy whose of service matches guest"));
  const Json trial = try_out(service({norths}));
  EXPECT_THAT(rename("guest", "florist").message(), HasSubstr("before the trial"));
  accept(call("POST", "/v1/confirm", {{"revision", trial}}));
  accept(rename("guest", "florist"));
}

TEST_F(NewTenantName, ThatIsAnothersStaysInARejectingTermWhileItIsOnTrial) {
  accept(apply({in_vpn("office", "guest", "1:1"), in_vpn("shop", "florist", "1:2")}));
  accept(rename("guest", "florist", "confirm_within_s=60"));
  EXPECT_THAT(apply({service({rejecting("florist"), anybodys})}).message(),
              HasSubstr("would not reject guest"));
  accept(apply({service({anybodys})}));
}

// ---- Edits at random

// Whatever is stored, a new site would accept too. Every trial ends. A renaming changes nothing that is
// matched.
class RandomEdits : public WholeConfig, public testing::WithParamInterface<uint64_t> {
 protected:
  template <class T>
  T any_of(const std::vector<T>& all) {
    return all[random.below(all.size())];
  }
  std::string any_tenant() {
    return any_of<std::string>({"north", "south", "west", "bank-a", "bank-b", "zenith"});
  }
  std::string any_prefix() { return fmt::format("10.{}.0.0/16", random.below(3)); }
  std::string any_query() { return any_of<std::string>({"comment=", "comment=", "confirm_within_s=8"}); }

  Json any_customer() {
    if (random.below(2) == 0) {
      return service({taking(any_tenant(), "prefixes", {any_prefix()}),
                      taking(random.below(4) == 0 ? "bank-*" : any_tenant(), "prefix_list", "shared/souths")},
                     any_of<std::string>({"service", "hub"}));
    }
    const uint64_t number = random.below(3);
    Json customer = customer_config(fmt::format("office-{}", number), 1000 + random.below(5));
    customer.update(in_vpn(customer["name"], any_tenant(), fmt::format("1:{}", 1 + random.below(5))));
    customer["neighbours"][0]["asn"] = 65001 + random.below(3);
    return customer;
  }

  void edit() {
    const uint64_t latest = get("/v1/history")["revision"];
    const uint64_t earlier = latest - random.below(std::min<uint64_t>(latest, 6));
    const std::string name = any_customer()["name"];
    Json site = site_where_south_has({any_prefix()});
    site["asn"] = any_of<int>({64500, 65001, 65002});
    switch (random.below(12)) {
      case 0:
      case 1:
        return void(store({{"site", site}}, any_query()));
      case 2:
        return void(roll_back({{"customer", name}, {"to", earlier}}));
      case 3:
        return void(roll_back({{"only", earlier}}));
      case 4:
        return void(roll_back({{"to", earlier}}));
      case 5:
        return void(call("DELETE", "/v1/customers/" + name));
      case 6:
        return void(call("POST", "/v1/restore?replace=true", std::exchange(backup, get("/v1/backup"))));
      case 7:
        return rename_at_random();
      default:
        return void(store({{"customers", {any_customer()}}}, any_query()));
    }
  }

  void rename_at_random() {
    const std::string to = any_tenant();
    const Json identities = get("/v1/identities");
    const bool merges = std::ranges::any_of(identities["customers"],
                                            [&](const Json& each) { return each["tenant"] == to; }) ||
                        std::ranges::count(identities["tenant_names"], Json(to)) != 0;
    const auto before = stored_config();
    const Answer answer = rename(any_tenant(), to, any_query());
    // No trial may have lapsed before or after it.
    if (merges || answer.status != 200 || answer.body["revision"] != revision + 1) return;
    EXPECT_TRUE(stored_config() == before || get("/v1/history")["revision"] != revision + 1);
  }

  Random random{GetParam()};
  Json backup = Json::object();
  uint64_t revision = 0;
};

TEST_P(RandomEdits, LeaveOnlyConfigThatAnApplyWouldAccept) {
  TestSite fresh({.controllers = 1, .io_nodes = 0, .hosts = 0});
  accept(store({{"site", site_where_south_has({"10.0.0.0/16"})}}));
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    revision = get("/v1/history")["revision"];
    edit();
    run_for(500ms);
    Json config = get("/v1/config");
    if (!config.contains("site")) continue;
    accept(fresh.call("POST", "/v1/apply?force=true&dry_run=true", config));
    const Json differences = store(config, "force=true&dry_run=true&diff=true").body;
    EXPECT_EQ(differences.value("diff", Json()), Json::array()) << differences;
  }
  run_for(15s);
  const Json revisions = get("/v1/history")["revisions"];
  EXPECT_GT(revisions.size(), 20);
  for (const Json& each : revisions)
    EXPECT_NE(each.value("confirmation", ""), "awaited") << get("/v1/status")["problems"];
}

uint64_t number_of_seeds() {
  const char* given = std::getenv("PERCH_FUZZ_SEEDS");
  return given != nullptr ? std::strtoull(given, nullptr, 10) : 4;
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomEdits, testing::Range<uint64_t>(0, number_of_seeds()));

}  // namespace
}  // namespace perch::controller::test
