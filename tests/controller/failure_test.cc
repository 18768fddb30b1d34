#include "test_site.h"

namespace perch::controller::test {
namespace {

Names seats(TestSite& site, const std::string& name, std::initializer_list<const char*> which) {
  const Json customer = site.customer(name);
  Names nodes;
  for (const char* seat : which) nodes.push_back(customer[seat]);
  return nodes;
}

TEST(Failure, ADeadHostsCustomersGetNewShadowsAndKeepTheirState) {
  for (const bool with_power : {true, false}) {
    TestSite site;
    site.provision("branch", 40);
    with_power ? site.machine("host-0").kill() : site.power_off("host-0");
    site.run_for(500ms);
    EXPECT_TRUE(site.settles(with_power ? 500ms : 2s));
    EXPECT_EQ(site.stage.cold_starts, 0);
    EXPECT_EQ(site.node("host-0")["state"], with_power ? "gone" : "silent");
  }
}

TEST(Failure, HostsThatEndAsTheyTakeInAChangeAreGivenTimeToSayWhoseFaultItWas) {
  TestSite site;
  site.provision("acme", 1);
  const Json before = site.get("/v1/customers/acme-0");
  Json config = before["config"];
  config["limits"]["data_pps"] = 1234;
  site.cut(seats(site, "acme-0", {"owner", "shadow"}),
           site.names("controller"));  // so that they confirm nothing
  site.apply({config});
  site.heal();
  for (const char* seat : {"owner", "shadow"}) site.machine(before[seat]).kill();
  site.run_for(2s);
  EXPECT_EQ(site.stage.cold_starts, 0);
  site.run_for(2s);
  EXPECT_EQ(site.stage.cold_starts, 1);
}

TEST(Failure, RepairsCountTheTermsThatAFaultForcedAndNoOthers) {
  TestSite site({.hosts = 5});
  site.provision("acme", 1);
  const auto repairs = [&] { return site.get("/v1/moves")["repairs"]; };
  site.post("drain", seats(site, "acme-0", {"owner"}));
  site.run_for(5s);
  EXPECT_EQ(site.get("/v1/moves")["moves"], 1);
  EXPECT_EQ(repairs(), 0);
  int faults = 0;
  for (const char* seat : {"shadow", "owner"}) {
    site.machine(site.customer("acme-0")[seat]).kill();
    site.run_for(5s);
    EXPECT_EQ(repairs(), ++faults) << seat;
  }

  // The standby needs no term from the leader.
  const std::string first_gate = site.customer("acme-0")["gate"];
  site.machine(first_gate).kill();
  site.run_for(5s);
  EXPECT_EQ(site.get("/v1/moves")["gate_failovers"], 1);
  EXPECT_EQ(repairs(), faults);

  // A gate that has no standby does.
  site.machine(site.customer("acme-0")["gate"]).kill();
  site.start(first_gate);
  site.run_for(5s);
  EXPECT_EQ(repairs(), ++faults);
}

TEST(Failure, EachCopyThatDivergedIsCountedOnceThroughNewLeadersAndRestarts) {
  TestSite site;
  site.provision("acme", 1);
  const std::string host = site.customer("acme-0")["shadow"];
  const CustomerId id{site.customer("acme-0")["id"]};
  const auto diverge = [&] {
    for (const auto& [incarnation, node] : site.stage.nodes) {
      if (node->self().node == host) node->diverge(id);
    }
  };
  const auto count = [&] {
    site.run_for(2s);
    return site.get("/v1/moves")["copies_diverged"];
  };
  diverge();
  EXPECT_EQ(count(), 1);
  const Json event = site.get("/v1/events")["events"].back();
  EXPECT_EQ(event["kind"], "diverged");
  EXPECT_EQ(event["customer"], "acme-0");

  site.replace_leader();
  EXPECT_EQ(count(), 1);
  site.machine(host).kill();
  site.machine(host).start();
  site.run_for(2s);
  diverge();
  EXPECT_EQ(count(), 2);
}

TEST(Failure, AShortPauseOfAShadowCostsNoCopy) {
  TestSite site;
  site.provision("acme", 1);
  sim::Machine& shadow = site.machine(site.customer("acme-0")["shadow"]);
  shadow.pause();
  site.run_for(1s);
  shadow.resume();
  site.run_for(5s);
  EXPECT_EQ(site.stage.copies, 1);
}

// The new gate then waits 750 ms more, which scripted gates do not.
TEST(Failure, GatesAreReplacedInTwoSecondsWhenTheirRackIsCutOffWithTheLeader) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    TestSite site({.seed = seed, .io_nodes = 3, .hosts = 6, .racks = 3});
    site.provision("branch", 60);
    const int rack = site.leader().back() - '0';
    const Names side{site.leader(), fmt::format("io-{}", rack), fmt::format("host-{}", rack),
                     fmt::format("host-{}", rack + 3)};
    const Time began = site.timeline.now();
    site.isolate(side);
    EXPECT_TRUE(site.within(2s, [&] { return site.served() == 60; }));
    RecordProperty(fmt::format("served_ms_{}", seed), static_cast<int>((site.timeline.now() - began) / 1ms));
    EXPECT_TRUE(site.settles());
    EXPECT_EQ(site.stage.cold_starts, 0);

