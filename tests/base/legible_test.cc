#include "base/legible.h"

#include <gtest/gtest.h>

namespace perch {
namespace {

TEST(Legible, KeepsEveryScript) {
  for (const char* text : {"é 日本", "маршрут", "می\u200cرود", "🐟", R"(a "b" \c)"})
    EXPECT_EQ(legible(text), text);
}

TEST(Legible, ReplacesWhatCouldSteerATerminalOrEndALine) {
  EXPECT_EQ(legible("a\n\x1b[2J\x7f\u009b\u2028z"), "a??[2J???z");
  EXPECT_EQ(legible("a\u202eb\u202c"), "a?b?");
}

TEST(Legible, ReplacesEachMalformedByteAndKeepsWhatFollows) {
  EXPECT_EQ(legible("\xe6\x97z"), "??z");
  EXPECT_EQ(legible("\xc0\xaf\xed\xa0\x80\xff\xe6"), "???????");
}

TEST(Legible, CutsBetweenCharacters) {
  EXPECT_EQ(legible("日本", 6), "日本");
  EXPECT_EQ(legible("日本", 5), "日...");
}

}  // namespace
}  // namespace perch
