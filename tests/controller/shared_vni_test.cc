#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Json tagged(const std::string& name, const std::string& keys) {
  Json config = customer_config(name, 500);
  config["circuits"][0].update(Json::parse("{" + keys + "}"));
  return config;
}

TEST(SharedVni, NoCustomerGetsACircuitThatAnothersRouterCouldSendOn) {
  TestSite site;
  ASSERT_EQ(site.apply({tagged("a", R"("vlan": 7)"), tagged("b", R"("vlan": 8, "inner_vlan": 7)"),
                        tagged("c", R"("vlan": 8, "inner_vlan": 8)"), tagged("d", R"("vni": 501)")})
                .status,
            200);
  const std::vector<std::pair<std::string, std::string>> refusals{
      {"", "500 encloses customer a's VNI 500 VLAN 7"},
      {R"("vlan": 7)", "VNI 500 VLAN 7 belongs to customer a"},
      {R"("vlan": 7, "vlan_protocol": "dot1ad")", "belongs to customer a"},
      {R"("vlan": 7, "inner_vlan": 1)", "lies within customer a's VNI 500 VLAN 7"},
      {R"("vlan": 8)", "encloses customer b's VNI 500 VLAN 8.7"},
      {R"("vlan": 8, "inner_vlan": 8)", "belongs to customer c"},
      {R"("vni": 501, "vlan": 1, "inner_vlan": 1)", "lies within customer d's VNI 501"},
      {R"("vni": 100, "vlan": 1)", "the core circuit's"},
      {R"("inner_vlan": 1)", "needs a vlan"},
      {R"("vlan": 4095)", "a VLAN from 1 to 4094"}};
  for (const auto& [keys, why] : refusals)
    EXPECT_THAT(site.apply({tagged("e", keys)}).message(), HasSubstr(why));
}

TEST(SharedVni, ATagIsNotGivenAgainWhileAGateMayStillHaveTheCircuitAroundIt) {
  TestSite site;
  ASSERT_EQ(site.apply({tagged("acme", R"("vlan": 7)")}).status, 200);
  ASSERT_TRUE(site.settles());
  site.cut(site.names("controller"), {site.customer("acme")["gate"]});
  ASSERT_EQ(site.call("DELETE", "/v1/customers/acme").status, 200);

  const Json heir = tagged("heir", R"("vlan": 7, "inner_vlan": 20)");
  EXPECT_THAT(site.apply({heir}).message(), HasSubstr("VNI 500 VLAN 7 was customer acme's"));
  EXPECT_EQ(site.apply({tagged("neighbour", R"("vlan": 8)")}).status, 200);
  site.heal();
  EXPECT_EQ(site.apply({heir}).status, 200);
}

}  // namespace
}  // namespace perch::controller::test
