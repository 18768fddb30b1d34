// What `perch incidents` and a follower of the events are told of faults, then and ever after.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "operations_fixture.h"

namespace perch::sim {
namespace {

using testing::HasSubstr;

class OnRecord : public OperationsTest {
 protected:
  OnRecord() : OperationsTest(at_borders(), {.io_nodes = 3, .hosts = 5}) {}

  static lab::Scenario at_borders() {
    lab::Scenario scenario = equal_customers(1, 50);
    scenario.fleet.backbone = lab::Backbone::borders;
    scenario.groups[0].hold_s = 90;
    return scenario;
  }

  void SetUp() override {
    start_customers();
    timeline.run_for(2s);
  }

  Json get(const std::string& path) {
    Json answer;
    EXPECT_TRUE(within(20s, [&] {
      return !(answer = call("GET", path)).empty() && !answer.contains("error");
    })) << path;
    return answer;
  }

  // Without their ages, which do change.
  Json incidents() {
    Json all = get("incidents")["incidents"];
    for (Json& each : all) each.erase("age_s");
    return all;
  }

  [[nodiscard]] Json row_in(const Json& incident) const {
    for (const Json& row : incident["customers"]) {
      if (row["customer"] == name) return row;
    }
    return Json::object();
  }

  Machine& leader() { return machine(get("status")["leader"]); }

  void replace_leader() {
    Machine& old = leader();
    old.power_off();
    timeline.run_for(5s);
    old.start();
    timeline.run_for(3s);
  }

  void kill(const Names& nodes) {
    for (const std::string& node : nodes) machine(node).kill();
  }

  void clear_a_session() {
    call("POST", customer + "/clear", {{"peer", get(customer)["config"]["neighbours"][0]["address"]}});
  }

  Json page_after(const Json& page) {
    return get(fmt::format("events?after={}&generation={}", page["last"].dump(), page["generation"].dump()));
  }

