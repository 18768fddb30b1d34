#include "host/scheduler.h"

#include <gtest/gtest.h>

#include "ownership/timing.h"

namespace perch::host {
namespace {

constexpr CustomerId kGreedy{1};
constexpr CustomerId kOther{2};
constexpr Duration kSlice = 200us;

// The share of ten seconds that kGreedy gets with a limit of 10%, when all of these always have work.
double greedy_share(std::initializer_list<CustomerId> busy, Scheduler scheduler = {}) {
  for (const CustomerId customer : busy) scheduler.add(customer);
  Duration used{};
  for (Time now{1h}; now < Time{1h} + 10s; now += kSlice) {
    const CustomerId customer = *scheduler.next(now);
    if (customer == kGreedy) used += kSlice;
    scheduler.add(customer);
    scheduler.charge(now + kSlice, customer, kSlice, customer == kGreedy ? 10 : 100);
  }
  return to_seconds(used) / 10;
}

TEST(Scheduler, HoldsACustomerToItsCpuLimitOnlyWhileAnotherHasWork) {
  EXPECT_NEAR(greedy_share({kGreedy, kOther}), 0.1, 0.01);
  EXPECT_EQ(greedy_share({kGreedy}), 1);
}

TEST(Scheduler, GivesABorderAsMuchTimeAsAllTheCustomersTogether) {
  using enum Scheduler::Work;
  constexpr CustomerId kBorder{50};
  for (const Scheduler::Work work : {replay, copy, routing}) {
    Scheduler scheduler;
    for (uint32_t id = 1; id <= 100; ++id) scheduler.add(CustomerId{id}, work, CustomerId{id} == kBorder);
    Duration used{};
    for (Time now{1h}; now < Time{1h} + 1s; now += kSlice) {
      const CustomerId customer = scheduler.next(now).value();
      if (customer == kBorder) used += kSlice;
      scheduler.add(customer, work, customer == kBorder);
      scheduler.charge(now + kSlice, customer, kSlice, 100);
    }
    EXPECT_NEAR(to_seconds(used), 0.5, 0.01);
  }
}

TEST(Scheduler, GivesTheCopyOfASandboxThatIsNeverIdleItsShare) {
  using enum Scheduler::Work;
  for (const auto& [work, share] : {std::pair(replay, 0.25), std::pair(routing, 0.5)}) {
    Scheduler scheduler;
    Duration copied{};
    for (Time now{1h}; now < Time{1h} + 1s; now += kSlice) {
      scheduler.add(kGreedy, work);
      scheduler.add(kGreedy, copy);
      ASSERT_EQ(scheduler.next(now), kGreedy);
      if (scheduler.is_turn_of_copy()) copied += kSlice;
      scheduler.charge(now + kSlice, kGreedy, kSlice, 100);
    }
    EXPECT_NEAR(to_seconds(copied), share, 0.01);
    scheduler.forget(kGreedy);
    EXPECT_TRUE(scheduler.empty());
  }
}

TEST(Scheduler, GivesAHandoverAllTheTimeThatItMayTake) {
  Scheduler scheduler;
  scheduler.add(kOther);
  scheduler.hurry(kGreedy);
  for (Time now{1h}; now < Time{1h} + ownership::kLongestHandover; now += kSlice) {
    ASSERT_EQ(scheduler.next(now), kGreedy);
    scheduler.add(kGreedy);
    scheduler.charge(now + kSlice, kGreedy, kSlice, 10);
  }
}

TEST(Scheduler, HasHandoversTakeTurns) {
  Scheduler scheduler;
  scheduler.hurry(kOther);
  scheduler.hurry(kGreedy);
  EXPECT_NEAR(greedy_share({}, scheduler), 0.5, 0.01);
}

TEST(Scheduler, GivesAHandoverThatNeverEndsHalfTheTime) {
  Scheduler scheduler;
  scheduler.hurry(kGreedy);
  EXPECT_NEAR(greedy_share({kOther}, scheduler), 0.5, 0.03);
  scheduler.stop_hurrying(kGreedy);
  EXPECT_NEAR(greedy_share({kOther}, scheduler), 0.1, 0.01);
}

}  // namespace
}  // namespace perch::host
