// A customer's tenant and extranets in the catalog, and how customers of format 4 come by them.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "controller/store/records.h"
#include "edited_state.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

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

class SoldCustomer : public testing::Test, public TestSite {
 protected:
  SoldCustomer() {
    first_revision = apply({slot("bank", "64500:7", 5001)}).body.at("revision");
    EXPECT_TRUE(settles());
  }

  Json first_revision;
};

TEST_F(SoldCustomer, MustBeDeletedFirst) {
  EXPECT_THAT(apply({slot("zenith", "64500:8", 5002)}).message(), HasSubstr("delete the customer first"));
  ASSERT_EQ(call("DELETE", "/v1/customers/slot").status, 200);
  EXPECT_EQ(apply({slot("zenith", "64500:8", 5002)}).status, 200);
}

Json with_second_circuit(Json customer, bool shutdown = false) {
  Json& circuit = customer["circuits"].emplace_back(customer["circuits"][0]);
  circuit.update({{"name", "second"}, {"vni", 5009}, {"addresses", {"10.0.9.1/24"}}, {"shutdown", shutdown}});
  return customer;
}

TEST_F(SoldCustomer, MustBeDeletedAlsoIfItKeepsItsTargetOrItsCircuitIsPrepared) {
  EXPECT_THAT(apply({slot("zenith", "64500:7", 5002)}).message(), HasSubstr("delete the customer first"));
  ASSERT_EQ(apply({with_second_circuit(slot("bank", "64500:7", 5001), /*shutdown=*/true)}).status, 200);
  EXPECT_THAT(apply({with_second_circuit(slot("zenith", "64500:8", 5001))}).message(),
              HasSubstr("delete the customer first"));
}

TEST_F(SoldCustomer, IsNotOneThatOnlyGrowsOrIsRolledBackFromThat) {
  Json grown = with_second_circuit(slot("group", "64500:7", 5001));
  ASSERT_EQ(apply({grown}).status, 200);
  grown["vpn"]["import_targets"].push_back("64500:8");
  ASSERT_EQ(apply({grown}).status, 200);
  EXPECT_EQ(call("POST", "/v1/rollback", {{"to", first_revision}}).status, 200);
}

TEST_F(SoldCustomer, IsNotOneThatKeepsItsCircuitOrItsTenant) {
  EXPECT_EQ(apply({slot("zenith", "64500:7", 5001)}).status, 200);
  EXPECT_EQ(apply({slot("zenith", "64500:8", 5003)}).status, 200);
  EXPECT_EQ(apply({slot("zenith", "64500:8", 5004)}).status, 200);
}

TEST_F(SoldCustomer, GetsANewCircuitOnlyOnceItsFormerTenantHasNoRouteToIt) {
  ASSERT_EQ(apply({slot("zenith", "64500:8", 5001)}).status, 200);
  replace_leader();
  EXPECT_THAT(apply({slot("zenith", "64500:8", 5002)}).message(), HasSubstr("packets of tenant bank"));
  run_for(125s);
  ASSERT_EQ(apply({slot("zenith", "64500:8", 5002)}).status, 200);
  EXPECT_THAT(call("POST", "/v1/rollback", {{"to", first_revision}}).message(),
              HasSubstr("delete the customer first"));
}

TEST_F(SoldCustomer, IsNotOneWhoseLatestChangeIsUndone) {
  const Json revision = apply({with_second_circuit(slot("bank", "64500:7", 5001))}).body.at("revision");
  const Json id = customer("slot")["id"];
  ASSERT_EQ(apply({slot("group", "64500:8", 5001)}).status, 200);
  ASSERT_EQ(call("POST", "/v1/rollback", {{"to", revision}}).status, 200);
  EXPECT_EQ(customer("slot")["id"], id);
}

TEST_F(SoldCustomer, IsNotOneWhoseCircuitIsEnabledAgainAfterAMerger) {
  ASSERT_EQ(apply({with_second_circuit(slot("bank", "64500:7", 5001))}).status, 200);
  for (const bool shutdown : {false, true, false})
    EXPECT_EQ(apply({with_second_circuit(slot("group", "64500:8", 5001), shutdown)}).status, 200);
}

TEST_F(SoldCustomer, IsMadeAnewByARestoreThatBringsTheNewCircuit) {
  ASSERT_EQ(apply({with_second_circuit(slot("bank", "64500:7", 5001))}).status, 200);
  ASSERT_EQ(apply({with_second_circuit(slot("zenith", "64500:7", 5001))}).status, 200);
  const Json backup = get("/v1/backup");
  ASSERT_EQ(apply({slot("bank", "64500:8", 5001)}).status, 200);
  run_for(125s);
  ASSERT_EQ(apply({slot("zenith", "64500:7", 5001)}).status, 200);
  const Json id = customer("slot")["id"];
  ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  EXPECT_NE(customer("slot")["id"], id);
}

TEST_F(SoldCustomer, CannotTakeItsTenantLast) {
  const KnownBug bug("VF2", "the sale is accepted");
  const bool is_accepted = apply({slot("bank", "64500:8", 5002)}).status == 200 &&
                           apply({slot("zenith", "64500:8", 5002)}).status == 200;
  EXPECT_FALSE(is_accepted) << "the sale is accepted";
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
