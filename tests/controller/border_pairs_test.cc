// The controller divides a site's customers among its pairs of borders.

#include <gmock/gmock.h>

#include "controller/store/records.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

constexpr char kReflector[] = "10.255.0.1";

class BorderPairs : public testing::Test {
 protected:
  Answer set_pairs(const Json& pairs, const Json& more = Json::object()) {
    Json config = site_config();
    config.erase("reflectors");
    config["core"]["gateways"] = {"100.64.0.1"};
    config["core"]["remote_subnets"] = {"0.0.0.0/0"};
    config["borders"] = {{"pairs", pairs}, {"peers", {{{"address", kReflector}}}}};
    config["borders"].update(more);
    return site.call("POST", "/v1/apply", {{"site", config}});
  }

  void have_pairs(int pairs) {
    const Answer answer = set_pairs(pairs);
    ASSERT_EQ(answer.status, 200) << answer.body;
    ASSERT_TRUE(site.within(20s, [&] { return site.get("/v1/status")["borders"]["ready"] == 2 * pairs; }));
    site.run_for(1s);
  }

  Json customer(const std::string& name, const Json& more = Json::object()) {
    return customer_config(name, vnis.try_emplace(name, 1000 + vnis.size()).first->second, more);
  }

  void add(const std::vector<Json>& customers) {
    const Answer answer = site.apply(customers);
    ASSERT_EQ(answer.status, 200) << answer.body;
    ASSERT_TRUE(site.settles());
  }

  int pair_of(const std::string& name) {
    return site.get("/v1/customers/" + name)["config"].value("border_pair", 1);
  }

  // Returns the number of steps.
  int spread(const Json& request = Json::object()) {
    for (int steps = 0; steps < 100; ++steps) {
      const Answer answer = site.call("POST", "/v1/borders/spread", request);
      EXPECT_EQ(answer.status, 200) << answer.body;
      if (answer.status != 200 || answer.body["changed"].empty()) return steps;
    }
    return -1;
  }

  proto::ReplicaReport::Sessions& sessions_of(const std::string& name) {
    return site.stage.session_states[name];
  }
  static uint32_t number_of(const char* address) { return IpAddress::parse(address)->v4().value; }

  // The formats that readers of the stored records must have.
  std::set<int> stored_formats() {
    std::set<int> formats;
    for (const Entry& entry : site.etcd.list("perch/state/c").entries)
      formats.insert(raw(unpack(entry.value)->format));
    return formats;
  }

  TestSite site{{.hosts = 8}};
  std::map<std::string, uint32_t> vnis;
};

TEST_F(BorderPairs, GetTheHighestAddressesThatAreFree) {
  have_pairs(1);
  add({customer("acme", {{"identity", {{"address", "100.64.255.252"}}}})});
  have_pairs(2);
  EXPECT_EQ(site.get("/v1/site")["config"]["borders"]["addresses"],
            Json({"100.64.255.253", "100.64.255.254", "100.64.255.249", "100.64.255.250"}));
  EXPECT_EQ(site.customer("border:2b")["state"], "serving");
  EXPECT_EQ(set_pairs(2).body["site"], "unchanged");
}

TEST_F(BorderPairs, KeepEachPairApartAndShareTheNodesEvenly) {
  have_pairs(3);
  ASSERT_TRUE(site.settles());
  std::map<std::string, std::multiset<int>> pairs_on;
  for (const Json& border : site.get("/v1/borders").at("borders").get<std::vector<Json>>()) {
    for (const char* seat : {"owner", "shadow", "gate"})
      pairs_on[border[seat]].insert(border["pair"].get<int>());
  }
  EXPECT_EQ(pairs_on.size(), 10) << "eight hosts, and two I/O nodes";
  for (const auto& [node, pairs] : pairs_on) {
    EXPECT_EQ(std::set(pairs.begin(), pairs.end()).size(), pairs.size()) << node;
    EXPECT_LE(pairs.size(), node.starts_with("host") ? 2 : 3) << node;
  }
}