    site.heal();
    site.run_for(8s);
    for (const std::string& gate : site.names("io")) EXPECT_NEAR(site.node(gate)["gates"].get<int>(), 20, 10);
    for (const Json& c : site.customers()) {
      std::set<int> racks;
      for (const char* seat : {"gate", "owner", "shadow"})
        racks.insert((c[seat].get<std::string>().back() - '0') % 3);
      EXPECT_EQ(racks.size(), 3) << c;
    }
  }
}

TEST(Failure, AGateThatOnlyItsHostsCannotReachIsReplacedRatherThanTheHosts) {
  TestSite site;
  site.provision("acme", 1);
  site.cut(seats(site, "acme-0", {"gate"}), seats(site, "acme-0", {"owner", "shadow"}));
  EXPECT_TRUE(site.within(1500ms, [&] { return site.served() == 1; }));
  EXPECT_EQ(site.stage.cold_starts, 0);
}

TEST(Failure, HostsThatNoGateCanReachAreReplacedInTheEnd) {
  TestSite site;
  site.provision("acme", 1);
  site.cut(site.names("io"), seats(site, "acme-0", {"owner", "shadow"}));
  EXPECT_TRUE(site.settles(6s));
}

TEST(Failure, TwoHostsAreReplacedAtOnceIfGoneButNotIfOnlySilent) {
  for (const bool with_power : {true, false}) {
    TestSite site;
    site.provision("acme", 1);
    for (const std::string& host : seats(site, "acme-0", {"owner", "shadow"})) {
      with_power ? site.machine(host).kill() : site.power_off(host);
    }
    site.run_for(with_power ? 300ms : 4400ms);
    EXPECT_EQ(site.served(), with_power ? 1 : 0);
    EXPECT_TRUE(site.settles(1s));
  }
}

TEST(Failure, AnOwnerThatComesBackAsItIsBeingReplacedStartsNoTugOfWar) {
  for (int late_ms = 0; late_ms < 300; late_ms += 20) {
    std::set<Epoch> terms;
    TestSite site({.hosts = 3});
    site.stage.on_assign = [&, check = site.stage.on_assign](const proto::Assign& order) {
      check(order);
      ownership::from_proto(order.term()).for_each_term([&](const Members& term) {
        terms.insert(term.epoch);
      });
    };
    site.provision("acme", 1);
    site.stage.hung_targets = {"host-0", "host-1", "host-2"};
    site.move("acme-0", "");
    ASSERT_TRUE(site.within(1s, [&] { return site.customer("acme-0")["move"]["phase"] == "handover"; }));
    site.cut(site.names("io"), seats(site, "acme-0", {"owner", "shadow"}));
    ASSERT_TRUE(site.within(5s, [&] { return site.get("/v1/moves")["moves_failed"] == 1; }));
    site.etcd.latency = 50ms;
    site.heal();
    site.run_for(late_ms * 1ms);
    site.stage.hung_targets.clear();
    site.run_for(5s);
    EXPECT_TRUE(site.settles());
    EXPECT_LE(terms.size(), 4u) << late_ms;
    // Nor has a promotion or a failover followed the fourth.
    EXPECT_TRUE(terms.size() < 4 || site.customer("acme-0")["epoch"] == raw(*terms.rbegin())) << late_ms;
  }
}

TEST(Failure, ANewOwnerThatOnlyTheLeaderCannotHearIsLeftAlone) {
  TestSite site;
  site.stage.hung_targets = {"host-0"};
  ASSERT_EQ(site.apply({customer_config("acme", 1, {{"preferred_host", "host-0"}})}).status, 200);
  site.run_for(100ms);
  site.cut(site.names("controller"), {"host-0"});
  site.run_for(2s);
  site.stage.hung_targets.clear();
  site.heal();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.customer("acme")["epoch"], 2);
}

