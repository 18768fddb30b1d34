// What becomes of the leader's events in etcd.

#include "controller/site/events.h"

#include "controller/site/event_store.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

constexpr char kSegments[] = "perch/state/events/";

// Makes two events.
void patch(TestSite& site, int number) {
  site.call("POST", "/v1/patch/mine", {{"note", std::to_string(number)}});
  site.call("DELETE", "/v1/patch/mine");
}

size_t count_patch_events(TestSite& site) { return site.get("/v1/events?kind=patch&limit=0")["earlier"]; }

// The keys of the segments that hold the events of no customer once more, or of all others. Oldest first.
std::vector<std::string> segments(TestSite& site, bool of_no_customer) {
  const Stored stored = *decode_state(site.etcd.list(keys::kState));
  std::vector<std::string> found;
  for (const auto& [number, value] : stored.events) {
    if (decode<EventSegment>(value).value().of_no_customer.empty() != of_no_customer)
      found.push_back(keys::events(number));
  }
  return found;
}

TEST(StoredEvents, AreAllThereAfterALeaderResigns) {
  TestSite site;
  site.provision("acme", 1);
  for (int number = 0; number < 100; ++number) patch(site, number);
  const std::string leader = site.leader();
  site.machine(leader).post([&] { site.process(leader).leave(); });
  site.run_for(3s);
  ASSERT_NE(site.leader(), leader);
  EXPECT_EQ(count_patch_events(site), 200);
}

TEST(StoredEvents, TakeBoundedRoomAndNoWriteWhileNothingHappens) {
  TestSite site({.io_nodes = 1, .hosts = 1});
  site.etcd.latency = 10us;
  for (int number = 0; number < 11'000; ++number) patch(site, number);
  site.run_for(2s);
  const Listing before = site.etcd.list(kSegments);
  size_t bytes = 0;
  for (const Entry& segment : before.entries) bytes += segment.value.size();
  EXPECT_LE(segments(site, /*of_no_customer=*/false).size(), 313);
  EXPECT_LE(segments(site, /*of_no_customer=*/true).size(), 17);
  EXPECT_LT(bytes, 1 << 20);

  site.run_for(5s);
  for (const Entry& segment : site.etcd.list(kSegments).entries) EXPECT_LE(segment.modified, before.revision);
  site.replace_leader();
  EXPECT_NEAR(count_patch_events(site), Events::kKept, 100);
}

size_t count_patch_events_after_damage(bool of_no_customer) {
  TestSite site;
  site.provision("acme", 1);
  for (int number = 0; number < 100; ++number) patch(site, number);
  site.run_for(2s);
  site.etcd.apply({.puts = {{segments(site, of_no_customer).at(1), "damaged"}}});
  site.replace_leader();
  EXPECT_TRUE(site.settles());
  return count_patch_events(site);
}

TEST(StoredEvents, ThatAreDamagedStopNoLeader) {
  EXPECT_EQ(count_patch_events_after_damage(/*of_no_customer=*/false), 200 - 64);
  EXPECT_EQ(count_patch_events_after_damage(/*of_no_customer=*/true), 200);
}

TEST(Events, AreSelectedByNodeAndByAge) {
  TestSite site({.hosts = 11});
  site.post("drain", {"host-1"});
  site.run_for(10s);
  site.post("drain", {"host-10"});
  EXPECT_EQ(site.get("/v1/events?kind=drain&node=host-1")["events"].size(), 1);
  const Json recent = site.get("/v1/events?kind=drain&within_s=5")["events"];
  ASSERT_EQ(recent.size(), 1);
  EXPECT_EQ(recent[0]["message"], "host-10");
  EXPECT_EQ(site.call("GET", "/v1/events?limit=many").status, 400);
}

TEST(Incidents, ListACustomerThatIsStillDown) {
  TestSite site;
  site.provision("acme", 1);
  for (const std::string& node : site.names("io")) site.power_off(node);
  site.run_for(1min);
  const Json incidents = site.get("/v1/incidents")["incidents"];
  ASSERT_EQ(incidents.size(), 1);
  EXPECT_EQ(incidents[0]["customers"][0]["effect"], "is_down");
  EXPECT_EQ(incidents[0]["causes"], Json({"io-0 is silent", "io-1 is silent"}));
}

}  // namespace
}  // namespace perch::controller::test
