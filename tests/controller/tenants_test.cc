// A customer's tenant and extranets in the catalog, and how customers of format 4 come by them.

#include <gmock/gmock.h>

#include "controller/store/records.h"
#include "edited_state.h"
#include "security/token.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

Json member(const std::string& name, const Names& targets = {"64500:7"}) {
  return {{"name", name}, {"vpn", {{"import_targets", targets}, {"export_targets", targets}}}};
}

Json of_tenant(const std::string& tenant, Json customer) {
  customer["tenant"] = tenant;
  return customer;
}

Json naming(const std::string& partner, Json customer) {
  customer["vpn"]["shared_targets"] = Json::array({{{"target", "64500:7"}, {"with", {partner}}}});
  return customer;
}

Names extranets_of(TestSite& site, const std::string& name) {
  return site.get("/v1/customers/" + name)["config"]["vpn"].value("extranet_targets", Names());
}

TEST(Tenant, SharesATargetAmongItsCustomersAndIsWhatPartnersName) {
  TestSite site;
  const Json head = naming("florist", of_tenant("bank", member("head")));
  ASSERT_EQ(site.apply({head, naming("florist", member("bank"))}).status, 200);
  EXPECT_THAT(site.apply({naming("head", member("florist"))}).message(),
              HasSubstr("florist does not name bank"));
  EXPECT_EQ(site.apply({naming("bank", member("florist"))}).status, 200);
  EXPECT_THAT(site.apply({of_tenant("other", head)}).message(), HasSubstr("does not name other"));
  EXPECT_THAT(site.apply({of_tenant("b*", head)}).message(), HasSubstr("tenant"));
}

TEST(Tenant, NeedNotWaitForATargetThatAnotherOfItsCustomersGaveUp) {
  TestSite site;
  ASSERT_EQ(site.apply({of_tenant("bank", member("head"))}).status, 200);
  ASSERT_TRUE(site.settles());
  ASSERT_EQ(site.call("DELETE", "/v1/customers/head").status, 200);
  site.replace_leader();
  EXPECT_EQ(site.apply({member("florist")}).status, 409);
  EXPECT_EQ(site.apply({of_tenant("bank", member("branch"))}).status, 200);
}

Json slot(const std::string& tenant, const std::string& target, int vni) {
  Json customer = of_tenant(tenant, member("slot", {target}));
  customer["circuits"] = Json::array(
      {{{"name", "office"}, {"vni", vni}, {"switches", {"192.0.2.1"}}, {"addresses", {"10.0.0.1/24"}}}});
  return customer;
}

Json with_second_circuit(Json customer, bool shutdown = false) {
  Json& circuit = customer["circuits"].emplace_back(customer["circuits"][0]);
  circuit.update({{"name", "second"}, {"vni", 5009}, {"addresses", {"10.0.9.1/24"}}, {"shutdown", shutdown}});
  return customer;
}

class SoldCustomer : public testing::Test, public TestSite {
 protected:
  SoldCustomer() : TestSite({.admin_token = "the admin's"}) {
    first_revision = apply({slot("bank", "64500:7", 5001)}).body.at("revision");
    EXPECT_TRUE(settles());
    give_token("seller");
    seller = who();
  }

  void give_token(const std::string& name) {
    const Json request{
        {"name", name}, {"role", "customer"}, {"customer", "slot"}, {"sha256", security::hash_token(name)}};
    ASSERT_EQ(call("POST", "/v1/tokens", request).status, 200);
  }

  bool reads(const std::string& holder) {
    const std::string own = std::exchange(token, holder);
    const bool is_allowed = call("GET", "/v1/customers/slot").status == 200;
    token = own;
    return is_allowed;
  }

  Json identity() { return get("/v1/customers/slot")["config"]["identity"]; }
  Json who() { return {{"id", customer("slot")["id"]}, {"label", identity()["label"]}}; }

  void expect_other_than(const Json& former, const std::string& its_token) {
    EXPECT_NE(who()["id"], former["id"]);
    EXPECT_NE(who()["label"], former["label"]);
    EXPECT_FALSE(reads(its_token));
  }

  Answer rename(const std::string& from, const std::string& to) {
    return call("POST", "/v1/tenants/" + from + "/rename", {{"to", to}});
  }

  Answer apply_with(const std::string& query, const Json& customer) {
    return call("POST", "/v1/apply?" + query, {{"customers", {customer}}});
  }

  Json first_revision;
  Json seller;
};

