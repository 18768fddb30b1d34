#include "config/as_path_pattern.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <re2/re2.h>

#include "base/random.h"

namespace perch::config {
namespace {

using ::testing::HasSubstr;

std::string one_of(Random& random, std::initializer_list<const char*> texts) {
  return texts.begin()[random.below(texts.size())];
}

std::string random_pattern(Random& random, int depth) {
  std::string pattern;
  do {
    if (depth > 0 && random.chance(0.2)) {
      pattern += one_of(random, {"(", "(?:"}) + random_pattern(random, depth - 1) + ")";
    } else {
      pattern += one_of(random, {"1", "2", "3", "_", "_", " ", ".", "(^)", "($)", "[12]", "[^1 ]", "[1-3,]",
                                 "\\d", "\\S", "\\{", "}", ",", "x"});
    }
    if (random.chance(0.3)) pattern += one_of(random, {"*", "+", "?", "{2}", "{0}", "{0,2}", "{2,}", "+?"});
    if (random.chance(0.1)) pattern += '|';
  } while (random.chance(0.7));
  return pattern;
}

TEST(AsPathPattern, AgreesWithRe2) {
  Random random{1};
  size_t compared = 0;
  for (int i = 0; i < 5000; ++i) {
    const std::string text =
        one_of(random, {"", "^"}) + random_pattern(random, 2) + one_of(random, {"", "$"});
    const RE2 reference(absl::StrReplaceAll(text, {{"_", "(?:^| |$)"}}));
    ASSERT_TRUE(reference.ok()) << text;
    const auto pattern = AsPathPattern::compile(text);
    if (!pattern) {
      ASSERT_THAT(pattern.error().message, HasSubstr("too complex")) << text;
      continue;
    }
    ++compared;
    for (int j = 0; j < 30; ++j) {
      std::string path;
      while (random.chance(0.8)) path += one_of(random, {"1", "2", "3", "9", " ", " ", "{", ",", "}"});
      ASSERT_EQ(pattern->is_found_in(path), RE2::PartialMatch(path, reference)) << text << " in " << path;
    }
  }
  EXPECT_GT(compared, 4900u);
}

TEST(AsPathPattern, TakesThePatternsOfARealNetwork) {
  std::string tier_one = "_(174";
  for (const int asn : {209,  701,  702,  1239, 1299, 2828, 2914, 3257, 3320, 3356, 3491,
                        3549, 3561, 4134, 5511, 6453, 6461, 6762, 6830, 7018, 12956})
    tier_one += fmt::format("|{}", asn);
  for (const auto& [pattern, path] : std::vector<std::pair<std::string, std::string>>{
           {tier_one + ")_", "64500 3356 64501"},
           {"_(6451[2-9]|645[2-9][0-9]|64[6-9][0-9]{2}|65[0-4][0-9]{2})_", "3356 65001"},
           {"_42[0-9]{8}_", "3356 4200000001"},
           {"^([0-9]+_){3,50}$", "1 2 3 4"},
           {"^64500(_64500)*_[0-9]+$", "64500 64500 7"}}) {
    const auto compiled = AsPathPattern::compile(pattern);
    ASSERT_TRUE(compiled) << pattern << ": " << compiled.error().message;
    EXPECT_TRUE(compiled->is_found_in(path)) << pattern;
    EXPECT_FALSE(compiled->is_found_in("64500")) << pattern;
  }
}

TEST(AsPathPattern, SaysWhyItRefusesOne) {
  for (const auto& [pattern, reason] :
       std::vector<std::pair<std::string, std::string>>{{"1.{30}$", "too complex"},
                                                        {"((1{99}){99}){99}", "repeats too much"},
                                                        {"(1", "has no ')'"},
                                                        {"1)", "has no '('"},
                                                        {"[1", "has no ']'"},
                                                        {"*1", "nothing to repeat"},
                                                        {"1**", "nothing to repeat"},
                                                        {"[9-1]", "backwards"},
                                                        {"1{3,2}", "backwards"},
                                                        {"\\b1", "not supported"},
                                                        {"1\\", "ends too soon"}}) {
    const auto compiled = AsPathPattern::compile(pattern);
    ASSERT_FALSE(compiled) << pattern;
    EXPECT_THAT(compiled.error().message, HasSubstr(reason)) << pattern;
  }
}

}  // namespace
}  // namespace perch::config
