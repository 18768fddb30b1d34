#include "config/chains.h"

#include <gmock/gmock.h>

#include "base/archive.h"
#include "config/document.h"
#include "config/shared.h"
#include "config/text.h"
#include "config/validate.h"

namespace perch::config {
namespace {

using testing::HasSubstr;

Result<Document, Problem> with(std::string_view keys, std::string_view term = "{}") {
  return parse_document(fmt::format(R"(
site:
  name: ams
  asn: 64500
  core: {{vni: 9, switches: [192.0.2.1], subnet: 100.64.0.0/16, sandbox_addresses: 100.64.128.0/17}}
  shared: {{policies: [{{name: house, terms: [{{name: tag, action: next}}]}}]}}
customers: [{{name: acme, policies: [{{name: own, terms: [{}]}}], {}}}])",
                                    term, keys));
}

TEST(Chains, AreWrittenOutForTheNodes) {
  const Document document = *with("vpn: {import_policy: [shared/house, own]}");
  EXPECT_EQ(SharedChecker(document.site->shared).check(document.customers[0]), std::nullopt);
  const Router router = router_of({}, {}, *document.site, document.customers[0]);
  EXPECT_EQ(validate(router), std::nullopt);
  const Policy& whole = router.customer.policies.back();
  EXPECT_EQ(whole.name, router.customer.vpn.import_policy);
  EXPECT_THAT(whole.terms, testing::ElementsAre(testing::Field(&Term::name, "shared/house/tag"),
                                                testing::Field(&Term::name, "own/1")));
}

TEST(Chains, HaveTheLimitsOfOnePolicy) {
  Document document = *with("vpn: {import_policy: [own, own]}");
  document.customers[0].policies[0].terms.resize(513);
  const auto problem = SharedChecker(document.site->shared).check(document.customers[0]);
  EXPECT_THAT(to_string(problem.value()), HasSubstr("chains written out"));
}

TEST(Chains, MaySetNoMoreOnOneRouteThanOnePolicy) {
  Document document = *with("vpn: {import_policy: [own, own]}");
  Term prepends{.action = Action::next};
  prepends.set.prepend.assign(16, 64500);
  std::vector<Term>& terms = document.customers[0].policies[0].terms;
  terms.assign(8, prepends);
  EXPECT_EQ(SharedChecker(document.site->shared).check(document.customers[0]), std::nullopt);
  terms.push_back(prepends);
  const auto problem = SharedChecker(document.site->shared).check(document.customers[0]);
  EXPECT_THAT(to_string(problem.value()), HasSubstr("setting 288 communities and prepends"));
}

TEST(Chains, AreCountedBeforeTheyAreWrittenOut) {
  Document document = *with("vpn: {}");
  Customer& customer = document.customers[0];
  document.site->shared.policies[0].terms.assign(500, {});
  for (int number = 0; number < 300; ++number) {
    const std::string& own = customer.policies.emplace_back(Policy{fmt::format("office-{}", number)}).name;
    customer.neighbours.emplace_back().import_policy = "shared/house,shared/house," + own;
  }
  const auto problem = SharedChecker(document.site->shared).check(customer);
  EXPECT_THAT(to_string(problem.value()), HasSubstr("751.4 ms for the chains alone"));
}

TEST(Chains, MayTakeAllTheTimeThatAConfigHas) {
  Document document = *with("vpn: {import_policy: [own, shared/house], export_policy: [shared/house, own]}");
  Customer& customer = document.customers[0];
  customer.policies[0].terms.assign(1000, {});
  customer.policies.emplace_back(Policy{"filler", std::vector<Term>(991)});
  EXPECT_EQ(SharedChecker(document.site->shared).check(customer), std::nullopt);
  customer.policies.back().terms.emplace_back();
  EXPECT_NE(SharedChecker(document.site->shared).check(customer), std::nullopt);
}

TEST(ChassisPolicy, IsPrintedAsItIsReadAndNeedsTheNewFormat) {
  EXPECT_EQ(format_needed(with("vpn: {import_policy: [own]}")->customers[0]), kTenantFormat);
  for (const auto& document :
       {with("vpn: {export_policy: [own, shared/house]}"), with("aggregates: [10.0.0.0/8]"),
        with(R"(static_routes: [{prefix: 10.0.0.0/8, communities: ["1:2"]}])"),
        with("vpn: {}", "{match: {protocol: static}}"), with("vpn: {}", "{match: {local_pref: 0}}"),
        with("vpn: {}", "{set: {local_pref_change: -20}}")}) {
    ASSERT_TRUE(document) << to_string(document.error());
    EXPECT_EQ(format_needed(document->customers[0]), kPolicyFormat);
    EXPECT_EQ(*parse_document(to_yaml(*document)), *document);
    EXPECT_EQ(load<Customer>(save(document->customers[0])), document->customers[0]);
  }
}

TEST(ChassisPolicy, IsRefusedWithTheCause) {
  for (const auto& [document, cause] : std::vector<std::pair<Result<Document, Problem>, const char*>>{
           {with("vpn: {import_policy: []}"), "is empty"},
           {with(R"(vpn: {import_policy: "own,own"})"), "or a list of such names"},
           {with("vpn: {import_policy: [own, other]}"), "\"other\" is not among"},
           {with("vpn: {import_policy: [shared/house, own]}", "{match: {rpki: valid}}"),
            "own matches `rpki`"},
           {with("aggregates: [10.0.0.1/32]"), "no room for a longer route"},
           {with(R"(static_routes: [{prefix: 10.0.0.0/8, communities: ["target:1:2"]}])"),
            "cannot have a route target"},
           {with("vpn: {}", "{set: {local_pref: 1, local_pref_change: 1}}"), "together with local_pref"}}) {
    ASSERT_FALSE(document) << cause;
    EXPECT_THAT(to_string(document.error()), HasSubstr(cause));
  }
}

}  // namespace
}  // namespace perch::config