TEST_F(SoldCustomer, IsANewCustomer) {
  ASSERT_TRUE(reads("seller"));
  const Answer answer = apply({slot("zenith", "64500:8", 5002)});
  ASSERT_EQ(answer.status, 200) << answer.body;
  EXPECT_EQ(answer.body["deleted"], Json({"slot"}));
  EXPECT_EQ(answer.body["created"], Json({"slot"}));
  EXPECT_TRUE(settles());
  expect_other_than(seller, "seller");
}

TEST_F(SoldCustomer, IsANewCustomerAlsoIfItTakesItsTenantLast) {
  ASSERT_EQ(apply_with("keep_tokens=true", slot("bank", "64500:8", 5002)).status, 200);
  ASSERT_EQ(apply({slot("zenith", "64500:9", 5002)}).status, 200);
  expect_other_than(seller, "seller");
}

TEST_F(SoldCustomer, StartsOnTheSameCircuitOnlyOnceTheSellersGateHasLetGo) {
  cut(names("controller"), {customer("slot")["gate"].get<std::string>()});
  ASSERT_EQ(apply({slot("zenith", "64500:8", 5001)}).status, 200);
  replace_leader();
  run_for(10s);
  EXPECT_EQ(customer("slot")["owner"], nullptr);
  heal();
  EXPECT_TRUE(settles(30s));
}

TEST_F(SoldCustomer, TakesNeitherTheSellersTargetNorItsLabels) {
  EXPECT_THAT(apply({slot("zenith", "64500:7", 5001)}).message(),
              testing::AllOf(HasSubstr("is still used by customer slot"), HasSubstr("perch rename-tenant")));
  Json buyer = slot("zenith", "64500:8", 5002);
  const int label = seller["label"];
  buyer["identity"] = identity();
  for (const int taken : {label, label ^ 1}) {
    buyer["identity"]["label"] = taken;
    EXPECT_THAT(apply({buyer}).message(), HasSubstr("goes to no other tenant"));
  }
  EXPECT_EQ(who(), seller);
  buyer["identity"].erase("label");
  ASSERT_EQ(apply({buyer}).status, 200);
  EXPECT_NE(who()["label"].get<int>() | 1, label | 1);
  EXPECT_TRUE(settles());
}

TEST_F(SoldCustomer, KeepsItsCircuitFromOthersAfterARehearsal) {
  ASSERT_EQ(apply_with("dry_run=true", slot("zenith", "64500:8", 5001)).status, 200);
  EXPECT_THAT(apply({customer_config("other", 5001)}).message(), HasSubstr("belongs to customer slot"));
}

class UndoneSale : public SoldCustomer, public testing::WithParamInterface<std::string> {};

TEST_P(UndoneSale, IsANewCustomerToo) {
  const Json backup = get("/v1/backup");
  const std::string query = GetParam() == "lapse" ? "confirm_within_s=20" : "comment=sold";
  ASSERT_EQ(apply_with(query, slot("zenith", "64500:8", 5001)).status, 200);
  ASSERT_TRUE(settles());
  give_token("buyer");
  const Json buyer = who();
  if (GetParam() == "lapse") {
    run_for(25s);
  } else if (GetParam() == "restore") {
    ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  } else {
    if (GetParam() == "long_rollback") apply({{{"name", "other"}}});
    ASSERT_EQ(call("POST", "/v1/rollback", {{"to", first_revision}}).status, 200);
  }
  EXPECT_TRUE(settles());
  EXPECT_EQ(get("/v1/customers/slot")["config"]["tenant"], "bank");
  expect_other_than(buyer, "buyer");
}

INSTANTIATE_TEST_SUITE_P(By, UndoneSale, testing::Values("rollback", "long_rollback", "lapse", "restore"),
                         [](const auto& each) { return each.param; });

TEST_F(SoldCustomer, IsANewCustomerAlsoByABackupThatDiffersOnlyInItsTenant) {
  Json backup = get("/v1/backup");
  backup["customers"][0]["tenant"] = "zenith";
  ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  expect_other_than(seller, "seller");
  run_for(100s);
  EXPECT_EQ(customer("slot")["owner"], nullptr) << "the seller's routes may live";
  EXPECT_TRUE(settles(30s));
}

TEST_F(SoldCustomer, LeavesItsLabelToNoNamesakeThatABackupBrings) {
  Json backup = get("/v1/backup");
  backup["customers"][0].update(slot("zenith", "64500:8", 5002));
  ASSERT_EQ(call("DELETE", "/v1/customers/slot").status, 200);
  run_for(2s);
  EXPECT_THAT(call("POST", "/v1/restore?replace=true", backup).body.dump(), HasSubstr("was customer slot's"));
}

