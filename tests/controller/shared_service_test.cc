// A customer that imports several partners' routes must say which addresses are whose.

#include <gmock/gmock.h>

#include "../known_bug.h"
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
  const KnownBug bug("KN43b", "nothing says whose a prefix is");
  Json customer = service();
  for (Json& shared : customer["vpn"]["shared_targets"]) shared["with"] = {"acme", "bank"};
  EXPECT_EQ(apply({customer}).status, 400) << "nothing says whose a prefix is";
}

}  // namespace
}  // namespace perch::controller::test
