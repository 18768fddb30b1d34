#include <gtest/gtest.h>

#include "exercise.h"

namespace perch::routing::testing {
namespace {

// The parameter is the seed. Few prefixes make paths compete; many make walks take several slices.
class RandomTable : public ::testing::TestWithParam<uint64_t> {
 protected:
  explicit RandomTable(size_t prefixes = std::array<size_t, 3>{30, 400, 3000}[GetParam() % 3])
      : exercise(GetParam(), prefixes) {}

  void run(int steps) {
    for (int i = 0; i < steps && !HasFailure(); ++i) exercise.step();
  }

  // The table goes on changing between chunks.
  void copy_while_changing(size_t copies) {
    struct Copy {
      TableSender sender;
      TableReceiver receiver;
      size_t size;

      Copy(Table& table, size_t first_size) : sender(table), size(first_size) {}
    };
    std::list<Copy> under_way;
    for (size_t i = 0; i < copies; ++i) under_way.emplace_back(exercise.original(), 1 + dice.below(500));
    while (!under_way.empty() && !HasFailure()) {
      run(dice.below(20));
      under_way.remove_if(
          [&](Copy& copy) { return send_chunk(copy.sender, copy.receiver, copy.size += 50); });
    }
  }

  bool send_chunk(TableSender& sender, TableReceiver& receiver, size_t size) {
    Buffer chunk;
    const bool last = sender.next(size, chunk);
    auto result = receiver.add(chunk);
    EXPECT_TRUE(result && result->has_value() == last);
    if (result && *result) exercise.add_copy(std::move(**result));
    return last;
  }

  // The copy is sent only the changes for a while, and must then behave as the original.
  void follow_by_changes(int sets) {
    std::optional<Table> copy;
    {
      TableSender sender(exercise.original());
      for (TableReceiver receiver; !copy;) {
        Buffer chunk;
        sender.next(1 << 16, chunk);
        copy = *receiver.add(chunk);
      }
    }
    TableSender sender(exercise.original(), TableSender::Start::with_changes);
    TableUpdater updater;
    for (int set = 0; set < sets; ++set) {
      if (dice.chance(0.2)) exercise.reconnect();
      run(dice.one_of({0, 3, 40}));
      ASSERT_TRUE(updater.apply(sender.take_changes(), *copy));
    }
    exercise.add_copy(*std::move(copy));
  }

  void alternate_between_changes_and_replay() {
    run(300);
    for (int round = 0; round < 3 && !HasFailure(); ++round) {
      follow_by_changes(15);
      run(200);
      exercise.retire_all_but_newest();
    }
    exercise.settle();
  }

  Dice dice{~GetParam()};
  Exercise exercise;
};

class LargeRandomTable : public RandomTable {
 protected:
  LargeRandomTable() : RandomTable(20'000) {}
};

TEST_P(RandomTable, AgreesWithTheModelAndSendsOnlyDifferences) {
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    run(dice.one_of({100, 1000, 3000}));
    exercise.settle();
  }
}

TEST_P(RandomTable, ACopyKeptByChangesBehavesAsTheOriginal) { alternate_between_changes_and_replay(); }
TEST_P(LargeRandomTable, ACopyKeptByChangesBehavesAsTheOriginal) { alternate_between_changes_and_replay(); }

TEST_P(RandomTable, CopiesMadeUnderChangeBehaveAsTheOriginal) {
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    run(1000);
    copy_while_changing(2);
    run(500);
    if (round == 1) exercise.settle();
    exercise.retire_all_but_newest();
  }
  exercise.settle();
}

// As with long attributes or costly policies: changes, sweeps and feeds are all cut short in the middle.
TEST_P(RandomTable, PullsThatAreCutShortSendTheSame) {
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    exercise.pull_limit.bytes = dice.one_of({100, 1000, 100'000});
    exercise.pull_limit.cost = dice.one_of({1, 5, 50}) * kMicrosecond;
    run(700);
    exercise.reconnect();
    if (round == 1) copy_while_changing(1);
    run(200);
    exercise.settle();
  }
}

// A copy holds only what can be reached, and the receiver refuses one whose size differs from the sender's.
TEST_P(RandomTable, LeaksNothing) {
  run(1500);
  copy_while_changing(1);
  exercise.retire_all_but_newest();
  run(500);
  exercise.empty();
  EXPECT_EQ(exercise.original().prefixes(), 0u);
  EXPECT_TRUE(copy_at_once(exercise.original()));
}

TEST_P(LargeRandomTable, FeedsOvertakenByChangesAndCopiesSendOnlyDifferences) {
  run(1500);
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    exercise.reconnect();
    run(dice.one_of({10, 200}));
    if (round % 4 != 1) continue;
    exercise.retire_all_but_newest();
    copy_while_changing(1);
  }
  exercise.settle();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeRandomTable, ::testing::Range<uint64_t>(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, RandomTable, ::testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace perch::routing::testing
