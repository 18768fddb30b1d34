// Incidents are recorded as they happen, and a follower of the events misses none unawares.

#include "controller/site/incidents.h"

#include <gtest/gtest.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

// Without their ages, which do change.
Json incidents_of(TestSite& site) {
  Json all = site.get("/v1/incidents")["incidents"];
  for (Json& each : all) each.erase("age_s");
  return all;
}

void make_events(TestSite& site, int count) {
  site.etcd.latency = 10us;
  for (; count > 0; count -= 2) {
    site.call("POST", "/v1/patch/mine", {{"note", "tonight"}});
    site.call("DELETE", "/v1/patch/mine");
  }
}

TEST(Incident, SaysHowMuchLaterASecondFaultCame) {
  Incidents incidents;
  const Time start{1h};
  incidents.note_node_fault(start, "host-0", "host-0 is gone");
  incidents.note_failover(start, {.customer = "acme"}, 50ms);
  incidents.note_node_fault(start + 12s, "io-1", "io-1 is gone");
  EXPECT_EQ(incidents.all().at(0).faults.at("host-0"), "host-0 is gone");
  EXPECT_EQ(incidents.all().at(0).faults.at("io-1"), "io-1 is gone (12 s later)");
}

TEST(Incident, NamesEveryCustomerThatLostItsShadowOrItsStandby) {
  for (const char* seat : {"shadow", "standby"}) {
    for (const bool is_silent : {false, true}) {
      SCOPED_TRACE(fmt::format("{} {}", seat, is_silent));
      TestSite site({.io_nodes = 3});
      site.provision("acme", 1);
      const std::string node = site.customer("acme-0")[seat];
      is_silent ? site.power_off(node) : site.machine(node).kill();
      site.run_for(30s);
      const Json told = incidents_of(site);
      ASSERT_EQ(told.size(), 1);
      EXPECT_EQ(told[0]["customers"][0]["effect"], "lost_protection");
      EXPECT_EQ(told[0]["causes"], Json({node + (is_silent ? " is silent" : " is gone")}));
    }
  }
}

TEST(Incident, ThatNothingRepairsIsNotFoundAgainByEachLeader) {
  for (const char* seat : {"owner", "shadow", "standby"}) {
    SCOPED_TRACE(seat);
    TestSite site({.hosts = 2});
    site.provision("acme", 1);
    site.power_off(site.customer("acme-0")[seat]);
    site.run_for(30s);
    const Json told = incidents_of(site);
    EXPECT_EQ(told.size(), 1);
    site.replace_leader();
    site.run_for(30s);
    EXPECT_EQ(incidents_of(site), told);
    EXPECT_LE(site.get("/v1/events?kind=promoted")["events"].size(), 1);
  }
}

TEST(Incident, CallsAnOutageThatFollowsAFailoverAnOutage) {
  TestSite site;
  site.provision("acme", 1);
  const Json seats = site.customer("acme-0");
  site.machine(seats["gate"]).kill();
  site.run_for(3s);
  EXPECT_EQ(incidents_of(site).at(0)["customers"][0]["effect"], "failed_over");
  site.machine(seats["standby"]).kill();
  site.run_for(10s);
  for (const std::string& node : site.names("io")) site.start(node);
  ASSERT_TRUE(site.settles());
  const Json row = incidents_of(site).at(0)["customers"][0];
  EXPECT_EQ(row["effect"], "was_down");
  EXPECT_NEAR(row.value("outage_s", 0.0), 10.5, 1);
}

TEST(Incident, KeepsItsDateAndItsCausesWhenALongOutageEndsUnderAnotherLeader) {
  TestSite site;
  site.provision("acme", 1);
  for (const std::string& node : site.names("io")) site.machine(node).kill();
  site.run_for(30s);
  const Json during = incidents_of(site).at(0);
  site.replace_leader();
  site.run_for(30s);
  EXPECT_EQ(incidents_of(site).at(0)["customers"][0]["effect"], "is_down");
  for (const std::string& node : site.names("io")) site.start(node);
  ASSERT_TRUE(site.settles());
  const Json after = incidents_of(site);
  ASSERT_EQ(after.size(), 1) << after;
  for (const char* key : {"unix_ms", "causes"}) EXPECT_EQ(after[0][key], during[key]);
  EXPECT_EQ(after[0]["customers"][0]["effect"], "was_down");
  EXPECT_GT(after[0]["customers"][0]["outage_s"], 60);
}