TEST_F(BorderPairs, ShareNewTenantsBySizeAndKeepEachTogether) {
  have_pairs(2);
  add({customer("small-1", {{"expected_routes", 4000}}), customer("small-2", {{"expected_routes", 4000}}),
       customer("large", {{"expected_routes", 9000}})});
  EXPECT_EQ(pair_of("large"), 1);
  EXPECT_EQ(pair_of("small-1"), 2);
  EXPECT_EQ(pair_of("small-2"), 2);
  add({customer("annex", {{"tenant", "large"}}), customer("pinned", {{"border_pair", 1}})});
  EXPECT_EQ(pair_of("annex"), 1);
  EXPECT_EQ(pair_of("pinned"), 1);
  EXPECT_EQ(site.apply({customer("small-1", {{"expected_routes", 4000}})}).body["unchanged"], 1);
  EXPECT_EQ(site.get("/v1/borders")["pairs"][0]["customers"], 3);
}

TEST_F(BorderPairs, TakeNobodyUntilTheyReachWhatTheFirstDoes) {
  have_pairs(1);
  add({customer("first"), customer("second")});
  sessions_of("border:2b").add_reflectors_down(number_of(kReflector));
  have_pairs(2);
  add({customer("third")});
  EXPECT_EQ(pair_of("third"), 1);
  const Answer refusal = site.call("POST", "/v1/borders/spread", Json::object());
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.message(), HasSubstr("border:2b has no session to 10.255.0.1"));

  sessions_of("border:b").add_reflectors_down(number_of(kReflector));
  site.run_for(2s);
  EXPECT_EQ(spread(), 1) << "nobody loses what nobody has";
}

TEST_F(BorderPairs, AreEvenedOutInStepsThatFitTheirMemory) {
  have_pairs(1);
  std::vector<Json> customers;
  for (int i = 0; i < 24; ++i) {
    customers.push_back(customer(fmt::format("office-{}", i), {{"expected_routes", 1000 * (i + 1)},
                                                               {"tenant", fmt::format("tenant-{}", i / 2)}}));
  }
  add(customers);
  have_pairs(3);
  ASSERT_EQ(set_pairs(3, {{"memory_mb", 32}}).status, 200);
  EXPECT_GT(spread(), 2);
  for (const Json& pair : site.get("/v1/borders").at("pairs").get<std::vector<Json>>())
    EXPECT_NEAR(pair["weight"].get<double>(), 101'600, 12'000) << pair;
  for (int i = 0; i < 24; i += 2)
    EXPECT_EQ(pair_of(fmt::format("office-{}", i)), pair_of(fmt::format("office-{}", i + 1)));
  EXPECT_EQ(spread(), 0);
}

TEST_F(BorderPairs, GoOnlyOnceTheirClientsHaveLeftAndLeaveASiteAsItWas) {
  have_pairs(2);
  add({customer("acme", {{"border_pair", 2}})});
  EXPECT_EQ(site.get("/v1/status")["format"], 6);
  EXPECT_EQ(stored_formats(), std::set({5, 6}));
  EXPECT_THAT(set_pairs(1).message(),
              HasSubstr("customer acme is on pair 2; first run `perch spread --pairs 1`"));

  sessions_of("border:2a").set_clients(1);
  EXPECT_EQ(spread({{"pairs", 1}}), 1);
  sessions_of("acme").add_former_borders(number_of("100.64.255.251"));
  site.run_for(2s);
  EXPECT_EQ(site.get("/v1/borders")["pairs"][1]["leaving"], Json({"acme"}));
  EXPECT_THAT(site.call("POST", "/v1/borders/spread", Json::object()).message(),
              HasSubstr("acme has yet to leave pair 2"));
  EXPECT_THAT(set_pairs(1).message(), HasSubstr("border:2a still has clients"));

  site.stage.session_states.clear();
  site.run_for(2s);
  have_pairs(1);
  EXPECT_EQ(site.get("/v1/status")["format"], 5);
  EXPECT_EQ(stored_formats(), std::set({5}));
}

TEST_F(BorderPairs, AreRefusedWhileANodeHasTheLastRelease) {
  have_pairs(1);
  const auto restart = [&] {
    site.machine("host-7").kill();
    site.start("host-7");
    site.run_for(5s);
  };
  site.stage.of_0_2_1.insert("host-7");
  restart();
  EXPECT_THAT(set_pairs(2).message(), HasSubstr("host-7 does not speak format 6"));
  site.stage.of_0_2_1.clear();
  restart();
  have_pairs(2);
  site.stage.of_0_2_1.insert("host-7");
  restart();
  EXPECT_THAT(site.get("/v1/status")["problems"].dump(), HasSubstr("host-7 speaks formats 5-5"));
}

