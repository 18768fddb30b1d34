#include "host/recovery_budget.h"

#include <gtest/gtest.h>

namespace perch::host {
namespace {

constexpr CustomerId kLarge{1};
constexpr CustomerId kSmall{2};

TEST(RecoveryBudget, ServesTheSmallestFirstAndKeepsToItsRate) {
  RecoveryBudget budget;
  budget.set_rate(50'000);
  budget.set_waiting(kLarge, 900'000);
  budget.set_waiting(kSmall, 50);
  EXPECT_EQ(budget.first(), kSmall);

  uint32_t sent = 0;
  for (Time now{1h}; now < Time{1h} + 1s; now += 200us) {
    if (now < budget.due_at()) continue;
    budget.charge(now, RecoveryBudget::kSlicePrefixes);
    sent += RecoveryBudget::kSlicePrefixes;
  }
  EXPECT_GE(sent, 50'000);
  EXPECT_LE(sent, 56'000);
}

TEST(RecoveryBudget, GivesTheOthersTurnsAtATrickle) {
  RecoveryBudget budget;
  budget.set_waiting(CustomerId{2}, 50);
  EXPECT_EQ(budget.next_for_trickle(), std::nullopt);
  budget.set_waiting(CustomerId{1}, 900'000);
  budget.set_waiting(CustomerId{3}, 900'000);
  for (const uint32_t id : {1, 3, 1}) EXPECT_EQ(budget.next_for_trickle(), CustomerId{id});
}

TEST(RecoveryBudget, KeepsToALowRateAndSaysThatItIsShortOnlyWhileItSends) {
  RecoveryBudget budget;
  budget.set_rate(200);
  budget.set_waiting(kLarge, 900'000);
  uint32_t sent = 0;
  Time now{1h};
  for (; now < Time{1h} + 2s; now += 1ms) {
    if (now < budget.due_at()) continue;
    const uint32_t slice = budget.allow(RecoveryBudget::kSlicePrefixes);
    budget.charge(now, slice);
    sent += slice;
  }
  EXPECT_NEAR(sent, 420, 25);
  EXPECT_TRUE(budget.is_short(now));
  EXPECT_FALSE(budget.is_short(now + 2s));
}

}  // namespace
}  // namespace perch::host
