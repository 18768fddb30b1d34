// etcd loses its latest writes, or all of them, while the hosts and I/O nodes keep running.

#include "controller/store/records.h"
#include "site_fixture.h"

namespace perch::sim {
namespace {

class LostWrites : public SiteTest {
 protected:
  LostWrites() : SiteTest(scenario(300), {.hosts = 4}) {}

  void save_etcd() { saved_ = site.etcd().list(""); }

  // Sets etcd back to what was saved, if anything. A sole survivor says so; other ways of losing writes do
  // not.
  void lose_writes(bool says_so) {
    for (Machine* controller : site.controllers()) controller->power_off();
    timeline.run_for(1s);
    controller::Transaction erasure;
    for (const controller::Entry& entry : site.etcd().list("").entries) erasure.deletes.push_back(entry.key);
    site.etcd().apply(erasure);
    for (const controller::Entry& entry : saved_.entries)
      site.etcd().apply({.puts = {{entry.key, entry.value}}});
    if (says_so) site.etcd().apply({.puts = {{controller::keys::kHistoryLost, ""}}});
    for (Machine* controller : site.controllers()) controller->start();
    timeline.run_for(5s);
  }

  void hold_elections(int count) {
    for (int i = 0; i < count; ++i) {
      for (Machine* controller : site.controllers()) controller->power_off();
      for (Machine* controller : site.controllers()) controller->start();
      timeline.run_for(3s);
    }
  }

  void cut_nodes_from_controllers(bool is_cut) {
    for (const Machine* controller : site.controllers()) {
      for (const Machine* node : site.all()) {
        if (std::ranges::count(site.controllers(), node) != 0) continue;
        for (const auto& [from, to] : {std::pair(controller, node), std::pair(node, controller)}) {
          is_cut ? underlay.cut(from->address(), to->address())
                 : underlay.mend(from->address(), to->address());
        }
      }
    }
  }

  Json insist(const std::string& path, const Json& body) {
    Json answer = call("POST", path, body);
    for (int tries = 0; tries < 20 && answer.contains("error"); ++tries) {
      timeline.run_for(200ms);
      answer = call("POST", path, body);
    }
    return answer;
  }

  // A change that the sandbox can be asked about, and that no peer notices. Returns its revision.
  uint64_t name_circuit(const std::string& name) {
    Json config = call("GET", customer)["config"];
    config["circuits"][0]["name"] = name;
    return insist("apply", {{"customers", {config}}}).at("revision");
  }

  bool sandbox_has_circuit(const std::string& name) {
    for (int tries = 0; tries < 100; ++tries, timeline.run_for(100ms)) {
      const Json circuits = call("GET", customer + "/show/circuits")["circuits"];
      if (std::ranges::any_of(circuits, [&](const Json& circuit) { return circuit["name"] == name; }))
        return true;
    }
    return false;
  }

  // To a host that the present term does not name, and then to the other gate.
  void move_owner_and_gate() {
    const Json before = call("GET", customer);
    const auto spare = std::ranges::find_if(site.hosts(), [&](const Machine* host) {
      return before["owner"] != host->name() && before["shadow"] != host->name();
    });
    const std::string gate = before["gate"] == "io-0" ? "io-1" : "io-0";
    for (const auto& [seat, to] : {std::pair("/owner", (*spare)->name()), std::pair("/gate", gate)}) {
      insist(customer + "/move", {{"to", to}});
      ASSERT_TRUE(becomes(customer, seat, to)) << call("GET", "status");
      ASSERT_TRUE(settles()) << admin.complaint();
    }
  }

  void make_changes_to_be_lost() {
    for (const char* name : {"lost-1", "lost-2", "lost-3"}) lost_revision_ = name_circuit(name);
    ASSERT_TRUE(sandbox_has_circuit("lost-3"));
    move_owner_and_gate();
    lost_epoch_ = call("GET", customer)["epoch"];
  }

  void expect_that_the_site_goes_on() {
    EXPECT_GT(name_circuit("later"), lost_revision_);
    EXPECT_TRUE(sandbox_has_circuit("later"));
    ASSERT_TRUE(settles()) << admin.complaint();
    move_owner_and_gate();
    EXPECT_GT(call("GET", customer)["epoch"], lost_epoch_);
    expect_that_nobody_noticed();
  }

  bool has_problem(const std::string& kind) {
    const Json problems = call("GET", "status")["problems"];
    return std::ranges::any_of(problems, [&](const Json& problem) { return problem["kind"] == kind; });
  }

