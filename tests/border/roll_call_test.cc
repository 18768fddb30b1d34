// What a border tells the members of a large VPN about each other.

#include <gtest/gtest.h>

#include "bgp/vouching.h"
#include "crowd.h"

namespace perch::border {
namespace {

class RollCall : public testing::Test {
 protected:
  static constexpr uint32_t kMembers = 300;
  static constexpr uint32_t kOutsider = kMembers;

  RollCall() {
    for (uint32_t number = 0; number <= kMembers; ++number) crowd.add(Crowd::client(number));
    crowd.run_for(1ms);
    for (uint32_t number = 0; number <= kMembers; ++number) {
      const Target vpn = target(number == kOutsider ? 2 : 1);
      if (number < 2 || number == kOutsider) crowd.import(Crowd::client(number), vpn);
      crowd.announce(Crowd::client(number), number, {{vpn}}, 1);
      crowd.end_table(Crowd::client(number));
    }
    crowd.run_for(4s);
  }

  // The latest list, if one has come since the last call.
  std::optional<std::vector<Ipv4Address>> told(uint32_t number) {
    bgp::Vouching word;
    bool has_ended = false;
    for (const Membership& each : std::exchange(crowd.at(Crowd::client(number)).memberships, {})) {
      if (each.target == notice(bgp::Notice::quiet_client, subject_of(each)))
        has_ended = word.add(crowd.now(), subject_of(each));
    }
    return has_ended ? std::optional(word.quiet) : std::nullopt;
  }

  Crowd crowd;
  const std::vector<Ipv4Address> nobody;
};

TEST_F(RollCall, OnlyTheMembersOfALargeVpnHearItAndTheyDoAgainAndAgain) {
  for (int round = 0; round < 4; ++round) {
    EXPECT_EQ(told(0), nobody);
    EXPECT_EQ(told(kOutsider), std::nullopt);
    crowd.run_for(bgp::kRollCallRepeat + bgp::kRollCallInterval);
  }
}

TEST_F(RollCall, NamesAClientFromItsFirstMissedKeepaliveUntilItsRoutesGo) {
  crowd.run_for(20s);
  crowd.at(Crowd::client(7)).is_cut_off = true;
  crowd.run_for(4700ms);
  EXPECT_EQ(told(0), std::vector{Crowd::client(7)});
  crowd.run_for(60s);
  EXPECT_EQ(told(1), std::vector{Crowd::client(7)});
  crowd.run_for(20s);
  EXPECT_EQ(told(0), nobody);
}

TEST_F(RollCall, VouchesForNobodyWhenMostAreQuiet) {
  for (uint32_t number = 2; number < kMembers; ++number) crowd.at(Crowd::client(number)).is_cut_off = true;
  crowd.run_for(12s);
  told(0);
  crowd.run_for(30s);
  EXPECT_EQ(told(0), std::nullopt);
}

}  // namespace
}  // namespace perch::border
