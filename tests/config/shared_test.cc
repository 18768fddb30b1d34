#include "config/shared.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/document.h"
#include "config/text.h"
#include "config/validate.h"

namespace perch::config {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

constexpr std::string_view kDocument = R"(site:
  name: ams
  asn: 64500
  core: {vni: 9, switches: [192.0.2.1], subnet: 100.64.0.0/16, sandbox_addresses: 100.64.128.0/17}
  shared:
    prefix_lists: [{name: unused}, {name: martians, prefixes: [127.0.0.0/8 le 32]}]
    policies: [{name: in, terms: [{match: {prefix_list: shared/martians}, set: {remove_communities: ["1:*"]}}]}]
    acls: [{name: open, description: "Café «Zoë»: all", rules: [{action: permit}]}]
    neighbour_templates: [{name: managed, hold_s: 30, bfd: true, import_policy: shared/in}]
customers:
  - name: acme
    circuits: [{name: a, vni: 1, switches: [192.0.2.2], addresses: [10.0.0.1/24], acl_in: shared/open}]
    neighbours:
      - {address: 10.0.0.2, asn: 65001, template: managed}
      - {address: 10.0.0.3, asn: 65001, template: managed, hold_s: 90, bfd: false}
      - {address: 10.0.0.4, asn: 65001, passive: true}
)";

std::string edited(std::string_view from, std::string_view to) {
  return std::string(kDocument).replace(kDocument.find(from), from.size(), to);
}

Document parsed(std::string_view text) {
  auto document = parse_document(text);
  if (!document) throw std::runtime_error(to_string(document.error()));
  return *document;
}

// With its line, if the reader finds it.
std::string problem_with(std::string_view from, std::string_view to) {
  auto document = parse_document(edited(from, to));
  if (!document) return fmt::format("{}: {}", document.error().line, to_string(document.error()));
  fill_templates(document->customers[0], document->site->shared);
  const auto problem = SharedChecker(document->site->shared).check(document->customers[0]);
  return problem ? to_string(*problem) : "";
}

TEST(Shared, ABorderIsSentTheOtherPairsAsPeersAndItsShareOfTheBudget) {
  const Site site{
      .recovery_updates_per_s = 1000,
      .borders = Borders{.addresses = {{1}, {2}, {3}, {4}}, .client_password = "secret", .pairs = 2}};
  const Router router = router_of({}, {}, site, border_sandbox(*site.borders, BorderId::b, 2));
  EXPECT_EQ(router.customer.name, "border:2b");
  EXPECT_EQ(router.site.recovery_updates_per_s, 500);
  const std::vector<BorderPeer>& peers = router.site.borders->peers;
  EXPECT_THAT(peers,
              ElementsAre(Field(&BorderPeer::border, BorderId::a), Field(&BorderPeer::border, BorderId::b)));
  EXPECT_EQ(peers[1].address, Ipv4Address{2});
  EXPECT_NE(peers[1].md5_password, "secret");
}

TEST(Shared, ASandboxIsSentWhatItUsesAndNoMore) {
  Document document = parsed(kDocument);
  fill_templates(document.customers[0], document.site->shared);
  const Router router = router_of({}, {}, *document.site, document.customers[0]);
  EXPECT_EQ(router.site.shared, Shared{});
  EXPECT_THAT(router.customer.prefix_lists, ElementsAre(Field(&PrefixList::name, "shared/martians")));
  EXPECT_THAT(router.customer.policies, ElementsAre(Field(&Policy::name, "shared/in")));
  EXPECT_THAT(router.customer.acls, ElementsAre(Field(&Acl::description, "")));
  const auto& neighbours = router.customer.neighbours;
  EXPECT_THAT(neighbours, ElementsAre(Field(&Neighbour::hold_s, 30), Field(&Neighbour::hold_s, 90),
                                      Field(&Neighbour::import_policy, "")));
  EXPECT_EQ(neighbours[0].bfd, Bfd{});
  EXPECT_EQ(neighbours[1].bfd, std::nullopt);
  EXPECT_EQ(neighbours[1].import_policy, "shared/in");
  EXPECT_EQ(validate(router).value_or(Problem{}).message, "");
}

TEST(Shared, ANeighbourIsPrintedAsItWasWrittenThoughItsTemplateIsFilledIn) {
  Document document = parsed(kDocument);
  fill_templates(document.customers[0], document.site->shared);
  EXPECT_EQ(parsed(to_yaml(document)), parsed(kDocument));
}

TEST(Shared, ANeighbourWithATemplateIsPrintedAsDisabledOnceAnOperatorHasDisabledIt) {
  Document document = parsed(kDocument);
  document.customers[0].neighbours[0].shutdown = true;
  EXPECT_EQ(parsed(to_yaml(document)), document);
}

