// What a leader does if etcd has lost a record that it acknowledged.

#include <gmock/gmock.h>

#include "edited_state.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

class DamagedState : public testing::Test, public TestSite {
 protected:
  DamagedState() { provision("acme", 3); }

  void restart_after(const std::function<void()>& damage) {
    for (const std::string& name : names("controller")) power_off(name);
    run_for(1s);
    damage();
    for (const std::string& name : names("controller")) start(name);
    run_for(4500ms);
  }

  void expect_no_leader_and_all_served() {
    EXPECT_THAT(get("/v1/status").dump(), HasSubstr("database is damaged"));
    EXPECT_FALSE(within(20s, [&] { return served() != 3; }));
    EXPECT_EQ(call("GET", "/v1/customers").status, 503);
  }

  const std::string key = keys::customer(CustomerId{2});
};

TEST_F(DamagedState, NobodyLeadsWithoutARecord) {
  restart_after([&] { etcd.apply({.deletes = {key}}); });
  expect_no_leader_and_all_served();
}

TEST_F(DamagedState, NobodyLeadsWithAnEarlierVersionOfARecord) {
  const std::string earlier = *etcd.find(keys::kCatalog);
  ASSERT_EQ(apply(Json::array({{{"name", "brief"}}})).status, 200);
  ASSERT_EQ(call("DELETE", "/v1/customers/brief").status, 200);
  ASSERT_TRUE(settles());
  restart_after([&] { etcd.apply({.puts = {{keys::kCatalog, earlier}}}); });
  expect_no_leader_and_all_served();
}

TEST_F(DamagedState, TheOperatorMayGoOnWithWhatIsLeft) {
  restart_after([&] { etcd.apply({.puts = {{keys::kHistoryLost, "yes"}}, .deletes = {key}}); });
  EXPECT_EQ(customers().size(), 2);
  restart_after([] {});
  EXPECT_EQ(customers().size(), 2);
}

TEST_F(DamagedState, WhatAnEarlierReleaseStoredIsLoadedAndThenGuarded) {
  restart_after([&] { drop_state_digest(etcd); });
  EXPECT_EQ(customers().size(), 3);
  restart_after([&] { etcd.apply({.deletes = {key}}); });
  expect_no_leader_and_all_served();
}

}  // namespace
}  // namespace perch::controller::test
