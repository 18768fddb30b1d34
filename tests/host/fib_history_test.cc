#include "host/publishing/fib_history.h"

#include <gtest/gtest.h>

namespace perch::host {
namespace {

constexpr Position at(uint32_t epoch, uint64_t index) { return {Epoch{epoch}, index}; }

class FibHistoryTest : public testing::Test {
 protected:
  FibHistoryTest() { log_.enable(true); }

  void write(Position position, uint32_t changes) {
    for (uint32_t i = 0; i < changes; ++i) log_.add_pe({i});
    history_.add(now_, position, log_, /*prefixes=*/1000);
  }

  Time now_{1h};
  routing::FibLog log_;
  FibHistory history_;
};

TEST_F(FibHistoryTest, GoesOnFromWhereTheTableIsComplete) {
  write(at(2, 10), 0);
  const uint64_t start = log_.end();
  write(at(2, 11), 3);
  write(at(2, 12), 0);
  write(at(2, 13), 4);
  EXPECT_EQ(history_.cursor_for({at(2, 12), at(2, 11)}), start + 3);
  EXPECT_EQ(history_.cursor_for({at(2, 10), at(2, 13)}), start);
  EXPECT_EQ(history_.version_at(start + 5), (fib::Version{at(2, 11), at(2, 13)}));
}

TEST_F(FibHistoryTest, RefusesATableWithAChangeThatThisCopyNeverHad) {
  write(at(2, 10), 1);
  write(at(3, 11), 1);
  EXPECT_FALSE(history_.cursor_for({at(2, 10), at(2, 11)}));
  EXPECT_FALSE(history_.cursor_for({at(2, 11), at(2, 11)}));
  EXPECT_FALSE(history_.cursor_for({{}, at(2, 10)}));
  EXPECT_TRUE(history_.cursor_for({at(2, 11), at(2, 10)})) << "the batch that it missed changed nothing";
}

TEST_F(FibHistoryTest, KeepsNoChangeOnceTheSandboxIsIdle) {
  write(at(2, 1), 0);
  write(at(2, 2), 500);
  now_ += 3s;
  write(at(2, 3), 0);
  EXPECT_EQ(log_.begin(), log_.end());
  EXPECT_FALSE(history_.cursor_for({at(2, 1), at(2, 1)}));
  EXPECT_EQ(history_.cursor_for({at(2, 2), at(2, 2)}), log_.end());
}

TEST_F(FibHistoryTest, WaitsForASlowStreamOnlyWhileThatIsCheaperThanAWholeTable) {
  write(at(2, 1), 0);
  const uint64_t cursor = log_.end();
  history_.set_first_unsent(cursor);
  for (uint64_t index = 2; index < 100; ++index) {
    now_ += 3s;
    write(at(2, index), 1000);
    EXPECT_EQ(log_.begin() <= cursor, index <= 19) << index;
    EXPECT_LT(log_.end() - log_.begin(), 20'000U);
  }
}

}  // namespace
}  // namespace perch::host