  controller::Listing saved_;
  uint64_t lost_revision_ = 0;
  uint32_t lost_epoch_ = 0;
};

TEST_F(LostWrites, TheNodesReportsAloneShowTheLoss) {
  start_customers();
  name_circuit("kept");
  save_etcd();
  make_changes_to_be_lost();
  lose_writes(/*says_so=*/false);
  EXPECT_TRUE(sandbox_has_circuit("kept")) << "what is in effect is what is stored";
  expect_that_the_site_goes_on();
}

TEST_F(LostWrites, NodesObeyTheLeaderThoughElectionsWereLost) {
  start_customers();
  save_etcd();
  hold_elections(3);
  lose_writes(/*says_so=*/false);
  expect_that_the_site_goes_on();
}

TEST_F(LostWrites, AChangeReachesNodesThatWereCutOffWhenItWasAcknowledged) {
  start_customers();
  save_etcd();
  make_changes_to_be_lost();
  cut_nodes_from_controllers(true);
  lose_writes(/*says_so=*/true);
  EXPECT_GT(name_circuit("meanwhile"), lost_revision_);
  EXPECT_EQ(call("GET", "status")["customers"]["in_effect"], 0);
  EXPECT_TRUE(has_problem("waiting_for_fence"));

  cut_nodes_from_controllers(false);
  EXPECT_TRUE(sandbox_has_circuit("meanwhile"));
  expect_that_the_site_goes_on();
}

TEST_F(LostWrites, NoTermIsMadeWhileASilentGateMayRunALostOne) {
  start_customers();
  save_etcd();
  make_changes_to_be_lost();
  const Json running = call("GET", customer);
  const auto gate = std::ranges::find(site.io_nodes(), running["gate"].get<std::string>(), &Machine::name);
  for (const Machine* controller : site.controllers())
    underlay.cut((*gate)->address(), controller->address());
  lose_writes(/*says_so=*/true);
  timeline.run_for(20s);
  EXPECT_LE(call("GET", customer)["epoch"], lost_epoch_) << "a second owner was started";
  Json config = call("GET", customer)["config"];
  config["circuits"][0]["vni"] = 999'999;
  EXPECT_EQ(call("POST", "apply", {{"customers", {config}}})["error"]["code"], "conflict");

  (*gate)->power_off();
  insist("fence", {{"nodes", {running["gate"]}}});
  EXPECT_TRUE(becomes("status", "/customers/ready", 3)) << call("GET", "status");
  EXPECT_GT(call("GET", customer)["epoch"], lost_epoch_);

  for (const Machine* controller : site.controllers())
    underlay.mend((*gate)->address(), controller->address());
  (*gate)->start();  // to be the standby
  EXPECT_TRUE(becomes("status", "/customers/protected", 3)) << call("GET", "status");
  EXPECT_GT(call("GET", customer)["epoch"], lost_epoch_ + 1'000'000) << "no term of the new era was made";
}

TEST_F(LostWrites, ARestoreTakesOverTheRunningCustomers) {
  start_customers();
  name_circuit("kept");
  const Json backup = call("GET", "backup");
  make_changes_to_be_lost();
  lose_writes(/*says_so=*/false);
  EXPECT_TRUE(has_problem("config_lost"));
  for (const std::string& path :
       std::vector<std::string>{"customers", customer, "identities", "config", "borders"})
    EXPECT_NE(call("GET", path).dump().find("perch restore"), std::string::npos) << path;
  EXPECT_GT(insist("restore", backup)["revision"], lost_revision_);
  EXPECT_TRUE(sandbox_has_circuit("kept"));
  expect_that_the_site_goes_on();
}

TEST_F(LostWrites, ACustomerWhoseDeletionWasLostIsServedAgain) {
  start_customers();
  save_etcd();
  call("DELETE", customer);
  timeline.run_for(15s);
  lose_writes(/*says_so=*/true);
  EXPECT_TRUE(becomes("status", "/customers/protected", 3)) << call("GET", "status");
}

TEST_F(LostWrites, NoEraWaitsForAGateThatHasDroppedTheCustomerAfterALaterTerm) {
  start_customers();
  save_etcd();
  move_owner_and_gate();
  call("DELETE", customer);
  timeline.run_for(15s);
  lose_writes(/*says_so=*/true);
  timeline.run_for(10s);
  EXPECT_TRUE(becomes("status", "/customers/protected", 3)) << call("GET", "status");
}

TEST_F(LostWrites, TheIdOfALostCustomerIsNotGivenOutAgain) {
  start_customers();
  const Json config = call("GET", "backup")["customers"][0];
  call("DELETE", customer);
  timeline.run_for(15s);
  save_etcd();
  insist("apply", {{"customers", {config}}});
  ASSERT_TRUE(becomes(customer, "/protected", true));
  const Json lost_id = call("GET", customer)["id"];
  lose_writes(/*says_so=*/true);
  insist("apply", {{"customers", {config}}});
  EXPECT_GT(call("GET", customer)["id"], lost_id);
  EXPECT_TRUE(becomes(customer, "/protected", true)) << call("GET", "status");
}

// The lab's reflectors pass no routes between sandboxes; tests/interop/test_tenants.py shows that none leaks.
TEST_F(LostWrites, ASandboxGoesBackAtOnceToARouteTargetThatAStrangerHasHad) {
  start_customers();
  Json own = call("GET", customer)["config"];
  Json with_target = own;
  with_target["vpn"]["import_targets"].push_back("64500:777777");
  insist("apply", {{"customers", {with_target}}});
  save_etcd();
  insist("apply", {{"customers", {own}}});
  timeline.run_for(125s);
  const Json stranger{{"name", "stranger"}, {"vpn", {{"export_targets", {"64500:777777"}}}}};
  insist("apply", {{"customers", {stranger}}});
  timeline.run_for(2s);
  lose_writes(/*says_so=*/true);
  EXPECT_TRUE(becomes("status", "/customers/in_effect", 3)) << call("GET", "status");

  // Its standby and its shadow still take over.
  const Json before = call("GET", customer);
  for (Machine* machine : site.all()) {
    if (before["gate"] == machine->name()) machine->power_off();
  }
  EXPECT_TRUE(becomes(customer, "/gate", before["standby"]));
  for (Machine* machine : site.all()) {
    if (before["gate"] == machine->name()) machine->start();
    if (before["owner"] == machine->name()) machine->power_off();
  }
  EXPECT_TRUE(becomes(customer, "/owner", before["shadow"]));
  timeline.run_for(90s);
  EXPECT_EQ(call("GET", customer)["state"], "serving");
  EXPECT_TRUE(becomes("status", "/customers/in_effect", 3)) << call("GET", "status");
  EXPECT_TRUE(becomes(customer, "/protected", true)) << call("GET", "status");
}

TEST_F(LostWrites, ARollbackReachesIntoTheEraBefore) {
  start_customers();
  const uint64_t first = name_circuit("first");
  name_circuit("second");
  save_etcd();
  lose_writes(/*says_so=*/true);
  const uint64_t third = name_circuit("third");
  insist("rollback", {{"to", third - 1}});
  EXPECT_TRUE(sandbox_has_circuit("second"));
  insist("rollback", {{"to", first}});
  EXPECT_TRUE(sandbox_has_circuit("first"));
}

using ConfigInEffect = LostWrites;

TEST_F(ConfigInEffect, IsNotClaimedWhileTheGateLacksIt) {
  start_customers();
  for (const Machine* io_node : site.io_nodes()) {  // or the standby would take over, with the change
    for (const Machine* controller : site.controllers())
      underlay.cut(controller->address(), io_node->address());
  }
  const uint64_t revision = name_circuit("later");
  timeline.run_for(5s);
  EXPECT_LT(call("GET", customer)["revision_in_effect"], revision);
  EXPECT_TRUE(has_problem("config_not_in_effect"));
}

TEST_F(ConfigInEffect, IsNotClaimedBeforeTheStandbyHasRelievedAGateThatLacksIt) {
  start_customers();
  const std::string gate = call("GET", customer)["gate"];
  for (const Machine* io_node : site.io_nodes()) {
    for (const Machine* controller : site.controllers()) {
      if (io_node->name() == gate) underlay.cut(controller->address(), io_node->address());
    }
  }
  const uint64_t revision = name_circuit("later");
  for (int look = 0; look < 200; ++look) {
    const auto shown = call("GET", customer);
    ASSERT_TRUE(shown["revision_in_effect"] < revision || shown["gate"] != gate) << shown;
    timeline.run_for(50ms);
  }
  EXPECT_EQ(call("GET", customer)["revision_in_effect"], revision);
}

}  // namespace
}  // namespace perch::sim