TEST(Incident, DoesNotBlameADrainedNodeThatIsSwitchedOffMeanwhile) {
  TestSite site;
  site.provision("acme", 4);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  site.power_off("host-0");
  site.machine("host-1").kill();
  site.run_for(10s);
  EXPECT_EQ(incidents_of(site).at(0)["causes"], Json({"host-1 is gone"}));
}

TEST(Incident, OutlivesItsEventsAndTheLastTenAreKept) {
  TestSite site;
  site.provision("acme", 1);
  for (int faults = 0; faults < 12; ++faults) {
    const std::string owner = site.customer("acme-0")["owner"];
    site.machine(owner).kill();
    site.run_for(1s);
    site.start(owner);
    site.run_for(20s);
  }
  const Json told = incidents_of(site);
  EXPECT_EQ(told.size(), 10);
  const Json first = site.get("/v1/events");
  make_events(site, Events::kKept + 1000);
  for (int leaders = 0; leaders < 2; ++leaders, site.replace_leader()) {
    EXPECT_EQ(incidents_of(site), told);
    EXPECT_TRUE(site.get("/v1/events?after=" + first["last"].dump()).value("has_gap", false));
  }
}

TEST(Incident, IsRecoveredFromTheEventsOfALeaderThatStoredNone) {
  struct SegmentOfLastRelease {
    int64_t unix_ms = 0;
    Time written_at{};
    std::vector<Event> events;
  };
  TestSite site;
  site.provision("acme", 1);
  site.machine(site.customer("acme-0")["owner"]).kill();
  site.run_for(30s);
  const Json causes = incidents_of(site).at(0)["causes"];
  for (const Entry& entry : site.etcd.list(std::string(keys::kEvents)).entries)
    site.etcd.apply({.puts = {{entry.key, encode(decode<SegmentOfLastRelease>(entry.value).value())}}});
  for (int leaders = 0; leaders < 2; ++leaders) {
    site.replace_leader();
    const Json told = incidents_of(site);
    ASSERT_EQ(told.size(), 1);
    EXPECT_EQ(told[0]["causes"], causes);
    EXPECT_EQ(told[0]["customers"][0]["effect"], "failed_over");
  }
}

TEST(Incident, HasNoOutageForAPartitionBeyondWhichTheCustomerWasServed) {
  TestSite site({.hosts = 4});
  site.provision("acme", 1);
  const Json seats = site.customer("acme-0");
  auto near = site.names("controller");
  for (const std::string& host : site.names("host")) {
    if (seats["owner"] != host && seats["shadow"] != host) near.push_back(host);
  }
  site.isolate(near);
  site.run_for(12s);
  ASSERT_EQ(site.served(), 1);
  const Json during = incidents_of(site).at(0);
  site.replace_leader();
  site.run_for(30s);
  site.heal();
  ASSERT_TRUE(site.settles());
  const Json after = incidents_of(site);
  ASSERT_EQ(after.size(), 1) << after;
  EXPECT_EQ(after[0]["unix_ms"], during["unix_ms"]);
  EXPECT_EQ(after[0]["customers"][0]["effect"], "lost_protection");
  EXPECT_FALSE(after[0]["customers"][0].contains("outage_s"));
  EXPECT_EQ(site.get("/v1/events?kind=recovered")["events"], Json::array());
}

