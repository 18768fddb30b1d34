#include "config/diff.h"

#include <gmock/gmock.h>

#include "config/document.h"

namespace perch::config {
namespace {

using testing::ElementsAre;

constexpr std::string_view kAcme = R"(
customers:
  - name: acme
    circuits: [{name: shop, vni: 7, switches: [192.0.2.1], addresses: [10.0.0.1/24]}]
    neighbours: [{address: 10.0.0.2, asn: 65001, md5_password: sesame}]
    prefix_lists: [{name: ours, prefixes: [10.1.0.0/16, 10.2.0.0/16]}]
    policies: [{name: in, terms: [{name: a, action: reject}, {name: b}]}]
)";

Customer acme_with(std::string_view from, std::string_view to) {
  std::string text(kAcme);
  text.replace(text.find(from), from.size(), to);
  return parse_document(text)->customers[0];
}

std::vector<std::string> lines_between(const Customer& before, const Customer& after) {
  std::vector<std::string> lines;
  for (const Difference& each : diff(&before, &after))
    lines.push_back(each.path + " " + each.before.dump() + " " + each.after.dump());
  return lines;
}

std::vector<std::string> after_replacing(std::string_view from, std::string_view to) {
  return lines_between(parse_document(kAcme)->customers[0], acme_with(from, to));
}

TEST(Diff, AnInsertedItemLeavesTheOthersAlone) {
  EXPECT_THAT(after_replacing("[10.1.0.0/16", "[10.0.0.0/16, 10.1.0.0/16"),
              ElementsAre(R"(prefix_lists[ours].prefixes null "10.0.0.0/16")"));
  EXPECT_THAT(
      after_replacing("neighbours: [", "neighbours: [{address: 10.0.0.3, asn: 7}, "),
      ElementsAre(R"(neighbours[10.0.0.3].address null "10.0.0.3")", "neighbours[10.0.0.3].asn null 7"));
}

TEST(Diff, ShowsThatAPasswordChangedButNotWhatItIs) {
  EXPECT_THAT(after_replacing("sesame", "barley"),
              ElementsAre(R"(neighbours[10.0.0.2].md5_password "<redacted>" "<redacted>")"));
}

TEST(Diff, TellsBfdGoingOffFromAReturnToItsDefaults) {
  const auto with_bfd = [](const std::string& bfd) { return acme_with("sesame", "sesame, bfd: " + bfd); };
  const Customer fast = with_bfd("{interval_ms: 100}");
  EXPECT_THAT(lines_between(fast, with_bfd("true")),
              ElementsAre("neighbours[10.0.0.2].bfd.interval_ms 100 null"));
  EXPECT_THAT(
      lines_between(fast, with_bfd("false")),
      ElementsAre("neighbours[10.0.0.2].bfd {} null", "neighbours[10.0.0.2].bfd.interval_ms 100 null"));
}

TEST(Diff, ShowsWhereANewAsIsPrepended) {
  EXPECT_THAT(lines_between(acme_with("{name: b}", "{name: b, set: {prepend: [7]}}"),
                            acme_with("{name: b}", "{name: b, set: {prepend: [8, 7]}}")),
              ElementsAre("policies[in].terms[b].set.prepend null 8",
                          "policies[in].terms[b].set.prepend (order) [7] [8,7]"));
}

TEST(Diff, ShowsANewOrderOfTerms) {
  EXPECT_THAT(after_replacing("{name: a, action: reject}, {name: b}", "{name: b}, {name: a, action: reject}"),
              ElementsAre(R"(policies[in].terms (order) ["a","b"] ["b","a"])"));
}

}  // namespace
}  // namespace perch::config
