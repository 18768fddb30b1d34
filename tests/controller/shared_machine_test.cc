// Several hosts on one machine. No racks were given.

#include "test_site.h"

namespace perch::controller::test {
namespace {

void expect_all_together(TestSite& site, int count) {
  for (const Json& each : site.customers()) {
    EXPECT_EQ(each["protected"], false) << each;
    EXPECT_EQ(each["protected_as_site_allows"], true) << each;
  }
  EXPECT_EQ(site.get("/v1/status")["problems"].back()["message"],
            fmt::format("{} customers have owner and shadow on one machine, and would lose sessions with it",
                        count));
}

class TwoMachines : public testing::Test, public TestSite {
 protected:
  TwoMachines() : TestSite({.hosts = 4, .hosts_per_machine = 2}) { provision("acme", 12); }

  void expect_all_apart() {
    ASSERT_TRUE(settles(30s));
    const auto machine_of = [](const Json& host) { return (host.get<std::string>().back() - '0') / 2; };
    for (const Json& each : customers())
      EXPECT_NE(machine_of(each["owner"]), machine_of(each["shadow"])) << each;
  }
};

TEST_F(TwoMachines, KeepOwnerAndShadowApartThroughDrainsAndMoves) {
  expect_all_apart();
  for (const std::string& host : names("host")) {
    post("drain", {host});
    ASSERT_TRUE(drain_becomes("done", {host}));
    expect_all_apart();
    post("undrain", {host});
    post("refill", {host});
    run_for(10s);
    expect_all_apart();
  }
  for (const std::string& host : names("host")) {
    move("acme-0", host);
    run_for(5s);
    EXPECT_EQ(customer("acme-0")["owner"], host);
    expect_all_apart();
  }
  EXPECT_EQ(get("/v1/status")["verdict"], "healthy");
  EXPECT_EQ(get("/v1/status")["lacks"],
            "a `rack` in the node.yaml of host-0, host-1, host-2, host-3, io-0 and 1 more, so a customer's "
            "two copies may be in one rack");
}

TEST_F(TwoMachines, CannotSpareOneUnlessTheOperatorGivesUpProtection) {
  const Names second{"host-2", "host-3"};
  post("drain", second);
  ASSERT_TRUE(drain_becomes("blocked", second));
  call("POST", "/v1/drain", {{"nodes", second}, {"unprotected", true}});
  ASSERT_TRUE(drain_becomes("done", second));
  EXPECT_EQ(served(), 12);
  EXPECT_EQ(get("/v1/status")["customers"]["protected"], 0);
  post("undrain", second);
  expect_all_apart();
}

TEST_F(TwoMachines, CannotSpareOneInADryRunEither) {
  const auto outcome = [&](const Json& request) {
    return call("POST", "/v1/drain?dry_run=true", request).body["drains"][0];
  };
  const Names second{"host-2", "host-3"};
  const Json plain = outcome({{"nodes", second}});
  ASSERT_EQ(plain["state"], "blocked");
  EXPECT_EQ(plain["blocked"][0]["reason"], "only one machine is left for its owner and its shadow");
  EXPECT_EQ(outcome({{"nodes", second}, {"unprotected", true}})["state"], "draining");
  EXPECT_EQ(outcome({{"nodes", second}, {"for_patch", true}})["state"], "draining");
  EXPECT_EQ(outcome({{"nodes", {"host-1", "host-2"}}})["state"], "draining");
}

TEST_F(TwoMachines, CannotSpareOneUnderALeaderThatHearsItLate) {
  const Names second{"host-2", "host-3"};
  post("drain", second);
  ASSERT_TRUE(drain_becomes("blocked", second));
  cut(names("controller"), second);
  replace_leader();
  run_for(10s);
  heal();
  run_for(10s);
  EXPECT_TRUE(drain_becomes("blocked", second)) << node("host-2");
}

TEST_F(TwoMachines, CanSpareAHostOnceTheOtherOfItsMachineIsBack) {
  power_off("host-3");
  run_for(5s);
  expect_all_apart();
  post("drain", {"host-2"});
  ASSERT_TRUE(drain_becomes("blocked", {"host-2"}));
  start("host-3");
  ASSERT_TRUE(drain_becomes("done", {"host-2"}, 30s));
  expect_all_apart();
}

TEST_F(TwoMachines, CanSpareOneForAPatchButAreNotCalledProtectedMeanwhile) {
  const Names second{"host-2", "host-3"};
  call("POST", "/v1/drain", {{"nodes", second}, {"for_patch", true}});
  ASSERT_TRUE(drain_becomes("done", second));
  run_for(2s);
  expect_all_together(*this, 12);
  post("undrain", second);
  run_for(10s);
  expect_all_apart();
}

TEST(UnequalMachines, ComeToRestAfterARefill) {
  TestSite site({.hosts = 4, .hosts_per_machine = 3});
  site.provision("acme", 24);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  site.post("undrain", {"host-0"});
  site.post("refill", {"host-0"});
  site.run_for(10s);
  const Json epoch = site.customer("acme-0")["epoch"];
  for (int i = 0; i < 20; ++i) {
    site.run_for(250ms);
    const Json status = site.get("/v1/status");
    ASSERT_EQ(status["moving"], 0);
    ASSERT_EQ(status["customers"]["protected"], 24);
  }
  EXPECT_EQ(site.customer("acme-0")["epoch"], epoch);
}

TEST(UnequalMachines, KeepShadowsAndCanBeDrainedWhileTheSmallOneIsOff) {
  TestSite site({.hosts = 4, .hosts_per_machine = 3});
  site.provision("acme", 6);
  site.power_off("host-3");
  site.run_for(15s);
  expect_all_together(site, 6);
  site.post("drain", {"host-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}));
}

TEST_F(TwoMachines, ServeEverybodyOnTheLastHost) {
  for (const char* host : {"host-0", "host-1", "host-2"}) power_off(host);
  run_for(30s);
  EXPECT_EQ(served(), 12);
}

TEST(OneMachine, StillHasShadowsAndSaysWhatItLacks) {
  TestSite site({.hosts = 4, .hosts_per_machine = 4});
  site.provision("acme", 6);
  site.post("drain", {"host-0"});
  ASSERT_TRUE(site.drain_becomes("done", {"host-0"}));
  const Json status = site.get("/v1/status");
  EXPECT_EQ(status["verdict"], "healthy") << status;
  EXPECT_TRUE(status.value("lacks", "").starts_with("hosts on a second machine")) << status;
}

}  // namespace
}  // namespace perch::controller::test
