// What a replacement sandbox is told of the outage. Too short a time breaks the 120 s of promise 4, and too
// long a time withdraws routes that graceful restart should have kept.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

class OutageTest : public ::testing::Test {
 protected:
  void kill(std::initializer_list<const char*> prefixes) {
    fault_at = std::min(fault_at, site.timeline.now());
    for (const char* prefix : prefixes) {
      for (const std::string& name : site.names(prefix)) site.machine(name).kill();
    }
  }

  void start(std::initializer_list<const char*> prefixes) {
    for (const char* prefix : prefixes) {
      for (const std::string& name : site.names(prefix)) site.start(name);
    }
  }

  // By how many seconds the next sandbox's gate was told more than the truth.
  double excess_s() {
    EXPECT_TRUE(site.within(10s, [&] { return site.served() == 1; }));
    const Duration told = site.stage.running.begin()->second.outage.value();
    return to_seconds(told - (site.timeline.now() - fault_at));
  }

  static auto is_at_most(double seconds) {
    constexpr double kTimeToStart = 0.1;
    return AllOf(Ge(-kTimeToStart), Le(seconds));
  }

  TestSite site{{.hosts = 2}};
  Time fault_at = kNever;
};

class Outage : public OutageTest {
 protected:
  Outage() {
    site.provision("acme", 1);
    site.run_for(95s);
  }
};

using OutageOfANewCustomer = OutageTest;

TEST_F(Outage, DoesNotDependOnHowLongTheLeaderHasLed) {
  kill({"io", "host"});
  site.run_for(2s);
  start({"io", "host"});
  EXPECT_THAT(excess_s(), is_at_most(1.5));
}

TEST_F(Outage, IncludesTheTimeForWhichTheWholeSiteWasOff) {
  kill({""});
  site.run_for(60s);
  start({""});
  EXPECT_THAT(excess_s(), is_at_most(7));
}

TEST_F(Outage, RunsOnThroughOneLeaderAfterAnother) {
  kill({"io", "host"});
  for (int change = 0; change < 3; ++change) {
    site.run_for(10s);
    site.replace_leader();
  }
  start({"io", "host"});
  EXPECT_THAT(excess_s(), is_at_most(13));
}

TEST_F(Outage, RunsFromTheFirstFaultIfTheSiteIsLostAgainWhileRecovering) {
  site.stage.recovery_takes = 60s;
  kill({"host"});
  site.run_for(5s);
  start({"host"});
  site.run_for(30s);
  kill({""});
  site.run_for(5s);
  start({""});
  EXPECT_THAT(excess_s(), is_at_most(7));
}

TEST_F(Outage, IsDatedByASurvivingGateWhateverTheWallClockSays) {
  kill({"controller"});
  site.wall_clock_error = -1h;
  site.run_for(130s);
  fault_at = kNever;
  kill({"host"});
  site.run_for(5s);
  start({"controller", "host"});
  EXPECT_THAT(excess_s(), is_at_most(0.5));
}

TEST_F(Outage, IsNotDatedByAGateWhoseOwnerWasStillRecovering) {
  site.stage.recovery_takes = 60s;
  kill({"host"});
  site.run_for(5s);
  start({"host"});
  site.run_for(30s);
  kill({"controller", "host"});
  site.run_for(5s);
  start({"controller", "host"});
  EXPECT_THAT(excess_s(), is_at_most(7));
}

TEST_F(Outage, IsTakenToBeOverdueIfTheWallClockHasGoneBack) {
  kill({""});
  site.wall_clock_error = -1h;
  site.run_for(2s);
  start({""});
  EXPECT_GT(excess_s(), 120);
}

TEST_F(Outage, IsTakenToBeOverdueIfTheWallClockMayHaveStoodStill) {
  kill({""});
  site.run_for(60s);
  site.wall_clock_error = -60s;
  site.has_ntp = false;
  start({""});
  EXPECT_GT(excess_s(), 120);
}

TEST_F(OutageOfANewCustomer, IsNotOverdueIfPowerFailsJustAfterTheSitesFirstConfig) {
  site.set_etcd_back_to({});
  site.run_for(200ms);  // between two records
  site.call("POST", "/v1/apply", {{"site", site_config()}, {"customers", {customer_config("acme", 1)}}});
  ASSERT_TRUE(site.within(300ms, [&] { return site.served() == 1; }));
  kill({""});
  site.run_for(5s);
  start({""});
  EXPECT_THAT(excess_s(), is_at_most(7));
}

TEST_F(OutageOfANewCustomer, BeginsNoEarlierThanItsCreation) {
  kill({"host"});
  site.run_for(2s);
  ASSERT_EQ(site.apply({customer_config("acme", 200)}).status, 200);
  site.run_for(1100ms);  // the leader stores a record, with no evidence of health yet
  start({"host"});
  ASSERT_TRUE(site.timeline.run_until(
      5s, [&] { return site.served() == 1; }, 1ms));
  fault_at = kNever;
  kill({""});
  site.run_for(17s);
  start({""});
  EXPECT_THAT(excess_s(), is_at_most(7));
}

}  // namespace
}  // namespace perch::controller::test
