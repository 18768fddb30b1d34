#include "test_site.h"

namespace perch::controller::test {
namespace {

class LostSessions : public testing::Test {
 protected:
  LostSessions() {
    site.provision("acme", 4);
    host = site.customer("acme-0")["owner"];
  }

  void drain_and_lose_sessions() {
    site.post("drain", {host});
    site.stage.sessions_down["acme-0"] = 2;
    site.run_for(5s);
  }

  Json drain() { return site.node(host)["drain"]; }

  TestSite site;
  std::string host;
};

TEST_F(LostSessions, KeepADrainFromBeingDoneUntilTheyAreBack) {
  drain_and_lose_sessions();
  EXPECT_EQ(drain()["holds"], 0);
  EXPECT_EQ(drain()["state"], "draining");
  site.stage.sessions_down.clear();
  EXPECT_TRUE(site.drain_becomes("done", {host}, 2s));
  EXPECT_FALSE(drain().contains("lost_sessions"));
}

TEST_F(LostSessions, ThatDoNotReturnAreNamedAndTheDrainEnds) {
  drain_and_lose_sessions();
  EXPECT_TRUE(site.drain_becomes("done", {host}));
  EXPECT_EQ(drain()["lost_sessions"], R"([{"customer": "acme-0", "before": 3, "now": 1}])"_json);
}

TEST_F(LostSessions, FromBeforeOrAfterADrainAreNotHeldAgainstIt) {
  site.stage.sessions_down["acme-0"] = 1;
  site.run_for(2s);
  site.post("drain", {host});
  EXPECT_TRUE(site.drain_becomes("done", {host}, 5s));
  site.run_for(100ms);
  site.stage.sessions_down["acme-0"] = 2;
  site.run_for(2s);
  EXPECT_EQ(drain()["state"], "done");
  EXPECT_FALSE(drain().contains("lost_sessions"));
}

}  // namespace
}  // namespace perch::controller::test
