#include <gtest/gtest.h>

#include "dice.h"
#include "fixtures.h"
#include "model.h"
#include "routing/packed_attributes.h"

namespace perch::routing::testing {
namespace {

std::optional<Attributes> run(const Policy& policy, const Prefix& prefix, Attributes attributes) {
  const Policy::Terms matched = policy.decide(policy.narrow(prefix.family(), attributes), prefix);
  if (!policy.accepts(matched)) return std::nullopt;
  attributes.apply(policy.edit(matched, attributes));
  return attributes;
}

TEST(Policy, AgreesWithRunningItsTermsOneByOne) {
  Dice dice(1);
  for (int i = 0; i < 1000; ++i) {
    const Policy policy(dice.policy());
    for (int j = 0; j < 100; ++j) {
      const Prefix prefix = dice.prefix(dice.family());
      const Attributes attributes = dice.attributes();
      std::optional<Attributes> expected;
      if (const auto edits = run_policy(policy.definition(), prefix, attributes)) {
        expected = attributes;
        for (const config::Set& edit : *edits) expected->apply(edit);
        ASSERT_LT(prefix.length, policy.length_limit(prefix.family()));
      }
      ASSERT_TRUE(run(policy, prefix, attributes) == expected) << "policy " << i << ", route " << j;
    }
  }
}

TEST(Policy, TermsMatchTheRouteAsItEntered) {
  const config::Communities tag{.standard = {Community{7}}};
  const Policy policy =
      policy_of({{.set = {.prepend = {1, 2}, .add_communities = tag}, .action = config::Action::next},
                 {.match = {.communities = tag}, .action = config::Action::reject},
                 {.match = {.as_path = "^64500_"}, .set = {.prepend = {3}}}});
  const auto route = run(policy, prefix("10.0.0.0/8"), through({64500, 64501}));
  ASSERT_TRUE(route);
  EXPECT_EQ(to_string(route->as_path), "3 1 2 64500 64501");
  EXPECT_TRUE(route->has(Community{7}));
  EXPECT_FALSE(run(policy, prefix("10.0.0.0/8"), through({645001})));
}

TEST(Policy, TakesAListOfTenThousandPrefixes) {
  config::PrefixList list{"many"};
  for (uint32_t i = 0; i < 20'000; i += 2) list.prefixes.push_back({slash24(i), 24, 26});
  const Policy policy({.terms = {{.match = {.prefix_list = "many"}}}, .prefix_lists = {list}});
  for (uint32_t i = 0; i < 20'000; ++i) {
    ASSERT_EQ(run(policy, {slash24(i).address, 26}, {}).has_value(), i % 2 == 0);
    ASSERT_FALSE(run(policy, {slash24(i).address, 27}, {}));
  }
}

TEST(Policy, NoPolicyAcceptsNothing) {
  EXPECT_FALSE(run(Table().policy("missing"), prefix("10.0.0.0/8"), {}));
}

TEST(PackedAttributes, KeepEverything) {
  Dice dice(1);
  for (int i = 0; i < 10'000; ++i) {
    Attributes attributes = dice.attributes();
    for (int length = i % 1000 == 0 ? 1000 : 0; length > 0; --length) attributes.as_path.prepend(UINT32_MAX);
    Attributes unpacked;
    ASSERT_TRUE(PackedAttributes(attributes).unpack(unpacked));
    ASSERT_TRUE(unpacked == attributes);
  }
}

}  // namespace
}  // namespace perch::routing::testing