TEST(Incident, OfTheLastReleaseKeepsAnOutageThatWasLongerThanItsFailover) {
  const Time at = Time{} + 1h;
  Incidents incidents;
  incidents.replay({.kind = "promoted", .customer = "acme", .duration = 30ms, .at = at});
  incidents.replay({.kind = "recovered", .customer = "acme", .duration = 200ms, .at = at + 170ms});
  ASSERT_EQ(incidents.all().size(), 1);
  EXPECT_EQ(incidents.all()[0].victims.at("acme").outage, 200ms);
}

TEST(Incident, ThatOnlyCostSessionsIsRecoveredFromWhatASandboxRepeats) {
  for (const std::string by : {"path", "perch"}) {
    SCOPED_TRACE(by);
    const Time at = Time{} + 1h;
    Incidents incidents;
    if (by == "path") incidents.replay({.kind = "switch_silent", .message = "a switch is silent", .at = at});
    incidents.replay({.kind = "node", .message = "host-0 is gone", .at = at + 1h});
    const SessionEvent repeated{.event = {.kind = "bgp_down", .customer = "acme", .at = at + 9s},
                                .id = 1,
                                .by = by,
                                .peers = 1,
                                .is_news = false};
    incidents.note_if_lost_sessions(repeated);
    ASSERT_EQ(incidents.all().size(), 1);
    EXPECT_EQ(incidents.all()[0].victims.at("acme").effect, Effect::lost_sessions);

    // Once ten others have pushed it out, it stays out.
    for (int hours = 2; hours < 12; ++hours) incidents.note_lost_protection(at + hours * 1h, {"other"});
    incidents.note_if_lost_sessions(repeated);
    for (const Incident& each : incidents.all()) EXPECT_FALSE(each.victims.contains("acme"));
  }
}

TEST(Incident, OfAPowerCutIsDatedByItsStartThoughTheShadowsHostBootsFirst) {
  TestSite site;
  site.provision("acme", 1);
  const std::string shadow = site.customer("acme-0")["shadow"];
  auto nodes = site.names("host");
  std::ranges::copy(site.names("io"), std::back_inserter(nodes));
  for (const std::string& node : nodes) site.power_off(node);
  site.run_for(40s);
  site.start(shadow);
  site.run_for(200ms);
  std::erase(nodes, shadow);
  for (const std::string& node : nodes) site.start(node);
  ASSERT_TRUE(site.settles());
  const Json told = site.get("/v1/incidents")["incidents"];
  ASSERT_EQ(told.size(), 1) << told;
  EXPECT_GE(told[0]["age_s"], 40);
  EXPECT_GE(told[0]["customers"][0].value("outage_s", 0.0), 40);
}

TEST(Incident, DoesNotCountTheTimeWithoutALeaderIfTheOutageEndedMeanwhile) {
  const Time since = Time{} + 1h;
  Incidents first;
  Incident stored;
  for (Time now = since; now < since + 8s; now += 100ms) {
    first.note_outage(now, "acme", since, "io-0 and host-0 do not hear each other");
    if (!first.take_changed().empty()) stored = first.all().at(0);
  }
  for (const bool is_still_down : {false, true}) {
    Incidents next;
    next.restore(stored);
    if (is_still_down) next.note_outage(since + 59s, "acme", since, "");
    next.end_outage(since + 60s, "acme");
    const Victim& victim = next.all().at(0).victims.at("acme");
    EXPECT_EQ(victim.effect, Effect::was_down);
    EXPECT_NEAR(to_seconds(victim.outage), is_still_down ? 60 : 7, 1);
  }
}

TEST(Follower, ThatIsPagesBehindGetsEveryEventOnceAndInOrder) {
  TestSite site;
  site.run_for(5s);
  Json page = site.get("/v1/events");
  const uint64_t first = page["last"];
  make_events(site, 2500);
  uint64_t last = first;
  while (!(page = site.get("/v1/events?after=" + page["last"].dump()))["events"].empty()) {
    EXPECT_FALSE(page.value("has_gap", false));
    for (const Json& event : page["events"]) ASSERT_EQ(event["sequence"], ++last);
  }
  EXPECT_EQ(last - first, 2500);
}

}  // namespace
}  // namespace perch::controller::test
