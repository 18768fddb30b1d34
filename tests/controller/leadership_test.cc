#include "controller/store/records.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

std::map<CustomerId, Epoch> epochs(const TestSite& site) {
  std::map<CustomerId, Epoch> found;
  for (const auto& [id, running] : site.stage.running) found[id] = running.epoch;
  return found;
}

TEST(Leadership, ANewLeaderIsThereInASecondAndAHalfAndChangesNothing) {
  TestSite site;
  site.provision("branch", 20);
  const auto before = epochs(site);
  const std::string first = site.leader();
  const Time died_at = site.timeline.now();
  site.power_off(first);
  EXPECT_NE(site.leader(), first);
  EXPECT_LT(site.timeline.now() - died_at, 1500ms);
  site.run_for(5s);
  EXPECT_EQ(epochs(site), before);
  EXPECT_EQ(site.get("/v1/status")["controllers"], Json({{"ready", 2}, {"desired", 3}}));
}

TEST(Leadership, ALeaderThatHearsNoNodeTakesNoneForDead) {
  TestSite site({.hosts = 6});
  site.provision("branch", 20);
  const auto before = epochs(site);
  site.isolate(site.names("controller"));
  site.run_for(10s);
  site.heal();
  site.cut(site.names("controller"), {"host-0", "host-1", "host-2", "io-0"});
  site.machine(site.leader()).kill();
  site.run_for(10s);
  site.heal();
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(epochs(site), before);
}

TEST(Leadership, AMinorityRefusesAndNeverSaysSoOfWhatItStored) {
  TestSite site;
  const std::string leader = site.leader();
  const std::string apply = "/v1/apply?ticket=" + site.ticket();
  site.isolate({leader});
  const Json document{{"customers", {customer_config("acme", 1)}}};
  const int first = site.call_at(leader, "POST", apply, document).status;
  EXPECT_TRUE(first == 503 || first == 504) << first;
  EXPECT_EQ(site.call_at(leader, "POST", apply, document).status, 503);
  EXPECT_EQ(site.call_at(leader, "GET", "/v1/status").body["verdict"], "no_leader");
  site.heal();
  site.run_for(3s);
  EXPECT_EQ(site.call("GET", "/v1/customers/acme").status, 404);
}

TEST(Leadership, AMinorityShowsNoRepairThatItCannotStore) {
  TestSite site({.hosts = 6});
  site.provision("branch", 20);
  const std::string leader = site.leader();
  Names others = site.names("controller");
  std::erase(others, leader);
  site.cut({leader}, others);
  site.power_off("host-0");
  for (int look = 0; look < 100; ++look) {
    const Answer answer = site.call_at(leader, "GET", "/v1/moves");
    ASSERT_TRUE(answer.status != 200 || answer.body["repairs"] == 0) << answer.body;
    site.run_for(20ms);
  }
}

TEST(Leadership, TheMetricsCountOnlyRepairsThatAreStored) {
  TestSite site({.hosts = 6});
  site.provision("branch", 20);
  const auto shows_repairs = [&](const std::string& controller) {
    const std::string text = site.machine(controller).metrics();
    const size_t at = text.find("\nperch_repairs_total");
    return at != std::string::npos && !text.substr(0, text.find('\n', at + 1)).ends_with(" 0");
  };
  const std::string leader = site.leader();
  Names others = site.names("controller");
  std::erase(others, leader);
  site.cut({leader}, others);
  site.power_off("host-0");
  EXPECT_FALSE(site.within(2s, [&] { return shows_repairs(leader); }));
  EXPECT_TRUE(site.within(10s, [&] { return std::ranges::any_of(others, shows_repairs); }));
}

TEST(Leadership, APausedLeaderWakesAndAnswersNothingStale) {
  TestSite site;
  const std::string sleeper = site.leader();
  const std::string apply = "/v1/apply?ticket=" + site.ticket();
  site.machine(sleeper).pause();
  ASSERT_EQ(site.apply({customer_config("acme", 1)}).status, 200);
  site.machine(sleeper).resume();
  EXPECT_NE(site.call_at(sleeper, "GET", "/v1/customers/acme").status, 404);
  EXPECT_NE(site.call_at(sleeper, "POST", apply, {{"customers", {customer_config("rival", 1)}}}).status, 200);
  EXPECT_TRUE(site.settles());
}

// Its tokens are as old as the rest of its picture.
TEST(Leadership, ALeaderThatIsCutOffJudgesNoTokenOnceAnotherMayLead) {
  TestSite site;
  site.etcd.timeout = 4s;
  const std::string old = site.leader();
  site.isolate({old});
  const std::string other = old == "controller-0" ? "controller-1" : "controller-0";
  ASSERT_TRUE(site.within(3s, [&] { return site.call_at(other, "GET", "/v1/whoami").status == 200; }));
  EXPECT_EQ(site.call_at(old, "GET", "/v1/whoami").status, 503);
}

TEST(Leadership, AnswersAreTrueWhenEtcdLosesSomeOfItsOwn) {
  TestSite site;
  site.etcd.unknown_chance = 0.05;
  site.etcd.timeout = 300ms;
  std::map<int, Names> by_status;
  for (uint32_t i = 0; i < 600; ++i) {
    const std::string name = fmt::format("c{}", i);
    const Json document{
        {"customers", {customer_config(name + "a", 1000 + i), customer_config(name + "b", 2000 + i)}}};
    by_status[site.call_at(fmt::format("controller-{}", i % 3), "POST", "/v1/apply", document).status]
        .push_back(name);
    site.run_for(10ms);
  }
  site.etcd.unknown_chance = 0;
  ASSERT_TRUE(site.settles());

  std::set<std::string> stored;
  for (const Json& customer : site.customers()) stored.insert(customer["name"]);
  for (const int status : {200, 503, 504}) EXPECT_FALSE(by_status[status].empty()) << status;
  for (const std::string& name : by_status[200]) EXPECT_TRUE(stored.contains(name + "a"));
  for (const std::string& name : by_status[503]) EXPECT_FALSE(stored.contains(name + "a"));
  for (const std::string& name : by_status[504])
    EXPECT_EQ(stored.contains(name + "a"), stored.contains(name + "b"));
}

TEST(Leadership, NobodyLeadsOverStateThatItCannotRead) {
  TestSite site;
  site.provision("acme", 1);
  site.etcd.apply({.puts = {{keys::customer(CustomerId{1}), "from a later release"}}});
  site.machine(site.leader()).kill();
  site.run_for(3s);
  EXPECT_EQ(site.call("GET", "/v1/customers").status, 503);
  EXPECT_EQ(site.with_second_copy(), 1);
}

// Until a table is reported, it is taken to be twice as large as these are.
TEST(Leadership, ANewLeaderJudgesNoHostByItsGuessAtTheTables) {
  TestSite site({.hosts = 2, .host_memory_mb = 160});
  for (int n = 0; n < 10; ++n) site.provision(fmt::format("table{}", n), 1, {{"expected_routes", 200'000}});
  site.power_off(site.leader());
  EXPECT_FALSE(site.within(5s, [&] { return site.with_second_copy() != 10; }));
}

}  // namespace
}  // namespace perch::controller::test
