#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

int moves(TestSite& site) { return site.get("/v1/moves")["moves"]; }

void restart_drained(TestSite& site, const Names& hosts) {
  site.post("drain", hosts);
  ASSERT_TRUE(site.drain_becomes("done", hosts));
  for (const std::string& host : hosts) site.machine(host).kill();
  for (const std::string& host : hosts) site.start(host);
  site.run_for(1s);
  site.post("undrain", hosts);
}

bool refills_end(TestSite& site) {
  return site.within(30s, [&] {
    return site.get("/v1/nodes").dump().find("refilling") == std::string::npos;
  }) && site.settles();
}

std::vector<int> each_hosts(TestSite& site, const char* figure) {
  std::vector<int> figures;
  for (const std::string& host : site.names("host")) figures.push_back(site.node(host)[figure]);
  return figures;
}

bool leaves(TestSite& site, const std::string& name, Duration limit) {
  site.machine(name).post([&] { site.process(name).leave(); });
  site.run_for(1ms);
  return site.timeline.run_until(
      limit, [&] { return site.process(name).has_left(); }, 1ms);
}

TEST(Refill, GivesAnEmptyHostItsShareAndMovesNothingElse) {
  TestSite site({.hosts = 6});
  site.provision("branch", 120);
  restart_drained(site, {"host-0"});
  site.run_for(10s);
  ASSERT_EQ(site.node("host-0")["owners"], 0);

  const int before = moves(site);
  ASSERT_EQ(site.post("refill", {"host-0"}).status, 200);
  site.run_for(200ms);
  site.power_off(site.leader());
  site.run_for(2s);
  ASSERT_TRUE(refills_end(site));
  EXPECT_EQ(site.node("host-0")["owners"], 20);
  EXPECT_EQ(site.node("host-0")["shadows"], 20);
  EXPECT_EQ(moves(site) - before, 20);
  EXPECT_EQ(site.stage.cold_starts, 0);
}

TEST(Refill, LeavesCustomersOnTheirPreferredHost) {
  TestSite site({.hosts = 3});
  site.provision("pinned", 9, {{"preferred_host", "host-1"}});
  site.post("refill", site.names("host"));
  ASSERT_TRUE(refills_end(site));
  EXPECT_EQ(site.node("host-1")["owners"], 9);
}

TEST(Refill, OnceAtTheEndEvensOutARollingPatch) {
  for (const int racks : {0, 3})
    for (const bool each : {false, true}) {
      TestSite site({.io_nodes = 3, .hosts = 12, .racks = racks});
      site.provision("branch", 360);
      Names hosts = site.names("host");
      std::ranges::stable_sort(hosts, {}, [&](const std::string& host) { return site.node(host)["rack"]; });
      const int copies = site.stage.copies;
      for (size_t i = 0; i < hosts.size(); i += 2) {
        restart_drained(site, {hosts[i], hosts[i + 1]});
        if (each) {
          site.post("refill", {hosts[i], hosts[i + 1]});
          ASSERT_TRUE(refills_end(site));
        }
      }  // TRIAL
      site.post("refill", hosts);
      ASSERT_TRUE(refills_end(site));
      std::cout << racks << " each=" << each << " moves " << moves(site) << " copies "
                << site.stage.copies - copies << Json(each_hosts(site, "owners"))
                << Json(each_hosts(site, "shadows")) << "\n";  // TRIAL
      EXPECT_THAT(each_hosts(site, "owners"),
                  testing::Each(testing::AllOf(testing::Ge(25), testing::Le(35))));
    }
}

TEST(Leaving, AHostIsDrainedThroughAChangeOfLeaderAndItsSuccessorIsNot) {
  TestSite site;
  site.provision("branch", 40);
  site.power_off(site.leader());
  ASSERT_TRUE(leaves(site, "host-0", 10s));
  EXPECT_TRUE(site.scripted("host-0")->held().empty());
  EXPECT_EQ(site.with_second_copy(), 40);

  site.machine("host-0").kill();
  site.start("host-0");
  site.run_for(1s);
  EXPECT_FALSE(site.node("host-0").contains("drain"));
}

TEST(Leaving, OneOfTwoHostsHandsOverToTheShadows) {
  TestSite site({.hosts = 2});
  site.provision("branch", 10);
  ASSERT_TRUE(leaves(site, "host-0", 10s));
  EXPECT_TRUE(site.scripted("host-0")->held().empty());
  EXPECT_EQ(site.node("host-1")["owners"], 10);
}

TEST(Leaving, ALeaderIsSucceededWithoutTheUsualWait) {
  TestSite site;
  const std::string leader = site.leader();
  const Time start = site.timeline.now();
  ASSERT_TRUE(leaves(site, leader, 1s));
  EXPECT_NE(site.leader(), leader);
  EXPECT_LT(site.timeline.now() - start, 800ms);
}

}  // namespace
}  // namespace perch::controller::test
