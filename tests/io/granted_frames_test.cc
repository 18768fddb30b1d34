#include "io/datapath/granted_frames.h"

#include <gmock/gmock.h>

namespace perch::io {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum GrantedFrames::Succession;

constexpr CustomerId kAcme{1};
constexpr Epoch kOwner{4};
constexpr Epoch kPromoted{5};

class GrantedFramesTest : public testing::Test {
 protected:
  void keep(uint32_t ticket, CustomerId customer = kAcme) {
    const Buffer frame(1000, static_cast<uint8_t>(ticket));
    granted.keep(now, customer, kOwner, wire::Ticket{ticket}, {{}, frame});
  }

  std::vector<int> sent_to(Epoch owner, CustomerId customer = kAcme,
                           GrantedFrames::Succession how = failure) {
    std::vector<int> tickets;
    for (Backlog frames = granted.on_owner(now, customer, owner, how); !frames.empty();)
      frames.pop().frames.drain([&](const wire::Frame& frame) { tickets.push_back(frame.bytes[0]); });
    return tickets;
  }

  Time now{1000s};
  GrantedFrames granted;
};

TEST_F(GrantedFramesTest, ThoseThatHaveNotLeftGoToThePromotedShadowOnceAndInOrder) {
  for (const uint32_t ticket : {3, 1, 2}) keep(ticket);
  granted.on_sequel(now, kAcme, kOwner, wire::Ticket{2}, /*is_early=*/false);
  EXPECT_THAT(sent_to(kOwner), IsEmpty());
  EXPECT_THAT(sent_to(kPromoted), ElementsAre(1, 3));
  EXPECT_THAT(sent_to(kPromoted), IsEmpty());
}

TEST_F(GrantedFramesTest, NoneIsKeptOfAPacketWhoseSequelCameFirst) {
  granted.on_sequel(now, kAcme, kOwner, wire::Ticket{1}, /*is_early=*/true);
  keep(1);
  EXPECT_THAT(sent_to(kPromoted), IsEmpty());
}

TEST_F(GrantedFramesTest, OutliveAHandoverAndStillLeaveOnlyOnce) {
  for (const uint32_t ticket : {1, 2}) keep(ticket);
  EXPECT_THAT(sent_to(Epoch{8}, kAcme, handover), IsEmpty());
  EXPECT_TRUE(granted.on_sequel(now, kAcme, Epoch{8}, wire::Ticket{1}, /*is_early=*/false));
  EXPECT_THAT(sent_to(Epoch{9}), ElementsAre(2));
  EXPECT_FALSE(granted.on_sequel(now, kAcme, Epoch{9}, wire::Ticket{2}, /*is_early=*/false));
  EXPECT_THAT(sent_to(Epoch{12}), IsEmpty());
}

TEST_F(GrantedFramesTest, NoneOutlivesATermOfAnotherGate) {
  keep(1);
  EXPECT_THAT(sent_to(Epoch{7}, kAcme, by_other_gate), IsEmpty());
  EXPECT_TRUE(granted.empty());
}

TEST_F(GrantedFramesTest, NoneOutlivesItsWait) {
  keep(1);
  keep(1, CustomerId{2});
  now += 3s;
  EXPECT_THAT(sent_to(kPromoted), IsEmpty());
  granted.sweep(now);
  EXPECT_TRUE(granted.empty());
}

TEST_F(GrantedFramesTest, ACustomerThatFillsItsRoomLeavesSomeForAnother) {
  for (uint32_t ticket = 0; ticket < 50'000; ++ticket) keep(ticket, CustomerId{2});
  keep(1);
  EXPECT_THAT(sent_to(kPromoted), ElementsAre(1));
  EXPECT_LT(sent_to(kPromoted, CustomerId{2}).size(), 1100u);
}

}  // namespace
}  // namespace perch::io