TEST(Failure, AGateAndAHostThatAreBothSilentWaitForAFence) {
  TestSite site({.io_nodes = 3});
  site.provision("acme", 1);
  const Names silent = seats(site, "acme-0", {"owner", "gate"});
  const std::string shadow = site.customer("acme-0")["shadow"];
  EXPECT_EQ(site.post("fence", silent).status, 409);
  for (const std::string& node : silent) site.power_off(node);
  site.run_for(10s);
  const Json problem = site.get("/v1/status")["problems"][0];
  EXPECT_EQ(problem["customers"], Json{"acme-0"});
  EXPECT_EQ(problem["command"], fmt::format("perch fence {} {}", silent[0], silent[1]));
  EXPECT_EQ(site.customer("acme-0")["epoch"], 2);

  ASSERT_EQ(site.post("fence", {silent[1]}).status, 200);
  site.machine(site.leader()).kill();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.customer("acme-0")["owner"], shadow);
  site.start(silent[1]);
  EXPECT_TRUE(site.within(2s, [&] { return site.node(silent[1])["state"] == "up"; }));
}

TEST(Failure, ThePowerHookFencesWhatIsOffAndNothingElse) {
  TestSite site({.controllers = 1, .io_nodes = 3});
  site.has_power_hook = true;
  site.machine("controller-0").kill();
  site.start("controller-0");
  site.provision("acme", 1);
  const Names silent = seats(site, "acme-0", {"owner", "gate"});
  site.isolate(silent);
  site.run_for(10s);
  EXPECT_EQ(site.customer("acme-0")["state"], "waiting");
  site.power_off(silent[1]);
  EXPECT_TRUE(site.settles());
  EXPECT_EQ(site.node(silent[0])["state"], "silent");
}

TEST(Failure, ASiteComesBackFromLosingAllPowerWithItsCustomersSpread) {
  TestSite site;
  site.provision("branch", 40);
  for (const std::string& name : site.names()) site.power_off(name);
  site.run_for(10s);
  for (const char* role : {"controller", "io", "host"}) {
    site.run_for(5s);
    for (const std::string& name : site.names(role)) {
      site.start(name);
      site.run_for(300ms);
    }
  }
  ASSERT_TRUE(site.settles());
  for (const std::string& host : site.names("host")) EXPECT_NEAR(site.node(host)["owners"].get<int>(), 10, 3);
}

TEST(Failure, TheOutageIsCountedFromTheFirstFault) {
  TestSite site({.hosts = 2});
  site.stage.recovery_takes = 60s;
  site.provision("acme", 1);
  const Time began = site.timeline.now();
  for (const std::string& host : site.names("host")) site.machine(host).kill();
  site.run_for(20s);
  site.start("host-0");
  site.run_for(10s);
  site.machine("host-0").kill();
  site.run_for(10s);
  site.start("host-1");
  ASSERT_TRUE(site.within(2s, [&] { return site.served() == 1; }));
  EXPECT_NEAR(to_seconds(*site.stage.running.begin()->second.outage), to_seconds(site.timeline.now() - began),
              0.5);
}

TEST(Failure, ASandboxStartsEvenWithNoRoomSoThatItsRoutesAreWithdrawn) {
  TestSite site({.hosts = 4, .host_memory_mb = 140});
  site.provision("a", 1, {{"expected_routes", 900'000}});
  site.provision("b", 1, {{"expected_routes", 900'000}});
  site.provision("c", 1, {{"expected_routes", 300'000}});
  site.provision("d", 1, {{"expected_routes", 300'000}});
  for (const std::string& host : seats(site, "a-0", {"owner", "shadow"})) site.machine(host).kill();
  site.run_for(5s);
  EXPECT_EQ(site.customer("a-0")["state"], "down");
  EXPECT_TRUE(site.within(10s, [&] { return site.served() == 4; }));
}

TEST(Failure, RecoveringHostsGetMostOfTheBudgetAndTheSumNeverExceedsIt) {
  TestSite site({.hosts = 6});
  site.provision("acme", 1);
  for (const std::string& host : seats(site, "acme-0", {"owner", "shadow"})) site.machine(host).kill();
  uint32_t largest = 0;
  for (int i = 0; i < 1000; ++i, site.run_for(5ms)) {
    uint32_t sum = 0;
    for (const std::string& host : site.names("host")) {
      const uint32_t share = site.scripted(host) ? site.scripted(host)->recovery_share() : 0;
      sum += share;
      largest = std::max(largest, share);
    }
    ASSERT_LE(sum, 400'000);
  }
  EXPECT_GE(largest, 320'000);
}

TEST(Failure, TheBudgetGoesToTheRecoveringHostThatHasRoutesWaiting) {
  TestSite site({.hosts = 4});
  site.stage.recovery_takes = 1min;
  site.provision("acme", 12);
  site.stage.with_budget_to_spare = {"host-1", "host-2", "host-3"};
  for (const std::string& host : site.names("host")) site.machine(host).kill();
  for (const std::string& host : site.names("host")) site.start(host);
  site.run_for(20s);
  EXPECT_GE(site.scripted("host-0")->recovery_share(), 320'000);
}

}  // namespace
}  // namespace perch::controller::test