TEST(Shared, MistakesAreNamed) {
  EXPECT_EQ(problem_with("ams", "ams"), "");
  EXPECT_THAT(problem_with("template: managed", "template: other"),
              HasSubstr("neighbours[0].template: site"));
  EXPECT_THAT(problem_with("template: managed", "template: ''"), HasSubstr("template: a name is"));
  EXPECT_THAT(problem_with("acl_in: shared/open", "acl_in: shared/shut"), HasSubstr("acls has no \"shut\""));
  EXPECT_THAT(problem_with("shared/martians", "martians"), HasSubstr("write it as shared/martians"));
  EXPECT_THAT(problem_with("shared/in", "shared/out"), HasSubstr("there is no shared/out"));
  EXPECT_THAT(problem_with("hold_s: 30", "md5_password: x"), HasSubstr("unknown key"));
  EXPECT_THAT(problem_with("hold_s: 30", "hold_s: 30, send_hold_s: 60"),
              HasSubstr("[1].send_hold_s: must be more"));
  EXPECT_THAT(problem_with("remove_communities", "add_communities"), HasSubstr("but not added"));
  EXPECT_THAT(problem_with("remove_communities: [\"1:*\"]", "add_communities: [\"target:1:1\"]"),
              HasSubstr("would join the VPNs"));
  EXPECT_THAT(problem_with(": all", "\\e[2J"), HasSubstr("no control character"));
  EXPECT_THAT(problem_with("    neighbours:", "    policies: [{name: shared/in}]\n    neighbours:"),
              HasSubstr("policies[0].name: a name is"));
}

TEST(Shared, ANeighbourIsJudgedWithItsTemplate) {
  EXPECT_EQ(problem_with("template: managed", "template: managed, send_hold_s: 40"), "");
  EXPECT_THAT(problem_with("10.0.0.2", "10.9.0.2"), HasSubstr("neighbours[0].address"));
}

TEST(AsPeopleType, JsonMayHaveAnyCharacter) {
  const Document document =
      parsed(R"({"customers": [{"name": "a", "description": "\ud842\udfb7 \\ud842"}]})");
  EXPECT_EQ(document.customers[0].description, "\U00020bb7 \\ud842");
  EXPECT_EQ(parsed(to_yaml(document)), document);
}

TEST(Shared, ItCountsTowardTheSizeOfACustomerThatUsesIt) {
  Document document = parsed(kDocument);
  Shared& shared = document.site->shared;
  shared.prefix_lists[0].prefixes.resize(100'000, shared.prefix_lists[1].prefixes[0]);
  fill_templates(document.customers[0], shared);
  EXPECT_FALSE(SharedChecker(shared).check(document.customers[0]));
  shared.prefix_lists[1].prefixes = shared.prefix_lists[0].prefixes;
  EXPECT_THAT(SharedChecker(shared).check(document.customers[0]).value_or(Problem{}).message,
              HasSubstr("what it uses of site.shared"));
}

TEST(AsPeopleType, OtherSpellingsGiveTheSameConfig) {
  const Document plain = parsed(kDocument);
  for (const std::string truth : {"TRUE", "True", "yes", "on"})
    EXPECT_EQ(parsed(edited("passive: true", "passive: " + truth)), plain) << truth;
  EXPECT_EQ(parsed(edited("bfd: true", "bfd: {}")), plain);
  EXPECT_EQ(parsed(edited("bfd: false", "bfd: No")), plain);
  EXPECT_EQ(parsed(edited("neighbours", "neighbors")), plain);
  EXPECT_EQ(parsed(edited("neighbour_", "neighbor_")), plain);
  EXPECT_EQ(parsed(edited("template: managed", "template: shared/managed")), plain);
  EXPECT_EQ(parsed(edited("site:\n", "\ufeffsite:  # no\u00a0harm\r\n")), plain);
}

TEST(AsPeopleType, WhatCannotBeSeenIsNamedWithItsLine) {
  EXPECT_THAT(problem_with("  asn", "\tasn"), HasSubstr("3: this line is indented with a tab"));
  EXPECT_THAT(problem_with("  name", "\tname"), HasSubstr("2: this line is indented with a tab"));
  EXPECT_THAT(problem_with("  name", "\u00a0\u00a0name"), HasSubstr("2: this line has a no-break space"));
  EXPECT_THAT(problem_with("asn: ", "asn:\u00a0"), HasSubstr("3: this line has a no-break space"));
  EXPECT_THAT(problem_with("64500", "64500\u200b"), HasSubstr("3: this line has a zero-width space"));
  EXPECT_THAT(problem_with("\"1:*\"", "*:1"), HasSubstr("7: a value that starts with * needs quotes"));
  EXPECT_THAT(problem_with("    neighbours:", "    neighbors: []\n    neighbours:"),
              HasSubstr("given twice"));
}

TEST(CommunityWildcard, IsPrintedAsWrittenAndRefusedIfMalformed) {
  for (const char* text : {"64500:*", "*:666", "*:*", "4200000000:*:7", "*:*:*"})
    EXPECT_EQ(to_string(parse_community_wildcard(text).value()), text);
  for (const char* text : {"*", "1:2", "65536:*", "1:2*", "1:*:", "1:*:2:3", "target:*:1"})
    EXPECT_FALSE(parse_community_wildcard(text)) << text;
}

}  // namespace
}  // namespace perch::config
