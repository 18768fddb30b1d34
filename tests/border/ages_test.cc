// Border B passes a lost client's routes on to another site for as long as A does, and tells it their age.

#include "sites.h"

namespace perch::test {
namespace {

class Ages : public Sites {
 protected:
  // The west's A is gone for good, so the east has only B's routes.
  void SetUp() override {
    Sites::SetUp();
    run_for(10s);
    borders[0]->crash();
    run_for(45s);
    ASSERT_EQ(seen_outside(0)["received"], 0);
    west->crash();
  }

  uint64_t at_east_border() { return seen_outside(1)["received"]; }

  // From 66 s after the client's loss.
  void lose_b_and_expect_only_the_dead_routes_to_go_in_time() {
    ASSERT_EQ(at_east_border(), 2 * kRoutes);
    borders[1]->crash();
    run_for(46s);
    EXPECT_EQ(at_east_border(), kRoutes);
    EXPECT_EQ(watch(east, 25s), kRoutes);
  }
};

TEST_F(Ages, AnotherSiteKeepsALostClientsRoutesFor70SecondsByBAlone) {
  EXPECT_EQ(watch(east, 66s), 2 * kRoutes);
  EXPECT_EQ(watch(east, 5s), kRoutes);
}

TEST_F(Ages, ItDropsThemInTimeThoughBIsLostAndBothHaveMoved) {
  run_for(40s);
  const Time lost_at = now - 40s;
  for (Router* border : {borders[1], borders[3]}) {
    give_shadow(border);
    border->hand_over(now);
  }
  run_for(lost_at + 66s - now);
  lose_b_and_expect_only_the_dead_routes_to_go_in_time();
}

TEST_F(Ages, ABorderThatStartsMeanwhileIsSentThemWithTheirAge) {
  run_for(40s);
  borders[3]->crash();
  borders[3]->start_replacement(now, 0s, bgp::ToldPeers{.clients = {as_client(east)}});
  run_for(26s);
  lose_b_and_expect_only_the_dead_routes_to_go_in_time();
}

TEST_F(Ages, AClientThatHasReturnedHasTheWholeOfferAgain) {
  run_for(30s);
  west->start_replacement(now, 30s);
  run_for(30s);
  borders[1]->crash();
  EXPECT_EQ(watch(east, 75s), 2 * kRoutes);
}

}  // namespace
}  // namespace perch::test
