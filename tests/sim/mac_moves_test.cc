// A site with `evpn` whose one peer never answers. The switches here learn, so only the leader and the gates
// are tested: how often a MAC address moves, and for how long a drained gate relays with no word from the
// fabric.

#include "operations_fixture.h"

namespace perch::sim {
namespace {

class EvpnSite : public OperationsTest {
 protected:
  EvpnSite() : OperationsTest(1, {}) {}

  void start_behind_evpn();
  void change_leader();
  void drain_five_gates(bool changes_leader);
};

void EvpnSite::start_behind_evpn() {
  start_customers();
  outside.shard().stop_load(timeline.now());
  Json config = call("GET", "config")["site"];
  config["evpn"] = Json::parse(R"({"asn": 65000, "peers": [{"asn": 65000}]})");
  config["evpn"]["peers"][0]["address"] = to_string(switch_address({}));
  ASSERT_FALSE(call("POST", "apply", {{"site", config}}).contains("error"));
  timeline.run_for(2s);
}

void EvpnSite::change_leader() {
  const std::string leader = call("GET", "status")["leader"];
  Machine& controller = **std::ranges::find(site.all(), leader, &Machine::name);
  controller.kill();
  timeline.run_for(10s);
  controller.start();
  timeline.run_for(10s);
}

void EvpnSite::drain_five_gates(bool changes_leader) {
  start_behind_evpn();
  std::vector<Time> moved_at;
  while (moved_at.size() < 5) {
    if (changes_leader && moved_at.size() == 4) change_leader();
    const std::string gate = seat("gate");
    drain({gate});
    ASSERT_TRUE(within(200s, [&] { return seat("gate") != gate || drain_of(gate)["state"] != "draining"; }));
    moved_at.push_back(timeline.now());
    timeline.run_for(8s);
    ASSERT_EQ(drain_of(gate)["state"], "draining");
    ASSERT_TRUE(becomes("nodes/" + gate, "/drain/state", "done"));
    call("POST", "undrain", {{"nodes", {gate}}});
  }
  EXPECT_LT(moved_at[3] - moved_at[0], 60s);
  EXPECT_GT(moved_at[4] - moved_at[0], 179s);
}

TEST_F(EvpnSite, DrainsInQuickSuccessionNeverMoveAMacFiveTimesIn180Seconds) {
  drain_five_gates(/*changes_leader=*/false);
}

TEST_F(EvpnSite, ANewLeaderGoesOnCountingTheMovesOfAMac) { drain_five_gates(/*changes_leader=*/true); }

TEST_F(EvpnSite, ACustomerWithADeletedOnesMacGetsAHigherEpochFromAnyLeader) {
  start_behind_evpn();
  const std::string gate = seat("gate");
  drain({gate});
  ASSERT_TRUE(within(20s, [&] { return seat("gate") != gate; }));
  const Json before = call("GET", customer);
  ASSERT_FALSE(call("DELETE", customer).contains("error"));
  change_leader();
  ASSERT_FALSE(call("POST", "apply", {{"customers", {before["config"]}}}).contains("error"));
  timeline.run_for(1500ms);
  const Json after = call("GET", customer);
  const Json::json_pointer mac("/config/identity/mac");
  ASSERT_EQ(after.at(mac), before.at(mac));
  EXPECT_EQ(after.at("state"), "serving");
  EXPECT_GT(after.at("epoch"), before.at("epoch"));
}

}  // namespace
}  // namespace perch::sim