TEST_F(BorderPairs, TakeAnAsbrOnlyOnceNoNodeHasTheLastRelease) {
  have_pairs(1);
  const auto restart_and_add_asbr = [&] {
    site.machine("host-7").kill();
    site.start("host-7");
    site.run_for(5s);
    return set_pairs(
        1,
        Json::parse(
            R"({"peers": [{"address": "100.64.0.2", "role": "asbr", "asn": 64600, "targets": ["64600:*"]}]})"));
  };
  site.stage.of_0_2_1.insert("host-7");
  EXPECT_THAT(restart_and_add_asbr().message(),
              HasSubstr("ASBR only once every node is upgraded, but host-7"));
  site.stage.of_0_2_1.clear();
  EXPECT_EQ(restart_and_add_asbr().status, 200);
  site.run_for(2s);
  EXPECT_EQ(site.get("/v1/status")["format"], 6);
  have_pairs(1);
  EXPECT_EQ(site.get("/v1/status")["format"], 5);
}

TEST_F(BorderPairs, AreRefusedWhileAControllersReleaseIsUnknown) {
  have_pairs(1);
  const Names controllers = site.names("controller");
  const std::string follower = controllers[controllers.front() == site.leader() ? 1 : 0];
  site.power_off(follower);
  site.run_for(3s);
  EXPECT_THAT(set_pairs(2).message(), HasSubstr(follower + " is silent"));
}

TEST_F(BorderPairs, RefuseBadInputAndStoreNothingOfIt) {
  have_pairs(2);
  add({customer("acme")});
  const Json revision = site.get("/v1/status")["revision"];
  for (const Json& pairs : {Json(0), Json(17), Json(300), Json(-1), Json("two")})
    EXPECT_THAT(set_pairs(pairs).message(), HasSubstr("site.borders.pairs")) << pairs;
  EXPECT_THAT(
      set_pairs(1, {{"addresses", {"100.64.1.1", "100.64.1.2", "100.64.1.3", "100.64.1.4"}}}).message(),
      HasSubstr("has 4 entries, but `pairs` is 1"));
  EXPECT_THAT(site.apply({customer("acme", {{"border_pair", 3}})}).message(),
              HasSubstr("is 3, but site.borders.pairs is 2"));
  EXPECT_THAT(site.apply({customer("acme", {{"border_pair", 0}})}).message(), HasSubstr("border_pair"));
  for (const Json& pairs : {Json(0), Json(3), Json(1.5), Json("1")})
    EXPECT_EQ(site.call("POST", "/v1/borders/spread", {{"pairs", pairs}}).status, 400) << pairs;
  EXPECT_EQ(site.get("/v1/status")["revision"], revision);
}

TEST_F(BorderPairs, AreInABackupAndAMoveCanBeRolledBack) {
  have_pairs(2);
  add({customer("acme", {{"border_pair", 1}})});
  const Json before = site.get("/v1/status")["revision"];
  add({customer("acme", {{"border_pair", 2}})});
  const Json backup = site.get("/v1/backup");
  ASSERT_EQ(site.call("POST", "/v1/rollback", {{"to", before}}).status, 200);
  EXPECT_EQ(pair_of("acme"), 1);

  const Json id = site.customer("border:2a")["id"];
  site.set_etcd_back_to({});
  ASSERT_TRUE(site.within(20s, [&] { return site.call("POST", "/v1/restore", backup).status == 200; }));
  EXPECT_EQ(pair_of("acme"), 2);
  EXPECT_EQ(site.customer("border:2a")["id"], id);
}

TEST_F(BorderPairs, ThatWereMadeAnewSinceTheBackupRunOnThroughItsRestore) {
  have_pairs(2);
  add({customer("acme", {{"border_pair", 1}})});
  const Json backup = site.get("/v1/backup");
  have_pairs(1);
  have_pairs(2);
  const Json id = site.customer("border:2a")["id"];
  site.set_etcd_back_to({});
  site.run_for(5s);
  ASSERT_TRUE(site.within(20s, [&] { return site.call("POST", "/v1/restore", backup).status == 200; }));
  EXPECT_EQ(site.customer("border:2a")["id"], id);
}

TEST_F(BorderPairs, AreAskedForByTheStatusAndOutlastTheirLeader) {
  have_pairs(2);
  site.stage.routes["border:a"] = site.stage.routes["border:2b"] = 31'000'000;
  site.replace_leader();
  const Json wanted{{"configured", 2}, {"needed", 3}};
  EXPECT_TRUE(site.within(10s, [&] { return site.get("/v1/status")["border_pairs"] == wanted; }));
}

}  // namespace
}  // namespace perch::controller::test
