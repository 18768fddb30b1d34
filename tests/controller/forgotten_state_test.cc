// What the operator has been told must outlive an election, and a restore.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

void restore_to_empty_disks(TestSite& site) {
  const Json backup = site.get("/v1/backup");
  site.set_etcd_back_to({});
  ASSERT_TRUE(site.within(10s, [&] { return site.call("POST", "/v1/restore", backup).status == 200; }));
}

TEST(AfterARestore, AChangeThatNobodyConfirmedIsRolledBack) {
  TestSite site;
  site.provision("acme", 1);
  ASSERT_EQ(site.call("POST", "/v1/apply?confirm_within_s=30", {{"customers", {customer_config("trial", 2)}}})
                .status,
            200);
  restore_to_empty_disks(site);
  site.run_for(60s);
  EXPECT_EQ(site.call("GET", "/v1/customers/trial").status, 404) << "the trial is final";
}

TEST(AfterARestore, TheOperatorIsToldOfTheTrialAndCanConfirmIt) {
  TestSite site;
  site.provision("acme", 1);
  site.call("POST", "/v1/apply?confirm_within_s=30", {{"customers", {customer_config("trial", 2)}}});
  const Json backup = site.get("/v1/backup");
  site.set_etcd_back_to({});
  Json answer;
  ASSERT_TRUE(site.within(
      10s, [&] { return (answer = site.call("POST", "/v1/restore", backup).body).contains("revision"); }));
  EXPECT_EQ(answer["confirmation"], "awaited");
  EXPECT_EQ(site.call("POST", "/v1/confirm", {{"revision", answer["revision"]}}).status, 200);
  site.run_for(60s);
  EXPECT_EQ(site.call("GET", "/v1/customers/trial").status, 200);
}

TEST(AfterARestore, ADrainedHostThatWasOffMeanwhileGetsNoCustomer) {
  TestSite site;
  site.provision("old", 1);
  site.post("drain", {"host-3"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-3"}));
  site.power_off("host-3");
  ASSERT_EQ(site.post("fence", {"host-3"}).status, 200);
  const Json state = site.node("host-3").at("state");
  restore_to_empty_disks(site);
  site.replace_leader();
  EXPECT_EQ(site.node("host-3").at("state"), state);
  site.start("host-3");
  site.run_for(5s);
  site.provision("new", 8);
  EXPECT_EQ(site.node("host-3").at("owners"), 0);
}

TEST(AfterARestore, AHostThatWasSafeToSwitchOffGetsNoCustomer) {
  TestSite site;
  site.provision("old", 1);
  site.post("drain", {"host-3"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-3"}));
  restore_to_empty_disks(site);
  site.provision("new", 8);
  EXPECT_EQ(site.node("host-3").at("owners"), 0) << "the drain is forgotten";
}

TEST(AfterAnElection, NoEventsNumberIsGivenOutAgain) {
  TestSite site;
  site.provision("acme", 1);
  site.run_for(5s);
  for (int patches = 0; patches < 10; ++patches) {
    site.call("POST", "/v1/patch/mine", {{"note", "tonight"}});
    site.call("DELETE", "/v1/patch/mine");
  }
  const uint64_t told = site.get("/v1/events").at("last");
  site.power_off(site.leader());
  site.run_for(5s);
  EXPECT_GE(site.get("/v1/events").at("last").get<uint64_t>(), told) << "the numbers went back";
}

TEST(AfterAnElection, ADryRunStillGoesByThePeak) {
  TestSite site({.io_nodes = 4, .hosts = 4, .racks = 4, .capacity_pps = {{"io", 500'000}}});
  site.provision("branch", 80);
  for (const uint32_t rate : {20'000, 100}) {
    for (const Json& customer : site.customers()) site.stage.packets_per_s[customer["name"]] = rate;
    site.run_for(5s);
  }
  const auto shortages = [&] {
    return site.call("POST", "/v1/drain?dry_run=true", {{"nodes", Names{"io-0", "host-0"}}})
        .body.at("short")
        .size();
  };
  ASSERT_EQ(shortages(), 1u);
  site.replace_leader();
  site.run_for(5s);
  EXPECT_EQ(shortages(), 1u) << "the peak is forgotten";
}

}  // namespace
}  // namespace perch::controller::test
