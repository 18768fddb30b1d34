// A drain is not called safe while only the drained host could protect its customers, however that came
// about.

#include "test_site.h"

namespace perch::controller::test {
namespace {

void stop_by_sigterm(TestSite& site, const std::string& name) {
  site.machine(name).post([&] { site.process(name).leave(); });
  site.run_for(1ms);
  ASSERT_TRUE(site.within(5s, [&] { return site.process(name).has_left(); }));
  site.power_off(name);
}

// Whether the host, while it is up, is called drained at any time in the next seconds.
bool is_called_safe(TestSite& site, const std::string& host) {
  const auto is_done = [&] {
    const Json node = site.node(host);
    return node["state"] == "up" && !node.contains("stopping") && node["drain"]["state"] == "done";
  };
  return site.timeline.run_until(5s, is_done, 1ms);
}

class VerdictOnTwoMachines : public testing::Test, public TestSite {
 protected:
  VerdictOnTwoMachines() : TestSite({.hosts = 4, .hosts_per_machine = 2}) { provision("acme", 12); }

  void expect_blocked_until_host_1_serves() {
    EXPECT_FALSE(is_called_safe(*this, "host-0"));
    EXPECT_TRUE(drain_becomes("blocked", {"host-0"}));
    if (node("host-1")["state"] != "up") start("host-1");
    post("undrain", {"host-1"});
    EXPECT_TRUE(drain_becomes("done", {"host-0"}, 30s));
  }

  const Names first{"host-0", "host-1"};
};

TEST_F(VerdictOnTwoMachines, OutlivesARestart) {
  post("drain", first);
  ASSERT_TRUE(drain_becomes("blocked", first));
  stop_by_sigterm(*this, "host-0");
  start("host-0");
  expect_blocked_until_host_1_serves();
}

TEST_F(VerdictOnTwoMachines, OutlivesAnElectionDuringARestart) {
  post("drain", first);
  ASSERT_TRUE(drain_becomes("blocked", first));
  stop_by_sigterm(*this, "host-0");
  replace_leader();
  run_for(10s);
  start("host-0");
  expect_blocked_until_host_1_serves();
}

TEST_F(VerdictOnTwoMachines, OutlivesAnElectionAfterTheOtherHostHasDied) {
  post("drain", {"host-0"});
  ASSERT_TRUE(drain_becomes("done", {"host-0"}));
  run_for(1s);
  power_off("host-1");
  run_for(15s);
  replace_leader();
  run_for(10s);
  expect_blocked_until_host_1_serves();
}

TEST_F(VerdictOnTwoMachines, ChangesWhenTheOtherHostStopsOnSigterm) {
  post("drain", {"host-0"});
  ASSERT_TRUE(drain_becomes("done", {"host-0"}));
  stop_by_sigterm(*this, "host-1");
  run_for(15s);
  expect_blocked_until_host_1_serves();
}

TEST_F(VerdictOnTwoMachines, IsNotInheritedFromADrainThatGaveUpProtection) {
  call("POST", "/v1/drain", {{"nodes", first}, {"unprotected", true}});
  ASSERT_TRUE(drain_becomes("done", first));
  run_for(1s);
  post("drain", {"host-0"});
  expect_blocked_until_host_1_serves();
}

TEST_F(VerdictOnTwoMachines, IsNotInheritedFromAPatch) {
  call("POST", "/v1/drain", {{"nodes", first}, {"for_patch", true}});
  ASSERT_TRUE(drain_becomes("done", first));
  stop_by_sigterm(*this, "host-0");
  start("host-0");
  run_for(2s);
  EXPECT_TRUE(drain_becomes("done", first));
  post("drain", {"host-0"});
  expect_blocked_until_host_1_serves();
}

TEST(VerdictOnTwoHosts, OutlivesARestart) {
  TestSite site({.hosts = 2});
  site.provision("acme", 4);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("blocked", {"host-0"}));
  stop_by_sigterm(site, "host-0");
  site.start("host-0");
  EXPECT_FALSE(is_called_safe(site, "host-0"));
  EXPECT_TRUE(site.drain_becomes("blocked", {"host-0"}));
}

TEST(VerdictOnTwoHosts, IsNotInheritedFromADrainThatGaveUpProtection) {
  TestSite site({.hosts = 2});
  site.provision("acme", 4);
  const Json unprotected{{"nodes", {"host-0"}}, {"unprotected", true}};
  site.call("POST", "/v1/drain", unprotected);
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  site.run_for(1s);
  site.post("drain", {"host-0"});
  EXPECT_FALSE(is_called_safe(site, "host-0"));
  EXPECT_TRUE(site.drain_becomes("blocked", {"host-0"}));
  site.call("POST", "/v1/drain", unprotected);
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}));
}

TEST(VerdictOfADryRun, CountsTheCustomersThatHaveLeftAlready) {
  for (const Shape& shape : {Shape{.hosts = 3, .hosts_per_machine = 2}, Shape{.hosts = 2}}) {
    TestSite site(shape);
    site.provision("acme", 4);
    const Names last{site.names("host").back()};
    const Json plain{{"nodes", last}};
    const Json unprotected{{"nodes", last}, {"unprotected", true}};
    const auto rehearsed = [&](const Json& request) {
      return site.call("POST", "/v1/drain?dry_run=true", request).body["drains"][0]["state"];
    };
    site.call("POST", "/v1/drain", plain);
    ASSERT_TRUE(site.drain_becomes("blocked", last));
    EXPECT_EQ(rehearsed(plain), "blocked");
    EXPECT_NE(rehearsed(unprotected), "blocked");

    site.call("POST", "/v1/drain", unprotected);
    ASSERT_TRUE(site.drain_becomes("done", last));
    site.run_for(1s);
    EXPECT_EQ(rehearsed(plain), "blocked");
    EXPECT_NE(rehearsed({{"nodes", last}, {"for_patch", true}}), "blocked");
    EXPECT_EQ(site.node(last[0])["drain"]["state"], "done");
  }
}

TEST(VerdictOfADryRun, IsNoRefusalWhileCopiesPartAfterAnUndrain) {
  TestSite site({.hosts = 4, .hosts_per_machine = 2});
  site.provision("acme", 6);
  site.post("drain", {"host-0", "host-1"});
  site.run_for(1s);
  site.post("undrain", {"host-0", "host-1"});
  const auto finds_no_host = [&] {
    const Answer answer = site.call("POST", "/v1/drain?dry_run=true", {{"nodes", {"host-0", "host-2"}}});
    return answer.body.dump().find("no host is left") != std::string::npos;
  };
  EXPECT_FALSE(site.timeline.run_until(3s, finds_no_host, 5ms));
}

}  // namespace
}  // namespace perch::controller::test
