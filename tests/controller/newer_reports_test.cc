// "Protected", "healthy" and "done" rest on reports that are newer than the question.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

class NewerReports : public testing::Test, public TestSite {
 protected:
  NewerReports() : TestSite({.io_nodes = 3, .hosts = 3}) { provision("acme", 6); }

  Duration time_to_get(const std::string& target) {
    const Time start = timeline.now();
    EXPECT_EQ(call("GET", target).status, 200);
    return timeline.now() - start;
  }
};

TEST_F(NewerReports, ShowThatAMemberHasJustFrozen) {
  for (const char* seat : {"owner", "shadow", "gate", "standby"}) {
    sim::Machine& member = machine(customer("acme-0")[seat]);
    member.pause();
    EXPECT_EQ(customer("acme-0")["protected"], false) << seat;
    member.resume();
    run_for(5s);
    ASSERT_TRUE(settles());
  }
}

TEST_F(NewerReports, KeepTheStatusFromBeingHealthyJustAfterACrash) {
  power_off("host-0");
  EXPECT_NE(get("/v1/status")["verdict"], "healthy");
}

TEST_F(NewerReports, KeepADrainFromBeingDoneJustAfterItsSuccessorsCrash) {
  post("drain", {"host-0"});
  ASSERT_TRUE(drain_becomes("done", {"host-0"}));
  power_off("host-1");
  EXPECT_NE(post("drain", {"host-0"}).body["drains"][0]["state"], "done");
}

TEST_F(NewerReports, KeepADrainFromBeingDoneWhileItsSuccessorsReportsAreOld) {
  post("drain", {"host-0"});
  ASSERT_TRUE(drain_becomes("done", {"host-0"}));
  stage.deaf_to_leader = {"host-1"};
  run_for(1s);
  const Json drain = node("host-0")["drain"];
  EXPECT_EQ(drain["state"], "draining");
  EXPECT_THAT(drain.dump(), testing::HasSubstr("no fresh report from host-1"));
}

TEST_F(NewerReports, AreAskedForAndNotJustAwaited) {
  run_for(1s);
  for (int n = 0; n < 10; ++n) EXPECT_LT(time_to_get("/v1/status"), 10ms);
}

TEST_F(NewerReports, OfASilentNodeAreAwaitedOnceAndOnlyForItsCustomers) {
  const Json members = customer("acme-0");
  for (const std::string& host : names("host")) {
    if (members["owner"] != host && members["shadow"] != host) machine(host).pause();
  }
  EXPECT_LT(time_to_get("/v1/customers/acme-0"), 50ms);
  EXPECT_LT(time_to_get("/v1/status"), 900ms);
  EXPECT_LT(time_to_get("/v1/status"), 50ms);
}

TEST_F(NewerReports, CostNoMoreForManyReadersThanTheBudget) {
  const std::string name = leader();
  auto& controller = dynamic_cast<Controller&>(process(name));
  stage.report_requests = 0;
  int answered = 0;
  for (int n = 0; n < 2000; ++n) {
    machine(name).post([&] {
      controller.handle({.method = "GET", .path = "/v1/drains"},
                        [&](const Response& response) { answered += response.status == 200 ? 1 : 0; });
    });
    run_for(500us);
  }
  run_for(250ms);
  EXPECT_EQ(answered, 2000);
  EXPECT_LT(stage.report_requests, 1750) << "one for each reader and node would be 12,000";
  power_off(name);  // no reply may outlive `answered`
}

}  // namespace
}  // namespace perch::controller::test
