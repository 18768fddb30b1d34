// The budget of recoveries, where the first border's peer outside is a reflector.

#include <gtest/gtest.h>

#include "sites.h"

namespace perch::test {
namespace {

class Pacing : public Sites {
 protected:
  static constexpr uint32_t kTable = 5000;

  void SetUp() override {
    Sites::SetUp();
    set_routes(west, kTable);
    edit_west_borders([](config::Site& site) {
      site.recovery_updates_per_s = 2000;
      site.borders->peers[0].role = config::PeerRole::reflector;
      site.borders->peers[0].vpns = config::Vpns::all;
    });
    run_for(5s);
  }

  uint64_t at_reflector() { return seen_outside()["received"]; }

  void restart_west_after_its_routes_have_gone() {
    west->crash();
    run_for(115s);
    ASSERT_EQ(at_reflector(), kRoutes);
    west->start_replacement(now, 115s);
    ASSERT_TRUE(run_until([&] { return borders[0]->owner().summary().routes > kTable; }));
  }
};

TEST_F(Pacing, ASandboxNeedsNoAllowanceToSendTheBordersItsTable) {
  const uint64_t updates = updates_outside();
  west->crash();
  west->backbone_allowance = 0;
  west->start_replacement(now, 0s);
  run_for(100s);
  EXPECT_EQ(updates_outside(), updates);
}

TEST_F(Pacing, ABorderPacesTheRoutesOfARestartThatItNoLongerHad) {
  restart_west_after_its_routes_have_gone();
  run_for(2s);
  EXPECT_NEAR(at_reflector(), kRoutes + 2000, 400);
  give_shadow(borders[0]);
  borders[0]->hand_over(now);
  run_for(4s);
  EXPECT_EQ(at_reflector(), kRoutes + kTable);
}

TEST_F(Pacing, NeitherWithdrawalsNorOtherCustomersWaitForThat) {
  restart_west_after_its_routes_have_gone();
  run_for(3s);
  const uint64_t before = at_reflector();
  set_routes(west_annex, kRoutes + kTable);
  run_for(200ms);
  EXPECT_GE(at_reflector(), before + kTable);
  set_routes(west, 0);
  run_for(200ms);
  EXPECT_EQ(at_reflector(), kRoutes + kTable);
}

TEST_F(Pacing, WhatIsLeftAfter80SecondsGoesAtFullSpeed) {
  edit_west_borders([](config::Site& site) { site.recovery_updates_per_s = 40; });
  restart_west_after_its_routes_have_gone();
  run_for(70s);
  EXPECT_LT(at_reflector(), kRoutes + 1600);
  run_for(20s);
  EXPECT_EQ(at_reflector(), kRoutes + kTable);
}

class PacingOfBoth : public Pacing {
 protected:
  void SetUp() override {
    Pacing::SetUp();
    edit_west_borders([](config::Site& site) {
      site.borders->peers[1].role = config::PeerRole::reflector;
      site.borders->peers[1].vpns = config::Vpns::all;
    });
    set_routes(west, kLargeTable);
    run_for(15s);
  }

  // Returns when B's reflector has had its table twice. No second may exceed the budget.
  Duration replace_b_and_then_a(Duration a_after) {
    const Time began = now;
    const uint64_t resets = seen_outside(1)["resets"];
    const auto replace = [&](Router* border) {
      border->crash();
      replace_border(border, 0s);
    };
    replace(borders[1]);
    std::array<uint64_t, 2> stale{};
    while (now < began + 60s && (seen_outside(1)["resets"] < resets + 2 || stale[1] != 0)) {
      if (now >= began + a_after) {
        replace(borders[0]);
        a_after = 1h;
      }
      run_for(1s);
      uint64_t sent = 0;
      for (const uint32_t border : {0, 1}) {
        const uint64_t before = std::exchange(stale[border], seen_outside(border)["stale"]);
        sent += before - std::min(before, stale[border]);
      }
      EXPECT_LE(sent, 2500);
    }
    return now - began;
  }

  static constexpr uint32_t kLargeTable = 9700;  // with the others, 10 s of one share
};

TEST_F(PacingOfBoth, BRenewsItsOfferWithTheShareThatADoesNotNeed) {
  EXPECT_LE(replace_b_and_then_a(0s), 18s);
}

// A second loss of both would otherwise find no copy of some routes that is not stale.
TEST_F(PacingOfBoth, ButNotBeforeAHasSentItsTable) {
  const uint64_t resets = seen_outside(1)["resets"];
  for (Router* border : {borders[1], borders[0]}) {
    border->crash();
    replace_border(border, 0s);
    run_for(5s);
  }
  ASSERT_TRUE(run_until([&] { return seen_outside(1)["resets"] == resets + 2; }, 30s));
  EXPECT_EQ(seen_outside(0)["stale"], 0);
}

TEST_F(PacingOfBoth, AndWithOnlyItsOwnWhileARestarts) { EXPECT_GE(replace_b_and_then_a(9s), 19s); }

}  // namespace
}  // namespace perch::test
