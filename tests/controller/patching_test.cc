#include <cmath>

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

int moves(TestSite& site) { return site.get("/v1/moves")["moves"]; }

void restart_drained(TestSite& site, const Names& hosts, const Names& toward = {}) {
  Json request{{"nodes", hosts}};
  if (!toward.empty()) request["toward"] = toward;
  site.call("POST", "/v1/drain", request);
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

// Memory and load are made even by a few large or busy customers. The others must not pile up on the hosts
// whose turn comes last.
TEST(Patching, LeavesNoHostWithFarMoreThanItsShareOfSandboxes) {
  constexpr int kHosts = 16;
  constexpr int kBranches = 480;
  TestSite site({.hosts = kHosts});
  site.provision("full", 12, {{"expected_routes", 900'000}});
  site.provision("branch", kBranches);
  for (int i = 0; i < kBranches; ++i)
    site.stage.packets_per_s[fmt::format("branch-{}", i)] =
        static_cast<uint32_t>(40'000 / std::pow(i + 1, 0.8));
  site.run_for(3s);

  int most = 0;
  for (int first = 0; first < kHosts; first += 2) {
    const Names pair{fmt::format("host-{}", first), fmt::format("host-{}", first + 1)};
    for (const std::string& host : pair)
      most = std::max(most, site.node(host)["owners"].get<int>() + site.node(host)["shadows"].get<int>());
    restart_drained(site, pair);
  }
  EXPECT_LE(most, 1.3 * 2 * kBranches / (kHosts - 2));
}

TEST(Patching, RemovesOnlyItsOwnDrainsEvenAfterAnElection) {
  TestSite site({.hosts = 6});
  const Json all{{"nodes", Names{"host-0", "host-1", "host-2"}}, {"for_patch", true}};
  site.post("drain", {"host-0"});
  ASSERT_EQ(site.call("POST", "/v1/drain", all).status, 200);
  site.post("drain", {"host-1"});
  site.replace_leader();
  ASSERT_EQ(site.call("POST", "/v1/undrain", all).status, 200);
  EXPECT_TRUE(site.node("host-0").contains("drain"));
  EXPECT_TRUE(site.node("host-1").contains("drain"));
  EXPECT_FALSE(site.node("host-2").contains("drain"));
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

TEST(Refill, OnceAtTheEndEvensOutARollingPatchThatMovesMostCustomersOnce) {
  TestSite site({.hosts = 12});
  site.provision("branch", 120);
  Names patched;
  for (int i = 0; i < 12; i += 2) {
    const Names pair{fmt::format("host-{}", i), fmt::format("host-{}", i + 1)};
    restart_drained(site, pair, patched);
    patched.insert(patched.end(), pair.begin(), pair.end());
  }
  site.post("refill", patched);
  ASSERT_TRUE(refills_end(site));
  EXPECT_THAT(each_hosts(site, "owners"), testing::Each(10));
  EXPECT_THAT(each_hosts(site, "shadows"), testing::Each(10));
  EXPECT_LT(moves(site), 120 * 1.6)
      << "the first pair's move twice, and the last pair is refilled: 160 at the least";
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
