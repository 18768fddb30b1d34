// After etcd has lost writes, the site waits for every I/O node that may be serving unheard, and the commands
// that the status prints end that wait.

#include "test_site.h"

namespace perch::controller::test {
namespace {

class EraWait : public testing::Test, protected TestSite {
 protected:
  EraWait() : TestSite({.io_nodes = 3}) { provision("old", 2); }

  Names fences_advised() {
    Names nodes;
    const Json problems = get("/v1/status")["problems"];
    for (const Json& problem : problems) {
      if (problem["kind"] == "waiting_for_fence") nodes.push_back(problem["nodes"][0]);
    }
    return nodes;
  }

  void expect_a_wait_until_fenced(const std::string& node) {
    ASSERT_EQ(apply({customer_config("new", 1)}).status, 200);
    for (int leaders = 0; leaders < 2; ++leaders, replace_leader()) {
      run_for(10s);
      EXPECT_EQ(customer("new")["state"], "unplaced");
      EXPECT_EQ(fences_advised(), Names{node});
    }
    EXPECT_EQ(post("fence", {node}).status, 200);
    EXPECT_TRUE(within(10s, [&] { return customer("new")["state"] == "serving"; })) << get("/v1/status");
  }

  // A try that begins an era is refused.
  void restore(const Json& backup) {
    ASSERT_TRUE(within(10s, [&] { return call("POST", "/v1/restore?replace=true", backup).status == 200; }));
  }

  void empty(const std::string& node) {
    post("drain", {node});
    ASSERT_TRUE(drain_becomes("done", {node}));
  }
};

TEST_F(EraWait, IncludesAnIoNodeThatOnlyTheBackupNames) {
  empty("io-2");
  const Json backup = get("/v1/backup");
  power_off("io-2");
  set_etcd_back_to({});
  restore(backup);
  expect_a_wait_until_fenced("io-2");
}

TEST_F(EraWait, IncludesAnIoNodeThatWasFencedBeforeTheLostWrites) {
  empty("io-2");
  power_off("io-2");
  ASSERT_EQ(post("fence", {"io-2"}).status, 200);
  const Listing snapshot = etcd.list("");
  start("io-2");
  run_for(2s);
  isolate({"io-2"});
  set_etcd_back_to(snapshot);
  expect_a_wait_until_fenced("io-2");
}

TEST_F(EraWait, IsEndedByThePowerStatusHook) {
  empty("io-2");
  power_off("io-2");
  has_power_hook = true;
  set_etcd_back_to(etcd.list(""));
  apply({customer_config("new", 1)});
  EXPECT_TRUE(within(10s, [&] { return customer("new")["state"] == "serving"; })) << get("/v1/status");
}

TEST_F(EraWait, IsNotEndedByDeletingANodeThatRefusesConnections) {
  empty("io-2");
  machine("io-2").kill();
  set_etcd_back_to(etcd.list(""));
  ASSERT_EQ(node("io-2")["state"], "gone");
  EXPECT_EQ(call("DELETE", "/v1/nodes/io-2").status, 409);
  expect_a_wait_until_fenced("io-2");
  EXPECT_EQ(call("DELETE", "/v1/nodes/io-2").status, 200);
}

TEST_F(EraWait, GivesOutNoIdThatALostEraOfTheSameNumberGaveOut) {
  const Listing snapshot = etcd.list("");
  set_etcd_back_to(snapshot);
  provision("lost", 1);
  const Json lost_id = customer("lost-0")["id"];
  isolate(names("controller"));
  set_etcd_back_to(snapshot);
  apply({customer_config("new", 1)});
  heal();
  run_for(10s);
  ASSERT_EQ(apply({customer_config("new", 1)}).status, 200);
  EXPECT_NE(customer("new")["id"], lost_id);
}

TEST_F(EraWait, LastsUntilEachIoNodeHasLetGoOfTheVnisOfTheLostConfig) {
  const Listing snapshot = etcd.list("");
  ASSERT_EQ(apply({customer_config("old-0", 1)}).status, 200);
  ASSERT_TRUE(settles());
  stage.deaf_to_assigns.insert(customer("old-0")["gate"].get<std::string>());
  set_etcd_back_to(snapshot);
  ASSERT_EQ(apply({customer_config("new", 1)}).status, 200);
  run_for(10s);
  EXPECT_EQ(customer("new")["state"], "unplaced");
  stage.deaf_to_assigns.clear();
  replace_leader();
  EXPECT_TRUE(within(10s, [&] { return customer("new")["state"] == "serving"; })) << get("/v1/status");
}

TEST_F(EraWait, ABackupWithANodeThatCouldNotBeFencedIsRefused) {
  Json backup = get("/v1/backup");
  backup["backup"]["io_nodes"][0]["name"] = "io-0; reboot";
  EXPECT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 400);
}

}  // namespace
}  // namespace perch::controller::test