TEST_F(SoldCustomer, LosesItsTokensWithItsLastCircuit) {
  ASSERT_EQ(apply({with_second_circuit(slot("bank", "64500:7", 5001), /*shutdown=*/true)}).status, 200);
  for (const char* verb : {"disable", "enable"})
    ASSERT_EQ(call("POST", "/v1/customers/slot/"s + verb, {{"circuit", "office"}}).status, 200);
  EXPECT_EQ(apply_with("dry_run=true", slot("bank", "64500:8", 5009)).body["lost_tokens"], Json({"slot"}));
  EXPECT_TRUE(reads("seller"));
  EXPECT_EQ(apply({slot("bank", "64500:8", 5009)}).body["lost_tokens"], Json({"slot"}));
  replace_leader();
  EXPECT_FALSE(reads("seller"));
}

TEST_F(SoldCustomer, LosesTheTokensOfATrialThatLapses) {
  ASSERT_EQ(apply_with("confirm_within_s=5", slot("bank", "64500:8", 5002)).status, 200);
  give_token("buyer");
  ASSERT_TRUE(reads("buyer"));
  run_for(8s);
  EXPECT_FALSE(reads("buyer"));
}

TEST_F(SoldCustomer, IsNotOneThatMovesHouseAndSaysSo) {
  ASSERT_EQ(apply_with("confirm_within_s=5&keep_tokens=true", slot("bank", "64500:7", 5002)).status, 200);
  EXPECT_TRUE(reads("seller"));
  replace_leader();
  run_for(8s);
  ASSERT_EQ(get("/v1/customers/slot")["config"]["circuits"][0]["vni"], 5001);
  EXPECT_TRUE(reads("seller"));
}

TEST_F(SoldCustomer, IsNotOneWhoseMoveOnTrialIsUndoneByHand) {
  const Answer move = apply_with("confirm_within_s=500&keep_tokens=true", slot("bank", "64500:7", 5002));
  ASSERT_EQ(move.status, 200);
  ASSERT_EQ(call("POST", "/v1/rollback", {{"to", move.body["revision"].get<int>() - 1}}).status, 200);
  EXPECT_TRUE(reads("seller"));
}

using RenamedTenant = SoldCustomer;

TEST_F(RenamedTenant, KeepsItsCustomersAndItsPartners) {
  const Json branch = naming("florist", of_tenant("bank", member("branch")));
  const Json florist = naming("bank", member("florist"));
  ASSERT_EQ(apply({naming("florist", slot("bank", "64500:7", 5001)), branch, florist}).status, 200);
  EXPECT_EQ(rename("bank", "group").body["changed"], Json({"branch", "florist", "slot"}));
  EXPECT_EQ(get("/v1/customers/branch")["config"]["tenant"], "group");
  EXPECT_EQ(get("/v1/customers/florist")["config"]["vpn"]["shared_targets"][0]["with"], Json({"group"}));
  EXPECT_EQ(who(), seller);
  EXPECT_TRUE(reads("seller"));
  EXPECT_EQ(rename("bank", "group").status, 404);
  EXPECT_EQ(rename("group", "b*").status, 400);
}

TEST_F(RenamedTenant, StaysWithinAPartnersWildcardButCannotMergeOutOfIt) {
  Json florist = naming("b*", member("florist"));
  florist["vpn"]["extranet_targets"] = {"64500:7"};
  ASSERT_EQ(apply({naming("florist", slot("bank", "64500:7", 5001)), florist}).status, 200);
  ASSERT_EQ(rename("bank", "trust").status, 200);
  ASSERT_EQ(apply({{{"name", "group"}}}).status, 200);
  const Answer answer = rename("trust", "group");
  EXPECT_EQ(answer.status, 409);
  EXPECT_THAT(answer.message(), HasSubstr("florist does not name group"));
}

TEST_F(RenamedTenant, StaysTheSameThroughRollbacksAndARestore) {
  const Json backup = get("/v1/backup");
  ASSERT_EQ(rename("bank", "group").status, 200);
  const Json latest = rename("group", "holding").body.at("revision");
  replace_leader();
  for (const Json& revision : {first_revision, latest}) {
    ASSERT_EQ(call("POST", "/v1/rollback", {{"to", revision}}).status, 200);
    EXPECT_EQ(who(), seller);
  }
  ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  EXPECT_EQ(get("/v1/customers/slot")["config"]["tenant"], "bank");
  EXPECT_EQ(who(), seller);
  EXPECT_TRUE(reads("seller"));
}

