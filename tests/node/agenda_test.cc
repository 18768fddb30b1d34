#include "node/agenda.h"

#include <gtest/gtest.h>

namespace perch::node {
namespace {

TEST(Agenda, GivesThousandsTheirTurnsOverSeveralRoundsThoughTheFirstAreWokenAgain) {
  constexpr uint32_t kRounds = 10;
  constexpr uint32_t kCustomers = kRounds * Agenda::kMostInRound;
  Agenda agenda;
  std::set<CustomerId> all;
  for (uint32_t id = 1; id <= kCustomers; ++id) all.insert(CustomerId{id});
  std::set<CustomerId> attended;
  for (uint32_t round = 1; round <= kRounds; ++round) {
    const Time now{round * 1ms};
    agenda.wake(all);
    const std::vector<CustomerId> due = agenda.take_due(now);
    EXPECT_EQ(due.size(), Agenda::kMostInRound);
    EXPECT_LE(agenda.next(), now);
    attended.insert(due.begin(), due.end());
  }
  EXPECT_EQ(attended, all);
}

}  // namespace
}  // namespace perch::node
