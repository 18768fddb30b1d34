#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "config/document.h"

namespace perch::config {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

// As the controllers and perch would say it; empty if they accept the customer.
std::string refusal_of(Customer customer) {
  customer.name = "isp";
  const auto document = parse_document(nlohmann::json{{"customers", {to_json(customer)}}}.dump());
  return document ? "" : to_string(document.error());
}

Customer with_policy(size_t terms, const Term& term) {
  return {.policies = {{"in", std::vector(terms, term)}}};
}

PrefixList list_of(uint32_t prefixes) {
  PrefixList list{"irr"};
  for (uint32_t i = 0; i < prefixes; ++i)
    list.prefixes.push_back({{IpAddress::from(Ipv4Address{(0xb0000 + i) << 8}), 24}, 24, 24});
  return list;
}

TEST(ConfigCost, AListCountsOnceHoweverManyPoliciesNameIt) {
  Customer customer{.prefix_lists = {list_of(18'000)}};
  for (int i = 0; i < 100; ++i)
    customer.policies.push_back({fmt::format("in-{}", i), {{.match = {.prefix_list = "irr"}}}});
  EXPECT_EQ(refusal_of(customer), "");
}

TEST(ConfigCost, TooMuchInAllIsRefusedAtItsLargestPart) {
  Customer customer{.prefix_lists = {list_of(50'000), list_of(50'000)}};
  customer.prefix_lists[1].name = "more";
  EXPECT_THAT(refusal_of(customer),
              AllOf(HasSubstr("customers[0].prefix_lists"), HasSubstr("hold up a host")));
}

TEST(ConfigCost, APolicyThatIsTooSlowForOneRouteIsRefused) {
  const Communities eight{.standard = std::vector(8, Community{1})};
  const Term pattern{.match = {.as_path = "_174_"}};
  const Term match{.match = {.communities = eight}};
  const Term edit{.set = {.add_communities = eight}, .action = Action::next};
  EXPECT_EQ(refusal_of(with_policy(64, pattern)), "");
  EXPECT_THAT(refusal_of(with_policy(65, pattern)),
              AllOf(HasSubstr("policies[0].terms"), HasSubstr("65 as_path patterns")));
  EXPECT_EQ(refusal_of(with_policy(128, match)), "");
  EXPECT_THAT(refusal_of(with_policy(129, match)), HasSubstr("matching 1032 communities"));
  EXPECT_EQ(refusal_of(with_policy(32, edit)), "");
  EXPECT_THAT(refusal_of(with_policy(33, edit)), HasSubstr("setting 264 communities"));
  EXPECT_EQ(refusal_of(with_policy(100, {.set = edit.set})), "") << "only one of these terms can apply";
}

}  // namespace
}  // namespace perch::config