  const std::string name = plan.customer(0).local_name;
};

TEST_F(OnRecord, LostSessionsStayThroughFlapsAndElections) {
  kill({seat("owner"), seat("shadow")});
  timeline.run_for(40s);
  const Json told = incidents();
  ASSERT_EQ(told.size(), 1) << told;
  EXPECT_EQ(row_in(told[0])["sessions_lost"], get(customer)["sessions"]);
  for (int flaps = 0; flaps < 18; ++flaps, timeline.run_for(2s)) clear_a_session();
  EXPECT_EQ(incidents(), told);
  replace_leader();
  EXPECT_EQ(incidents(), told);
}

TEST_F(OnRecord, ACustomerThatWaitsForAFenceIsDownAndThenWas) {
  const Names off{seat("gate"), seat("owner")};
  for (const std::string& node : off) machine(node).power_off();
  timeline.run_for(40s);
  const Json during = incidents();
  ASSERT_EQ(during.size(), 1) << during;
  EXPECT_EQ(row_in(during[0])["effect"], "is_down");

  call("POST", "fence", {{"nodes", off}});
  timeline.run_for(30s);
  const Json after = incidents();
  ASSERT_EQ(after.size(), 1) << after;
  EXPECT_EQ(after[0]["unix_ms"], during[0]["unix_ms"]);
  EXPECT_THAT(row_in(after[0]).value("effect", ""), testing::AnyOf("was_down", "lost_sessions"));
  EXPECT_NEAR(row_in(after[0]).value("outage_s", 0.0), 40.5, 1);
}

TEST_F(OnRecord, AStallOfGateAndOwnerIsAnOutageThoughOnlyTheOwnerWakes) {
  const Json seats = get(customer);
  for (const char* seat : {"gate", "owner"}) machine(seats[seat]).pause();
  timeline.run_for(6s);
  machine(seats["owner"]).resume();
  timeline.run_for(6s);
  const Json row = row_in(incidents().at(0));
  EXPECT_EQ(row["effect"], "was_down") << row;
  EXPECT_NEAR(row.value("outage_s", 0.0), 6.5, 0.7) << row;
}

TEST_F(OnRecord, AStallOfGateAndOwnerIsAnOutageAsLongAsTheGateMeasuredIt) {
  const Json seats = get(customer);
  for (const char* seat : {"gate", "owner"}) machine(seats[seat]).pause();
  timeline.run_for(3s);
  for (const char* seat : {"gate", "owner"}) machine(seats[seat]).resume();
  timeline.run_for(3s);
  const Json row = row_in(incidents().at(0));
  EXPECT_EQ(row["effect"], "was_down") << row;
  EXPECT_NEAR(row.value("outage_s", 0.0), 3, 0.1) << row;
}

TEST_F(OnRecord, AGateThatRunsUnheardWhileItsOwnerStallsIsAnOutage) {
  const Json seats = get(customer);
  const Ipv4Address gate = machine(seats["gate"]).address();
  machine(seats["owner"]).pause();
  for (const Machine* other : site.all()) underlay.cut(gate, other->address());
  timeline.run_for(3s);
  for (const Machine* other : site.all()) underlay.mend(gate, other->address());
  machine(seats["owner"]).resume();
  timeline.run_for(5s);
  const Json row = row_in(incidents().at(0));
  EXPECT_GT(row.value("outage_s", 0.0), 2) << "no outage is on record: " << row;
}

TEST_F(OnRecord, TheStallOfAGateThatWasReplacedIsNoOutageThoughTheLeaderSleptToo) {
  const std::vector stalled{&leader(), &machine(seat("gate"))};
  for (Machine* each : stalled) each->pause();
  timeline.run_for(900ms);
  for (Machine* each : stalled) each->resume();
  timeline.run_for(5s);
  const Json row = row_in(incidents().at(0));
  EXPECT_EQ(row["effect"], "failed_over") << row;
  EXPECT_LT(row.value("outage_s", 0.0), 0.4) << row;
}

TEST_F(OnRecord, AStallOfAllThreeIsOnRecordInFullThoughOnlyTheOwnerWakes) {
  const Json seats = get(customer);
  for (const char* seat : {"shadow", "owner", "gate"}) machine(seats[seat]).pause();
  timeline.run_for(4s);
  machine(seats["owner"]).resume();
  timeline.run_for(6s);
  const Json row = row_in(incidents().at(0));
  EXPECT_NEAR(row.value("outage_s", 0.0), 4.7, 0.7) << row;
}

TEST_F(OnRecord, AnOutageEndsWhenAReplacementServesThoughARouterStaysAway) {
  Json config = get(customer)["config"];
  Json& absent = config["neighbours"].emplace_back(Json(config["neighbours"][0]));
  const Ipv4Address present = Ipv4Address::parse(absent["address"].get<std::string>()).value();
  absent["address"] = to_string(Ipv4Address{present.value + 1});
  ASSERT_FALSE(call("POST", "apply", {{"customers", {config}}}).contains("error")) << config;
  timeline.run_for(3s);
  kill({seat("owner"), seat("shadow")});
  timeline.run_for(40s);
  ASSERT_EQ(get(customer)["state"], "recovering");
  EXPECT_EQ(row_in(incidents().at(0))["effect"], "lost_sessions");

  kill({seat("gate")});
  timeline.run_for(100s);
  const Json told = incidents();
  ASSERT_EQ(told.size(), 2) << told;
  EXPECT_EQ(row_in(told[0])["effect"], "failed_over");
  for (const Json& incident : told) EXPECT_LT(row_in(incident).value("outage_s", 0.0), 2);
}

TEST_F(OnRecord, AGateThatHandsOverForItsPathsIsNotCalledSilent) {
  const Ipv4Address gate = machine(seat("gate")).address();
  underlay.cut(switch_address(lab::SwitchRole::customers), gate);
  timeline.run_for(10s);
  const Json events = get("events?kind=failed_over&customer=" + name)["events"];
  EXPECT_THAT(events.at(0).value("cause", ""), HasSubstr("switch"));
}

TEST_F(OnRecord, ACustomerWhoseGateAndOwnerOnlyTheControllersMissIsNotCalledDown) {
  for (const std::string& node : Names{seat("gate"), seat("owner")}) cut_from_controllers(node);
  timeline.run_for(15s);
  EXPECT_EQ(get(customer)["state"], "unknown");
  EXPECT_EQ(get("status")["verdict"], "down");
  EXPECT_EQ(get("status")["customers"]["unknown"], 1);
  EXPECT_THAT(get("status").dump(), HasSubstr("out_of_reach"));
  EXPECT_EQ(incidents(), Json::array());
  expect_that_nobody_noticed();
}

TEST_F(OnRecord, AFollowerGetsEachChangeOfASessionOnceThoughTheLeaderDiesBeforeItReads) {
  const Json first = get("events");
  clear_a_session();
  timeline.run_for(10s);
  const Json told = page_after(first);
  ASSERT_THAT(told.dump(), HasSubstr("bgp_down"));
  replace_leader();
  const Json again = page_after(first);
  for (size_t i = 0; i < told["events"].size(); ++i) {
    for (const char* key : {"sequence", "kind"})
      EXPECT_EQ(again["events"].at(i)[key], told["events"][i][key]);
  }
  EXPECT_FALSE(again.value("has_gap", false));
  EXPECT_THAT(page_after(told).dump(), Not(HasSubstr("bgp_")));
}

TEST_F(OnRecord, AFollowerGetsAChangeThatWasReportedToADeadLeader) {
  Machine& old = leader();
  const Json first = get("events");
  clear_a_session();
  old.power_off();
  timeline.run_for(10s);
  EXPECT_THAT(page_after(first).dump(), HasSubstr("bgp_down"));
}

TEST_F(OnRecord, AFollowerGetsTheLastChangesOfACustomerThatHasSinceBeenDeleted) {
  const Json first = get("events");
  clear_a_session();
  timeline.run_for(2s);
  call("DELETE", customer);
  for (int leaders = 0; leaders < 2; ++leaders, replace_leader()) {
    timeline.run_for(5s);
    EXPECT_THAT(page_after(first).dump(), HasSubstr("bgp_down"));
    EXPECT_FALSE(page_after(first).value("has_gap", false));
    EXPECT_EQ(get("events?kind=bgp_down&customer=" + name)["events"], Json::array());
  }
}

TEST_F(OnRecord, AFollowerIsToldIfFlapsHavePushedOutWhatItHadNotRead) {
  const Json first = get("events");
  for (int flaps = 0; flaps < 20; ++flaps, timeline.run_for(6s)) clear_a_session();
  const Json next = page_after(first);
  EXPECT_TRUE(next.value("has_gap", false));
  EXPECT_FALSE(page_after(next).value("has_gap", false));
}

}  // namespace
}  // namespace perch::sim
