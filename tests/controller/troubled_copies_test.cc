// Drains whose copies crawl or diverge end all the same: as done, or as blocked with the reason.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

const Json kLarge{{"expected_routes", 200'000}, {"preferred_host", "host-0"}};

std::string blockers(TestSite& site) { return site.node("host-0")["drain"]["blocked"].dump(); }

TEST(SlowCopies, MakeWayForOneToAnotherHost) {
  TestSite site;
  site.provision("acme", 1, kLarge);
  site.post("drain", {"host-0"});
  site.stage.stuck_copies = {"host-1", "host-2", "host-3"};
  site.run_for(1s);
  site.stage.stuck_copies.clear();
  for (const std::string& host : site.names("host")) {
    if (!site.scripted(host)->held().empty()) site.stage.slow_copies.insert(host);
  }
  ASSERT_EQ(site.stage.slow_copies.size(), 3);
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}, 90s));
}

TEST(SlowCopies, ToEveryHostBlockTheDrainAndGoOn) {
  TestSite site({.hosts = 3});
  site.provision("acme", 8, kLarge);
  site.stage.slow_copies = {"host-1", "host-2"};
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.within(150s, [&] {
    site.run_for(1s);
    return site.node("host-0")["drain"]["state"] == "blocked";
  }));
  EXPECT_THAT(blockers(site), HasSubstr("is too slow"));
  site.stage.slow_copies.clear();
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}));
}

TEST(SlowCopies, TheirSourceIsNotReleasedUnderThem) {
  TestSite site;
  site.provision("acme", 1, kLarge);
  const std::string shadow = site.customer("acme-0")["shadow"];
  site.stage.stuck_copies = {"host-1", "host-2", "host-3"};
  site.post("drain", {"host-0", shadow});
  site.run_for(1s);
  const Json moves = site.get("/v1/moves")["in_progress"];
  ASSERT_EQ(moves.size(), 2);
  for (const Json& move : moves) {
    if (move["what"] == "shadow") site.stage.stuck_copies.erase(move["to"]);
  }
  site.run_for(2s);
  EXPECT_FALSE(site.scripted(shadow)->held().empty());
  site.stage.stuck_copies.clear();
  EXPECT_TRUE(site.drain_becomes("done", {"host-0", shadow}));
}

TEST(DivergingCopies, LeaveForAHostThatBehavesAlike) {
  TestSite site;
  site.provision("acme", 1, kLarge);
  const std::string shadow = site.customer("acme-0")["shadow"];
  site.stage.other_release = {shadow};
  site.run_for(5s);
  ASSERT_TRUE(site.settles());
  EXPECT_NE(site.customer("acme-0")["shadow"], shadow);
  const Json diverged = site.get("/v1/moves")["copies_diverged"];
  site.post("drain", {"host-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}, 20s));
  EXPECT_EQ(site.get("/v1/moves")["copies_diverged"], diverged);
}

TEST(DivergingCopies, BlockADrainUnlessItMayLeaveCustomersUnprotected) {
  TestSite site({.hosts = 3});
  site.provision("acme", 4, kLarge);
  site.stage.other_release = {"host-2"};
  site.run_for(5s);
  site.post("drain", {"host-0"});
  EXPECT_FALSE(site.drain_becomes("done", {"host-0"}, 30s));
  ASSERT_EQ(site.node("host-0")["drain"]["state"], "blocked");
  EXPECT_THAT(blockers(site), HasSubstr("keep diverging"));

  site.call("POST", "/v1/drain", {{"nodes", {"host-0"}}, {"unprotected", true}});
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}));
  EXPECT_EQ(site.served(), 4);
}

TEST(DivergingCopies, OfLongAgoAreNotCountedAgainAtEachReconnect) {
  TestSite site({.hosts = 2});
  site.provision("acme", 1);
  const std::string shadow = site.customer("acme-0")["shadow"];
  site.stage.other_release = {shadow};
  ASSERT_TRUE(site.within(5s, [&] { return site.get("/v1/moves")["copies_diverged"] == 1; }));
  site.stage.other_release = {};
  site.run_for(10min);
  for (int blip = 0; blip < 2; ++blip) {
    site.cut({shadow}, site.names("controller"));
    site.run_for(3s);
    site.heal();
    site.run_for(5s);
  }
  EXPECT_EQ(site.get("/v1/moves")["copies_diverged"], 1);
  EXPECT_EQ(site.customer("acme-0")["protected"], true) << site.get("/v1/status")["problems"];
}

}  // namespace
}  // namespace perch::controller::test