TEST_F(RenamedTenant, GoesBackThoughItsCustomerWasDeletedAndBroughtBackSince) {
  const Json renamed = rename("bank", "group").body.at("revision");
  ASSERT_EQ(call("DELETE", "/v1/customers/slot").status, 200);
  run_for(2s);
  ASSERT_EQ(call("POST", "/v1/rollback", {{"to", renamed}}).status, 200);
  run_for(10s);
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", first_revision}}).status, 200)
      << "the renaming cannot be undone";
}

TEST_F(RenamedTenant, GoesBackWithACustomerThatWasDeletedBetweenTwoRenamings) {
  const Json before = apply({of_tenant("bank", member("shop", {"64500:7"}))}).body.at("revision");
  ASSERT_TRUE(settles());
  ASSERT_EQ(rename("bank", "group").status, 200);
  ASSERT_EQ(call("DELETE", "/v1/customers/shop").status, 200);
  ASSERT_EQ(rename("group", "holding").status, 200);
  run_for(2s);
  const Answer answer = call("POST", "/v1/rollback", {{"to", before}});
  ASSERT_EQ(answer.status, 200) << answer.message();
  EXPECT_EQ(who(), seller);
  run_for(10s);
  EXPECT_NE(customer("shop")["owner"], nullptr);
}

TEST_F(RenamedTenant, IsRestoredUnderItsOldNameAfterItsLastCustomerWasDeleted) {
  const Json backup = get("/v1/backup");
  ASSERT_EQ(rename("bank", "group").status, 200);
  ASSERT_EQ(call("DELETE", "/v1/customers/slot").status, 200);
  run_for(2s);
  const Answer answer = call("POST", "/v1/restore?replace=true", backup);
  ASSERT_EQ(answer.status, 200) << answer.message();
  run_for(10s);
  EXPECT_NE(customer("slot")["owner"], nullptr);
}

TEST_F(RenamedTenant, TakesAlongWhatItHasGivenUp) {
  ASSERT_EQ(apply({of_tenant("bank", member("shop", {"64500:9"}))}).status, 200);
  ASSERT_TRUE(settles());
  ASSERT_EQ(call("DELETE", "/v1/customers/shop").status, 200);
  ASSERT_EQ(apply({slot("bank", "64500:8", 5001)}).status, 200);
  ASSERT_EQ(rename("bank", "group").status, 200);
  replace_leader();
  for (const char* target : {"64500:7", "64500:9"})
    EXPECT_EQ(apply({of_tenant("bank", member("other", {target}))}).status, 409);
  EXPECT_EQ(apply({of_tenant("group", member("other", {"64500:7", "64500:9"}))}).status, 200);
}

TEST_F(RenamedTenant, ComesBackAtOnceFromADeletionJustAfterARecovery) {
  ASSERT_EQ(apply({of_tenant("bank", member("shop"))}).status, 200);
  ASSERT_TRUE(settles());
  ASSERT_EQ(call("DELETE", "/v1/customers/shop").status, 200);
  ASSERT_EQ(rename("bank", "group").status, 200);
  const Json backup = get("/v1/backup");
  set_etcd_back_to({});
  ASSERT_EQ(call("POST", "/v1/restore", backup).status, 200);
  run_for(6s);
  const Json revision = get("/v1/history")["revision"];
  ASSERT_EQ(call("DELETE", "/v1/customers/slot").status, 200);
  ASSERT_EQ(call("POST", "/v1/rollback", {{"to", revision}}).status, 200);
  EXPECT_TRUE(settles());
}

TEST_F(SoldCustomer, LeavesItsLabelToNoNamesakeOfAnotherTenant) {
  Json heir = slot("zenith", "64500:8", 5002);
  heir["identity"] = get("/v1/customers/slot")["config"]["identity"];
  ASSERT_EQ(call("DELETE", "/v1/customers/slot").status, 200);
  run_for(2s);
  EXPECT_THAT(apply({heir}).message(), HasSubstr("goes to no other tenant"));
  EXPECT_EQ(apply({of_tenant("bank", heir)}).status, 200);
}

