#include "io/datapath/parking.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace perch::io {
namespace {

class Parking : public testing::Test {
 protected:
  std::optional<wire::Head> park(uint8_t fill, size_t size = 100) {
    return parked.park(now, lot, {{Vni{fill}, {}}, Buffer(size, fill)});
  }

  std::vector<int> recall(wire::Ticket from) {
    std::vector<int> fills;
    parked.recall(now, lot, from, [&](const wire::Frame& frame) { fills.push_back(frame.bytes.back()); });
    return fills;
  }

  std::vector<int> reclaim() {
    std::vector<int> fills;
    parked.reclaim(now, lot, 1s, [&](const wire::Frame& frame) { fills.push_back(frame.bytes.back()); });
    return fills;
  }

  Duration whole_for() {
    const Time start = now;
    while (parked.is_wanted_whole(now)) now += 1ms;
    return now - start;
  }

  Time now{1h};
  ParkingLot lot;
  Parked parked;
};

TEST_F(Parking, FramesLeaveInAnyOrderAndOnlyOnce) {
  Random random{1};
  std::vector<std::pair<wire::Ticket, Buffer>> present;
  for (int step = 0; step < 50'000; ++step) {
    if (present.empty() || random.chance(step % 4000 < 2000 ? 0.6 : 0.3)) {
      const Buffer frame(1 + random.below(wire::kMaxFrameBytes), static_cast<uint8_t>(step));
      present.emplace_back(park(frame[0], frame.size()).value().ticket, frame);
      continue;
    }
    std::swap(present[random.below(present.size())], present.back());
    const auto& [ticket, frame] = present.back();
    ASSERT_EQ(copy_of(parked.find(ticket)->bytes()), frame);
    parked.remove(lot, ticket);
    ASSERT_EQ(parked.find(ticket), nullptr);
    present.pop_back();
    if (step % 1000 == 0) lot.trim();
  }
  EXPECT_LT(lot.bytes(), size_t{16} << 20);
}

TEST_F(Parking, ARecallYieldsThatFrameAndTheLaterOnesAndBeginsASeries) {
  std::vector<wire::Head> heads;
  for (uint8_t i = 0; i < 5; ++i) heads.push_back(park(i).value());
  parked.remove(lot, heads[3].ticket);
  EXPECT_THAT(recall(heads[1].ticket), testing::ElementsAre(1, 2, 4));
  EXPECT_NE(parked.find(heads[0].ticket), nullptr);
  EXPECT_EQ(parked.find(heads[4].ticket), nullptr);
  EXPECT_NE(park(5)->series, heads[4].series);
}

TEST_F(Parking, NoSequelLeavesOfAWholeFrameThatHasBeenRecalled) {
  std::vector<wire::Ticket> tickets;
  for (uint8_t i = 0; i < 5; ++i) tickets.push_back(park(i).value().ticket);
  parked.remove(lot, tickets[3]);  // granted
  recall(tickets[1]);
  std::vector<bool> barred;
  for (const wire::Ticket ticket : tickets) barred.push_back(parked.was_reclaimed(ticket));
  EXPECT_THAT(barred, testing::ElementsAre(false, true, true, false, true));
}

TEST_F(Parking, ReclaimsOnceWhatIsBehindTheLastAnswer) {
  std::vector<wire::Head> heads;
  for (uint8_t i = 0; i < 4; ++i) heads.push_back(park(i).value());
  parked.remove(lot, heads[1].ticket);
  EXPECT_THAT(reclaim(), testing::ElementsAre(2, 3));
  EXPECT_EQ(parked.find(heads[2].ticket), nullptr);
  EXPECT_THAT(reclaim(), testing::IsEmpty());
  EXPECT_FALSE(parked.is_wanted_whole(now));
  EXPECT_NE(park(4)->series, heads[3].series);
}

TEST_F(Parking, ReclaimsNoOvertakenFrameAfterASweepOrALateAnswer) {
  park(0);
  parked.sweep(lot);
  std::vector<wire::Head> heads;
  for (uint8_t i = 1; i < 6; ++i) heads.push_back(park(i).value());
  parked.remove(lot, heads[3].ticket);
  parked.remove(lot, heads[1].ticket);
  parked.sweep(lot);
  EXPECT_THAT(reclaim(), testing::ElementsAre(5));
}

TEST_F(Parking, ReclaimsFromTheFirstFrameOnButNothingOld) {
  park(0);
  EXPECT_THAT(reclaim(), testing::ElementsAre(0));
  park(1);
  now += 1100ms;
  park(2);
  EXPECT_THAT(reclaim(), testing::ElementsAre(2));
}

TEST_F(Parking, PausesForLongerWhileRecallsRecur) {
  for (const Duration expected : {20ms, 40ms, 80ms}) {
    recall(park(0)->ticket);
    EXPECT_EQ(whole_for(), expected);
  }
  now += 2s;
  recall(park(0)->ticket);
  EXPECT_EQ(whole_for(), 20ms);
}

TEST_F(Parking, IsBoundedAndGivesUpOnWhatASilentHostLeaves) {
  const wire::Ticket first = park(0)->ticket;
  while (park(1, 9000)) {
  }
  EXPECT_LE(lot.bytes(), size_t{64} << 20);
  parked.sweep(lot);
  EXPECT_NE(parked.find(first), nullptr);
  parked.sweep(lot);
  EXPECT_EQ(parked.find(first), nullptr);
  EXPECT_FALSE(parked.is_in_use());
  for (int i = 0; i < 20; ++i) lot.trim();
  EXPECT_LE(lot.bytes(), size_t{1} << 20);
  EXPECT_TRUE(park(2));
}

TEST_F(Parking, WithNoRoomLeftFramesWaitForTheLastAnswerButNotForLong) {
  wire::Ticket last{};
  while (const auto head = park(1)) last = head->ticket;
  EXPECT_TRUE(parked.awaits_answer(now));
  EXPECT_FALSE(parked.awaits_answer(now + 50ms));
  parked.remove(lot, last);
  EXPECT_FALSE(parked.awaits_answer(now));
}

TEST_F(Parking, KeepsEveryFrameWhileNoLaterOneHasLeft) {
  const wire::Ticket first = park(0)->ticket;
  while (park(1)) {
  }
  EXPECT_NE(parked.find(first), nullptr);
}

TEST_F(Parking, ALostAnswerHoldsUpNobody) {
  park(0);
  for (int i = 0; i < 100'000; ++i) parked.remove(lot, park(1).value().ticket);
}

}  // namespace
}  // namespace perch::io
