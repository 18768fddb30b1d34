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

// The columns of the table in docs/config.md.
TEST(ConfigCost, TheMixesThatTheDocumentsNameAreAccepted) {
  using Mix = std::array<uint32_t, 5>;
  for (const auto [circuits, routes, ranges, terms, rules] :
       {Mix{256, 2'500, 10'000, 512, 1'024}, Mix{1'024, 1'000, 5'000, 256, 1'024},
        Mix{16, 10'000, 5'000, 128, 512}, Mix{16, 100, 50'000, 64, 512}}) {
    const auto address = [](uint32_t circuit, int host) {
      return fmt::format("10.{}.{}.{}", circuit >> 8, circuit & 255, host);
    };
    nlohmann::json customer{{"name", "isp"}};
    for (uint32_t i = 0; i < circuits; ++i) {
      customer["circuits"].push_back({{"name", fmt::format("c{}", i)},
                                      {"vni", 1000 + i},
                                      {"switches", {"192.0.2.1"}},
                                      {"addresses", {address(i, 1) + "/24"}}});
      customer["neighbours"].push_back({{"address", address(i, 2)}, {"asn", 65001}, {"import_policy", "in"}});
    }
    for (uint32_t i = 0; i < routes; ++i) {
      customer["static_routes"].push_back(
          {{"prefix", fmt::format("11.{}.{}.0/24", i >> 8, i & 255)}, {"via", {address(0, 2)}}});
    }
    nlohmann::json& list = customer["prefix_lists"][0] = {{"name", "irr"}};
    for (uint32_t i = 0; i < ranges; ++i) list["prefixes"].push_back(fmt::format("2001:db8:{:x}::/48", i));
    const nlohmann::json term{{"match", {{"prefix_list", "irr"}}}};
    customer["policies"][0] = {{"name", "in"}, {"terms", std::vector(terms, term)}};
    const nlohmann::json rule{{"action", "permit"}};
    customer["acls"][0] = {{"name", "acl"}, {"rules", std::vector(rules, rule)}};
    const auto document = parse_document(nlohmann::json{{"customers", {customer}}}.dump());
    EXPECT_EQ(document ? "" : to_string(document.error()), "") << circuits << " " << routes;
  }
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
