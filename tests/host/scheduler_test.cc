#include "host/scheduler.h"

#include <gtest/gtest.h>

namespace perch::host {
namespace {

constexpr CustomerId kGreedy{1};
constexpr CustomerId kOther{2};
constexpr Duration kSlice = 200us;

// The share of ten seconds that kGreedy gets with a limit of 10%, when all of these always have work.
double greedy_share(std::initializer_list<CustomerId> busy) {
  Scheduler scheduler;
  for (const CustomerId customer : busy) scheduler.add(customer);
  Duration used{};
  for (Time now{1h}; now < Time{1h} + 10s; now += kSlice) {
    const CustomerId customer = *scheduler.next(now);
    if (customer == kGreedy) used += kSlice;
    scheduler.charge(now + kSlice, customer, kSlice, customer == kGreedy ? 10 : 100);
    scheduler.add(customer);
  }
  return to_seconds(used) / 10;
}

TEST(Scheduler, HoldsACustomerToItsCpuLimitOnlyWhileAnotherHasWork) {
  EXPECT_NEAR(greedy_share({kGreedy, kOther}), 0.1, 0.01);
  EXPECT_EQ(greedy_share({kGreedy}), 1);
}

TEST(RecoveryBudget, ServesTheSmallestFirstAndKeepsToItsRate) {
  RecoveryBudget budget;
  budget.set_rate(50'000);
  budget.set_waiting(kGreedy, 900'000);
  budget.set_waiting(kOther, 50);
  EXPECT_EQ(budget.first(), kOther);

  uint32_t sent = 0;
  for (Time now{1h}; now < Time{1h} + 1s; now += kSlice) {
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

}  // namespace
}  // namespace perch::host
