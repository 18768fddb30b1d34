// A customer that imports several partners' routes must say which addresses are whose.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Json term(const std::string& target, const std::string& prefix) {
  return {{"match", {{"communities", {"target:" + target}}, {"prefixes", {prefix}}}}};
}

Json service(const Json& terms = nullptr) {
  Json customer = Json::parse(R"({"name": "service", "vpn": {
      "import_targets": ["64500:11", "64500:12"], "export_targets": ["64500:11", "64500:12"],
      "shared_targets": [{"target": "64500:11", "with": ["acme"]}, {"target": "64500:12", "with": ["bank"]}]}})");
  if (terms.is_null()) return customer;
  customer["vpn"]["import_policy"] = "whose";
  customer["policies"] = Json::array({{{"name", "whose"}, {"terms", terms}}});
  return customer;
}

class SharedService : public testing::Test, protected TestSite {
 protected:
  const Json acmes = term("64500:11", "10.11.0.0/16");
  const Json banks = term("64500:12", "10.22.0.0/16");
};

TEST_F(SharedService, IsRefusedIfOnePartnerCouldAnnounceAnothersAddresses) {
  const Json any_of_the_banks{{"match", {{"communities", {"target:64500:12"}}}}};
  const Json anybodys{{"match", {{"prefixes", {"10.22.0.0/16"}}}}};
  const Json by_a_routers_community{
      {"match", {{"communities", {"65000:1"}}, {"prefixes", {"10.22.0.0/16"}}}}};
  for (const Json& customer : {service(), service({acmes, any_of_the_banks}), service({acmes, anybodys}),
                               service({acmes, by_a_routers_community}),
                               service({acmes, banks, term("64500:12", "10.11.5.0/24")})}) {
    const Answer answer = apply({customer});
    ASSERT_EQ(answer.status, 400) << customer;
    EXPECT_THAT(answer.message(), HasSubstr("vpn.import_policy: lets the partners of both"));
  }
  EXPECT_EQ(apply({service({acmes, banks})}).status, 200);
  EXPECT_EQ(apply({service()}).status, 400) << "nor can it be opened later";
}

TEST_F(SharedService, CannotBeOpenedByTheSitesPrefixList) {
  const auto store = [&](const char* prefix, const std::vector<Json>& customers) {
    Json site = site_config();
    site["shared"]["prefix_lists"] = Json::array({{{"name", "banks"}, {"prefixes", {prefix}}}});
    return call("POST", "/v1/apply", {{"site", site}, {"customers", customers}});
  };
  const Json listed{{"match", {{"communities", {"target:64500:12"}}, {"prefix_list", "shared/banks"}}}};
  ASSERT_EQ(store("10.22.0.0/16", {service({acmes, listed})}).status, 200);
  EXPECT_THAT(store("10.0.0.0/8", {}).message(), HasSubstr("does not suit customer service"));
}

TEST_F(SharedService, ThatAnEarlierReleaseStoredCanBeRestoredAndChanged) {
  ASSERT_EQ(apply({service({acmes, banks})}).status, 200);
  Json backup = get("/v1/backup");
  backup["customers"][0]["vpn"].erase("import_policy");
  ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  Json changed = service();
  changed["max_paths"] = 2;
  EXPECT_EQ(apply({changed}).status, 200);
}

TEST_F(SharedService, IsRefusedIfItsPartnersComeByOneTarget) {
  Json customer = service();
  for (Json& shared : customer["vpn"]["shared_targets"]) shared["with"] = {"acme", "bank"};
  EXPECT_EQ(apply({customer}).status, 400) << "nothing says whose a prefix is";
}

Json of_tenant(const std::string& tenant, const std::string& prefix) {
  return {{"match", {{"tenants", {tenant}}, {"prefixes", {prefix}}}}};
}

Json open_to_all(const Json& terms) {
  Json customer = service(terms);
  for (Json& shared : customer["vpn"]["shared_targets"]) shared["with"] = {"*"};
  return customer;
}

TEST_F(SharedService, MayTakeAllByOneTargetIfItSaysWhichTenantHasWhichAddresses) {
  const Json acme = of_tenant("acme", "10.11.0.0/16");
  const Json bank = of_tenant("bank", "10.22.0.0/16");
  EXPECT_THAT(apply({open_to_all({acme, banks})}).message(), HasSubstr("lets all partners of"));
  EXPECT_THAT(apply({open_to_all({acme, of_tenant("bank", "10.11.5.0/24")})}).message(),
              HasSubstr("lets both acme and bank announce 10.11.5.0/24"));
  const Json no_partners{{"match", {{"tenants", {"service", ""}}}}};
  EXPECT_EQ(apply({open_to_all({acme, bank, no_partners})}).status, 200);
  run_for(1s);
  EXPECT_EQ(get("/v1/status")["format"], 6) << "a host of 0.2.1 would overlook the condition";
}

TEST_F(SharedService, GoesOnTakingAPartnerThatIsRenamed) {
  ASSERT_EQ(apply({open_to_all(Json::array({of_tenant("acme", "10.11.0.0/16")}))}).status, 200);
  ASSERT_EQ(call("POST", "/v1/tenants/acme/rename", {{"to", "zenith"}}).status, 200);
  EXPECT_EQ(get("/v1/customers/service")["config"]["policies"][0]["terms"][0]["match"]["tenants"][0],
            "zenith");
}

TEST_F(SharedService, GoesOnTakingOneThatIsRenamedOutOfAPattern) {
  const Json partner{{"name", "bank-north"}};
  ASSERT_EQ(apply({partner, open_to_all(Json::array({of_tenant("bank-*", "10.11.0.0/16")}))}).status, 200);
  const auto tenants = [&] {
    return get("/v1/customers/service")["config"]["policies"][0]["terms"][0]["match"]["tenants"];
  };
  EXPECT_EQ(call("POST", "/v1/tenants/bank-nobody/rename", {{"to", "zenith"}}).status, 404);
  ASSERT_EQ(call("POST", "/v1/tenants/bank-north/rename", {{"to", "bank-south"}}).status, 200);
  EXPECT_EQ(tenants(), Json::array({"bank-*"}));
  ASSERT_EQ(call("POST", "/v1/tenants/bank-south/rename", {{"to", "zenith"}}).status, 200);
  EXPECT_EQ(tenants(), Json::array({"bank-*", "zenith"}));
}

}  // namespace
}  // namespace perch::controller::test