TEST_F(SoldCustomer, LeavesItsTargetToNoNamesakeOfAnotherTenant) {
  ASSERT_EQ(call("DELETE", "/v1/customers/slot").status, 200);
  run_for(2s);
  EXPECT_THAT(apply({slot("zenith", "64500:7", 5002)}).message(), HasSubstr("was used by customer slot"));
  ASSERT_EQ(apply({slot("zenith", "64500:8", 5002)}).status, 200);
  EXPECT_THAT(apply({slot("zenith", "64500:7", 5002)}).message(), HasSubstr("was used by customer slot"));
  EXPECT_EQ(apply({slot("bank", "64500:7", 5002)}).status, 200);
}

template <class Record>
void rewrite_in_format_4(std::string& value) {
  Buffer archive;
  Saver(archive, Format{4})(decode<Record>(value).value());
  value = '\4' + std::string(text_of(archive));
}

// Has stored two revisions in format 4, in the second of which "acme" took another target.
class UpgradedSite : public testing::Test, public TestSite {
 protected:
  UpgradedSite() {
    first_revision = apply({member("acme", {"64500:6"}), {{"name", "plain"}}}).body["revision"];
    EXPECT_EQ(apply({member("acme")}).status, 200);
    for (const std::string& name : names("controller")) power_off(name);
    Listing disk = etcd.list(keys::kState);
    for (Entry& entry : disk.entries) {
      if (entry.key.starts_with("perch/state/customer/")) rewrite_in_format_4<CustomerRecord>(entry.value);
      if (entry.key.starts_with("perch/state/undo/")) rewrite_in_format_4<UndoRecord>(entry.value);
      if (entry.key.starts_with("perch/state/vacated/")) rewrite_in_format_4<VacatedRecord>(entry.value);
      etcd.apply({.puts = {{entry.key, entry.value}}});
    }
    drop_state_digest(etcd);
    for (const std::string& name : names("controller")) start(name);
    EXPECT_TRUE(settles(30s));
  }

  Json first_revision;
};

TEST_F(UpgradedSite, KeepsSharingEveryTargetAlsoOneThatItHandedOut) {
  EXPECT_EQ(extranets_of(*this, "acme"), Names{"64500:7"});
  EXPECT_EQ(Json(extranets_of(*this, "plain")),
            get("/v1/customers/plain")["config"]["vpn"]["export_targets"]);
}

TEST_F(UpgradedSite, IsNotChangedByItsOldFiles) {
  EXPECT_EQ(apply({member("acme"), {{"name", "plain"}}}).body["unchanged"], 2);
}

TEST_F(UpgradedSite, SharesNoTargetThatACustomerTakesLater) {
  ASSERT_EQ(apply({member("acme", {"64500:7", "64500:8"}), member("new", {"64500:9"})}).status, 200);
  replace_leader();
  EXPECT_EQ(extranets_of(*this, "acme"), Names{"64500:7"});
  EXPECT_EQ(extranets_of(*this, "new"), Names{});
}

TEST_F(UpgradedSite, LetsAProgramThatKnowsNoExtranetsEditWhatItReads) {
  Json config = get("/v1/customers/acme")["config"];
  config["vpn"].update(member("acme", {"64500:8"})["vpn"]);
  ASSERT_EQ(apply({config}).status, 200);
  EXPECT_EQ(extranets_of(*this, "acme"), Names{});
}

TEST_F(UpgradedSite, SharesWhatARollbackBringsBackFromBeforeTheUpgrade) {
  ASSERT_EQ(call("POST", "/v1/rollback", {{"to", first_revision}}).status, 200);
  EXPECT_EQ(extranets_of(*this, "acme"), Names{"64500:6"});
}

TEST_F(UpgradedSite, LeavesAnExtranetForGoodByAnEmptyList) {
  Json acme = member("acme");
  acme["vpn"]["extranet_targets"] = Json::array();
  ASSERT_EQ(apply({acme}).status, 200);
  replace_leader();
  EXPECT_EQ(apply({acme}).body["unchanged"], 1);

  TestSite restored;
  ASSERT_EQ(restored.call("POST", "/v1/restore", get("/v1/backup")).status, 200);
  EXPECT_EQ(extranets_of(restored, "acme"), Names{});
  EXPECT_EQ(extranets_of(restored, "plain").size(), 1);
}

TEST(BackupOfFormat4, KeepsSharingEveryTarget) {
  TestSite site;
  ASSERT_EQ(site.apply({member("acme")}).status, 200);
  Json backup = site.get("/v1/backup");
  backup["backup"].erase("has_tenants");
  TestSite restored;
  ASSERT_EQ(restored.call("POST", "/v1/restore", backup).status, 200);
  EXPECT_EQ(extranets_of(restored, "acme"), Names{"64500:7"});
}

}  // namespace
}  // namespace perch::controller::test
