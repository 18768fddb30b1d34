#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

const Json kFullTable{{"expected_routes", 900'000}, {"preferred_host", "host-0"}};

// A host that has no part in the customer.
std::string spare_host(TestSite& site, const std::string& name) {
  const Json customer = site.customer(name);
  for (const std::string& host : site.names("host")) {
    if (customer["owner"] != host && customer["shadow"] != host) return host;
  }
  return "";
}

bool move_ends(TestSite& site, const std::string& name, Duration limit = 10s) {
  return site.within(limit, [&] { return !site.customer(name).contains("move"); });
}

bool reaches_phase(TestSite& site, const std::string& phase) {
  return site.within(5s, [&] { return site.get("/v1/moves")["in_progress"][0]["phase"] == phase; });
}

// Fails the test at any moment at which fewer than `count` customers have two copies.
void insist_on_protection(TestSite& site, int count) {
  site.timeline.after(5ms, [&site, count] {
    ASSERT_EQ(site.with_second_copy(), count);
    insist_on_protection(site, count);
  });
}

// Moves acme-0 to a host that never takes over.
bool hangs_in_handover(TestSite& site) {
  const std::string target = spare_host(site, "acme-0");
  site.stage.hung_targets.insert(target);
  site.move("acme-0", target);
  return reaches_phase(site, "handover");
}

TEST(Move, OfTheGateDoesNotCancelOneOfTheOwner) {
  TestSite site;
  site.provision("acme", 1, kFullTable);
  const std::string target = spare_host(site, "acme-0");
  ASSERT_EQ(site.move("acme-0", target).status, 200);
  site.move("acme-0", site.customer("acme-0")["gate"] == "io-0" ? "io-1" : "io-0");
  ASSERT_TRUE(move_ends(site, "acme-0"));
  EXPECT_EQ(site.customer("acme-0")["owner"], target);
}

TEST(Move, IsAllThatAFollowerOfThePlacementsIsSent) {
  TestSite site;
  site.provision("acme", 5);
  Json answer{{"cursor", ""}};
  const auto follow = [&] {
    answer = site.get("/v1/placements?since=" + answer["cursor"].get<std::string>());
    return std::pair(answer["whole"].get<bool>(), answer["customers"].size());
  };
  EXPECT_THAT(follow(), testing::Pair(true, 5));
  EXPECT_THAT(follow(), testing::Pair(false, 0));

  const std::string target = spare_host(site, "acme-3");
  site.move("acme-3", target);
  ASSERT_TRUE(site.settles());
  site.get("/v1/placements");  // somebody else's look takes nothing away
  ASSERT_THAT(follow(), testing::Pair(false, 1));
  EXPECT_EQ(answer["customers"][0]["owner"], target);

  site.call("DELETE", "/v1/customers/acme-0");
  EXPECT_THAT(follow(), testing::Pair(true, 4));
  site.power_off(site.leader());
  ASSERT_TRUE(site.settles(20s));
  for (int i = 0; i < 10; ++i) site.get("/v1/placements");
  EXPECT_THAT(follow(), testing::Pair(true, 4));
}

TEST(Move, CopiesThenHandsOverAndLetsTheOldOwnerGo) {
  TestSite site;
  site.provision("acme", 1, kFullTable);
  insist_on_protection(site, 1);
  const std::string target = spare_host(site, "acme-0");
  const uint64_t copied_before = site.get("/v1/moves")["bytes_copied"];
  ASSERT_EQ(site.move("acme-0", target).status, 200);
  ASSERT_TRUE(reaches_phase(site, "copying"));
  ASSERT_TRUE(reaches_phase(site, "handover"));
  ASSERT_TRUE(move_ends(site, "acme-0"));
  site.run_for(5s);
  EXPECT_EQ(site.customer("acme-0")["owner"], target);
  EXPECT_TRUE(site.scripted("host-0")->held().empty());

  site.machine(site.leader()).kill();
  const Json totals = site.get("/v1/moves");
  EXPECT_EQ(totals["moves"], 1);
  EXPECT_EQ(totals["bytes_copied"], copied_before + 45'064'000);
}

TEST(Move, ToTheShadowSwapsTheRolesWithoutACopy) {
  TestSite site;
  site.provision("acme", 1, kFullTable);
  const Json before = site.customer("acme-0");
  site.move("acme-0", before["shadow"]);
  ASSERT_TRUE(move_ends(site, "acme-0"));
  EXPECT_EQ(site.customer("acme-0")["owner"], before["shadow"]);
  EXPECT_EQ(site.customer("acme-0")["shadow"], before["owner"]);
  EXPECT_EQ(site.stage.copies, 1);
}

TEST(Move, OfTheGateLeavesTheHostsAloneAndSticksEvenInTheOwnersRack) {
  TestSite site({.racks = 2});
  site.provision("acme", 1);
  const Json before = site.customer("acme-0");
  const std::string other = before["gate"] == "io-0" ? "io-1" : "io-0";
  site.move("acme-0", other);
  ASSERT_TRUE(move_ends(site, "acme-0"));
  site.run_for(10s);
  EXPECT_EQ(site.customer("acme-0")["gate"], other);
  EXPECT_EQ(site.customer("acme-0")["owner"], before["owner"]);
}

TEST(Move, FailsCleanlyWhenItsTargetDiesOrHangs) {
  const std::vector<std::function<void(TestSite&, const std::string&)>> mishaps{
      [](TestSite& site, const std::string& host) { site.machine(host).kill(); },
      [](TestSite& site, const std::string& host) { site.power_off(host); },
      [](TestSite& site, const std::string& host) { site.stage.stuck_copies.insert(host); },
      [](TestSite& site, const std::string& host) { site.stage.hung_targets.insert(host); },
      [](TestSite& site, const std::string& host) {
        site.stage.hung_targets.insert(host);
        ASSERT_TRUE(reaches_phase(site, "handover"));
        site.machine(host).kill();
      }};
  for (const auto& mishap : mishaps) {
    TestSite site;
    site.provision("acme", 1, kFullTable);
    insist_on_protection(site, 1);
    const std::string target = spare_host(site, "acme-0");
    site.move("acme-0", target);
    ASSERT_TRUE(reaches_phase(site, "copying"));
    mishap(site, target);
    ASSERT_TRUE(move_ends(site, "acme-0", 20s));
    ASSERT_TRUE(site.settles());
    site.run_for(1s);
    EXPECT_EQ(site.customer("acme-0")["owner"], "host-0");
    EXPECT_EQ(site.customer("acme-0")["holders"].size(), 1);
    EXPECT_EQ(site.get("/v1/moves")["moves_failed"], 1);
  }
}

TEST(Move, KeepsAShadowThatIsSlowToFollowHoweverLongAllWasQuiet) {
  TestSite site;
  site.provision("acme", 1, kFullTable);
  site.run_for(100s);
  sim::Machine& shadow = site.machine(site.customer("acme-0")["shadow"]);
  const std::string target = spare_host(site, "acme-0");
  site.stage.hung_targets.insert(target);
  site.move("acme-0", target);
  ASSERT_TRUE(reaches_phase(site, "handover"));
  site.stage.hung_targets.clear();
  shadow.pause();
  site.run_for(250ms);
  shadow.resume();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.customer("acme-0")["shadow"], shadow.name());
}

TEST(Move, IsSupersededWhenAPromotionOvertakesIt) {
  TestSite site;
  site.provision("acme", 1, kFullTable);
  const std::string shadow = site.customer("acme-0")["shadow"];
  ASSERT_TRUE(hangs_in_handover(site));
  site.machine("host-0").kill();
  ASSERT_TRUE(site.settles(2s));
  EXPECT_EQ(site.customer("acme-0")["owner"], shadow);
  EXPECT_EQ(site.stage.cold_starts, 0);
}

TEST(Move, IsFinishedByTheNextLeaderWithoutASecondCopy) {
  for (const char* phase : {"copying", "handover"}) {
    TestSite site;
    site.provision("acme", 1, kFullTable);
    const std::string target = spare_host(site, "acme-0");
    site.move("acme-0", target);
    ASSERT_TRUE(reaches_phase(site, phase));
    site.power_off(site.leader());
    ASSERT_TRUE(move_ends(site, "acme-0"));
    EXPECT_EQ(site.customer("acme-0")["owner"], target);
    EXPECT_EQ(site.stage.copies, 2);
    EXPECT_EQ(site.get("/v1/moves")["moves"], 1);
    EXPECT_EQ(site.get("/v1/moves")["bytes_copied"], 2 * 45'064'000);
  }
}

TEST(Move, ThatTheNextLeaderFinishesIsTimedByThatLeader) {
  TestSite site;
  site.provision("acme", 1, kFullTable);
  const std::string target = spare_host(site, "acme-0");
  site.stage.hung_targets = {target};  // or this leader might finish it
  site.move("acme-0", target);
  ASSERT_TRUE(reaches_phase(site, "handover"));
  site.power_off(site.leader());
  const Time died_at = site.timeline.now();
  site.stage.hung_targets.clear();
  ASSERT_TRUE(move_ends(site, "acme-0"));
  const Json events = site.get("/v1/events")["events"];
  const auto moved = std::ranges::find_if(events, [](const Json& event) { return event["kind"] == "moved"; });
  ASSERT_NE(moved, events.end());
  EXPECT_LE(moved->at("duration_s").get<double>(), to_seconds(site.timeline.now() - died_at));
}

TEST(Drain, EmptiesTwoHostsOfTenFullTablesWithEveryoneProtectedThroughout) {
  TestSite site({.io_nodes = 4, .hosts = 8});
  for (const char* host : {"host-0", "host-1"}) {
    site.provision(fmt::format("full-{}", host), 5, {{"expected_routes", 900'000}, {"preferred_host", host}});
    site.provision(fmt::format("branch-{}", host), 70, {{"expected_routes", 2000}, {"preferred_host", host}});
  }
  site.provision("neighbour", 100, {{"expected_routes", 2000}});
  insist_on_protection(site, 250);
  const int owners = site.node("host-0")["owners"].get<int>() + site.node("host-1")["owners"].get<int>();
  const Time began = site.timeline.now();
  site.post("drain", {"host-0", "host-1"});
  // The twelve or so full tables go to six hosts that take 40 MB/s each: 3.4 s for one that gets three.
  ASSERT_TRUE(site.drain_becomes("done", {"host-0", "host-1"}, 4500ms));
  RecordProperty("drain_ms", static_cast<int>((site.timeline.now() - began) / 1ms));
  EXPECT_TRUE(site.scripted("host-0")->held().empty() && site.scripted("host-1")->held().empty());
  EXPECT_EQ(site.get("/v1/moves")["moves"], owners);
}

TEST(Drain, DoesNotQueueAllItsTablesAtTheEmptiestHost) {
  TestSite site({.hosts = 8});
  site.post("drain", {"host-7"});
  site.provision("neighbour", 18, {{"expected_routes", 900'000}});
  site.provision("full", 3, kFullTable);
  site.post("undrain", {"host-7"});
  const Time began = site.timeline.now();
  site.post("drain", {"host-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}, 4s));
  RecordProperty("drain_ms", static_cast<int>((site.timeline.now() - began) / 1ms));
}

TEST(Drain, OutlivesTheLeader) {
  TestSite site;
  site.provision("branch", 4, kFullTable);
  insist_on_protection(site, 4);
  site.post("drain", {"host-0"});
  site.run_for(500ms);
  site.power_off(site.leader());
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  EXPECT_EQ(site.stage.copies, 8);
}

TEST(Drain, AMarkedNodeGetsNothingEvenAfterARestart) {
  TestSite site;
  site.post("drain", {"host-0", "io-0"});
  site.machine("host-0").kill();
  site.start("host-0");
  site.provision("branch", 10, {{"preferred_host", "host-0"}});
  EXPECT_TRUE(site.drain_becomes("done", {"host-0", "io-0"}, 0s));
}

TEST(Drain, MovesTheGatesOfAnIoNodeButNotOfTheLast) {
  TestSite site;
  site.provision("branch", 100);
  insist_on_protection(site, 100);
  site.post("drain", {"io-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"io-0"}));
  site.post("drain", {"io-1"});
  EXPECT_TRUE(site.drain_becomes("blocked", {"io-1"}));
}

TEST(Drain, ThatCannotFitSaysWhyAndHarmsNoOne) {
  TestSite site({.hosts = 3, .host_memory_mb = 160});
  site.provision("a", 1, {{"expected_routes", 900'000}});
  site.provision("b", 1, {{"expected_routes", 500'000}});
  site.provision("c", 1, {{"expected_routes", 400'000}});
  site.provision("d", 1, {{"expected_routes", 550'000}});
  site.provision("e", 1, {{"expected_routes", 100'000}});
  insist_on_protection(site, 5);
  const Json rehearsal =
      site.call("POST", "/v1/drain?dry_run=true", {{"nodes", {"host-0"}}}).body["drains"][0];
  EXPECT_EQ(rehearsal["state"], "blocked");
  EXPECT_FALSE(site.node("host-0").contains("drain"));

  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("blocked", {"host-0"}));
  EXPECT_THAT(site.node("host-0")["drain"]["blocked"][0]["reason"], testing::HasSubstr("MB free"));
  EXPECT_EQ(site.get("/v1/status")["problems"][0]["kind"], "drain_blocked");
}

TEST(Drain, IsNotForetoldToBlockOnACustomerThatIsMerelyHandingOver) {
  TestSite site;
  site.provision("acme", 1, kFullTable);
  const std::string shadow = site.customer("acme-0")["shadow"];
  ASSERT_TRUE(hangs_in_handover(site));
  const Json rehearsal = site.call("POST", "/v1/drain?dry_run=true", {{"nodes", {shadow}}}).body["drains"][0];
  EXPECT_EQ(rehearsal["state"], "draining") << rehearsal;

  site.post("drain", {shadow});
  site.stage.hung_targets.clear();
  EXPECT_TRUE(site.drain_becomes("done", {shadow}));
}

TEST(Drain, GivesUpTheLastShadowOnlyWhenAllowedTo) {
  TestSite site({.hosts = 2});
  site.provision("branch", 10);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("blocked", {"host-0"}));
  EXPECT_EQ(site.with_second_copy(), 10);
  site.call("POST", "/v1/drain", {{"nodes", {"host-0"}}, {"unprotected", true}});
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  EXPECT_EQ(site.served(), 10);
  site.post("undrain", {"host-0"});
  EXPECT_TRUE(site.settles());
}

TEST(Drain, IsCalledOffByUndrain) {
  TestSite site;
  site.provision("full", 4, kFullTable);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(reaches_phase(site, "copying"));
  site.post("undrain", {"host-0"});
  site.run_for(5s);
  for (const Json& customer : site.customers()) {
    EXPECT_EQ(customer["owner"], "host-0");
    EXPECT_EQ(customer["holders"].size(), 1);
  }
  EXPECT_EQ(site.get("/v1/moves")["moves_failed"], 0);
}

TEST(Drain, OfASilentNodeIsNotDone) {
  TestSite site;
  site.provision("branch", 10);
  site.isolate({"host-0"});
  site.post("drain", {"host-0"});
  site.run_for(10s);
  EXPECT_EQ(site.with_second_copy(), 10);
  EXPECT_NE(site.node("host-0")["drain"]["state"], "done");
  site.heal();
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}));
}

}  // namespace
}  // namespace perch::controller::test
