// The controller makes the two borders from the site's config, and looks after them as it does customers.

#include "bgp/tenant_mark.h"
#include "config/text.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

Json site_with(const Json& borders) {
  Json site = site_config();
  site.erase("reflectors");
  site["core"]["gateways"] = {"100.64.0.1"};
  site["core"]["remote_subnets"] = {"0.0.0.0/0"};
  site["borders"] = borders;
  return {{"site", site}};
}

Json borders_of(TestSite& site) { return site.get("/v1/borders")["borders"]; }

bool are_settled(TestSite& site) {
  const Json borders = borders_of(site);
  return borders.size() == 2 && std::ranges::all_of(borders, [](const Json& border) {
           return border["protected_as_site_allows"] == true && !border.contains("move");
         });
}

void add_borders(TestSite& site, const Json& borders = Json::object()) {
  const Answer answer = site.call("POST", "/v1/apply", site_with(borders));
  ASSERT_EQ(answer.status, 200) << answer.body;
  ASSERT_TRUE(site.within(10s, [&] { return are_settled(site); })) << borders_of(site);
}

std::set<std::string> nodes_of(const Json& borders, const Names& seats) {
  std::set<std::string> nodes;
  for (const Json& border : borders) {
    for (const std::string& seat : seats) nodes.insert(border[seat].dump());
  }
  return nodes;
}

size_t hosts_used(TestSite& site) { return nodes_of(borders_of(site), {"owner", "shadow"}).size(); }

TEST(Borders, GetTheTopOfThePoolAndKeepItWhenThePoolChanges) {
  TestSite site;
  add_borders(site);
  Json grown = site_with(Json::object());
  grown["site"]["core"]["sandbox_addresses"] = "100.64.128.0/18";
  ASSERT_EQ(site.call("POST", "/v1/apply", grown).status, 200);
  EXPECT_EQ(site.get("/v1/site")["config"]["borders"]["addresses"],
            Json({"100.64.255.253", "100.64.255.254"}));
  EXPECT_EQ(site.call("POST", "/v1/apply", grown).body["site"], "unchanged");
}

void restart_with_0_2_0(TestSite& site, const std::string& host) {
  site.stage.of_0_2_0.insert(host);
  site.machine(host).kill();
  site.start(host);
  site.run_for(5s);
}

TEST(Borders, KeepOffAHostOfARefusedReleaseWhichIsNamed) {
  TestSite site;
  restart_with_0_2_0(site, "host-0");
  add_borders(site);
  EXPECT_FALSE(nodes_of(borders_of(site), {"owner", "shadow"}).contains(Json("host-0").dump()));
  for (const Json& answer : {site.get("/v1/status")["problems"], site.move("border:a", "host-0").body})
    EXPECT_TRUE(answer.dump().find("host-0 runs release 0.2.0") != std::string::npos) << answer;
}

// Its first four hosts have the last release, and the borders. The other two have been upgraded.
class HalfUpgraded : public testing::Test {
 protected:
  void add_borders_of(uint64_t megabytes) {
    for (const std::string host : {"host-0", "host-1", "host-2", "host-3"}) {
      site.stage.of_0_2_1.insert(host);
      site.machine(host).kill();
      site.start(host);
    }
    site.run_for(5s);
    ASSERT_EQ(site.post("drain", upgraded).status, 200);
    add_borders(site);
    for (const char* border : {"border:a", "border:b"}) site.stage.extra_bytes[border] = megabytes << 20;
    site.run_for(25s);
    ASSERT_EQ(site.post("undrain", upgraded).status, 200);
  }

  size_t upgraded_hosts_used() {
    return std::ranges::count_if(upgraded, [&](const std::string& host) {
      return nodes_of(borders_of(site), {"owner", "shadow"}).contains(Json(host).dump());
    });
  }

  const Names upgraded{"host-4", "host-5"};
  const Names earlier{"host-0", "host-1", "host-2", "host-3"};
  TestSite site{{.hosts = 6}};
};

TEST_F(HalfUpgraded, ASmallBorderMovesToTheOtherBuild) {
  add_borders_of(50);
  ASSERT_EQ(site.post("drain", earlier).status, 200);
  EXPECT_TRUE(site.drain_becomes("done", earlier));
}

TEST_F(HalfUpgraded, ALargeBorderBlocksThatDrainAndSaysWhy) {
  add_borders_of(100);
  ASSERT_EQ(site.post("drain", earlier).status, 200);
  EXPECT_TRUE(site.drain_becomes("blocked", {"host-0"}));
  EXPECT_NE(site.get("/v1/nodes/host-0").dump().find("to another build"), std::string::npos);
  EXPECT_EQ(upgraded_hosts_used(), 0);
}

TEST_F(HalfUpgraded, ALargeBorderMovesAndGetsAShadowOnlyOnItsOwnBuild) {
  add_borders_of(100);
  const std::string owner = borders_of(site)[0]["owner"];
  site.machine(borders_of(site)[1]["shadow"].get<std::string>()).kill();
  ASSERT_EQ(site.post("drain", {owner}).status, 200);
  site.run_for(30s);
  EXPECT_TRUE(site.drain_becomes("done", {owner}));
  EXPECT_TRUE(are_settled(site));
  EXPECT_EQ(upgraded_hosts_used(), 0);
}

TEST_F(HalfUpgraded, ALargeBorderThatHasLostItsHostsRestartsOnTheOtherBuild) {
  add_borders_of(100);
  for (const std::string& host : earlier) site.machine(host).kill();
  EXPECT_TRUE(site.within(60s, [&] { return upgraded_hosts_used() == 2 && are_settled(site); }))
      << borders_of(site);
}

Json lone_site() {
  Json document = site_with({});
  document["site"].erase("borders");
  return document;
}

size_t borders_after(TestSite& site, const Json& document) {
  const Answer answer = site.call("POST", "/v1/apply", document);
  EXPECT_EQ(answer.status, 200) << answer.body;
  EXPECT_EQ(site.call("POST", "/v1/apply", document).body["site"], "unchanged");
  return borders_of(site).size();
}

TEST(Borders, AreTheDefaultWithGatewaysAndNoReflectors) {
  TestSite site;
  Json document = lone_site();
  document["site"]["core"].erase("gateways");
  EXPECT_EQ(borders_after(site, document), 0);
  document = lone_site();
  EXPECT_EQ(borders_after(site, document), 2);
  document["site"]["reflectors"] = {"100.64.0.1"};
  EXPECT_EQ(borders_after(site, document), 0);
}

TEST(Borders, AreNoDefaultWhereACustomerHasTheirAddress) {
  TestSite site;
  site.apply({customer_config("acme", 1001, {{"identity", {{"address", "100.64.255.253"}}}})});
  EXPECT_EQ(borders_after(site, lone_site()), 0);
}

TEST(Borders, LetASiteWithNoCustomersBeRenumbered) {
  TestSite site;
  Json document = lone_site();
  for (
      const char* change :
      {"{}", R"({"number": 9})", R"({"core": {"vni": 77}})",
       R"({"core": {"subnet": "100.65.0.0/16", "sandbox_addresses": "100.65.8.0/24", "gateways": ["100.65.0.1"]}})"}) {
    document["site"].merge_patch(Json::parse(change));
    EXPECT_EQ(borders_after(site, document), 2) << change;
    EXPECT_TRUE(site.within(20s, [&] { return are_settled(site); })) << change << borders_of(site);
  }
}

TEST(Borders, AreToldOfANewPeer) {
  TestSite site;
  add_borders(site);
  add_borders(site, Json::parse(R"({"peers": [{"address": "10.0.0.1"}]})"));
  EXPECT_TRUE(site.within(5s, [&] { return site.get("/v1/site")["customers_behind"] == 0; }))
      << borders_of(site);
}

TEST(Borders, AreNoCustomers) {
  TestSite site;
  const Answer applied = site.call("POST", "/v1/apply", site_with(Json::object()));
  EXPECT_EQ(applied.body["created"], Json::array());
  site.provision("acme", 3);
  EXPECT_EQ(site.customers().size(), 3);
  EXPECT_EQ(site.get("/v1/config")["customers"].size(), 3);
  EXPECT_EQ(site.get("/v1/placements")["customers"].size(), 3);
  const Json status = site.get("/v1/status");
  EXPECT_EQ(status["customers"]["desired"], 3);
  EXPECT_EQ(status["borders"], Json({{"ready", 2}, {"desired", 2}}));
  const Json nodes = site.get("/v1/nodes")["nodes"];
  int owners = 0;
  for (const Json& node : nodes) owners += node.value("owners", 0);
  EXPECT_EQ(owners, 3);
  EXPECT_EQ(site.call("DELETE", "/v1/customers/border:a").message(),
            "border:a is no customer; it goes with the site's config");
}

TEST(Borders, HaveFourHostsAndTwoGatesAndSpreadOutAgainAfterADrain) {
  TestSite site({.hosts = 4});
  site.provision("acme", 8);
  add_borders(site);
  EXPECT_EQ(hosts_used(site), 4);
  EXPECT_EQ(nodes_of(borders_of(site), {"gate"}).size(), 2);
  for (const std::string& host : site.names("host")) {
    site.post("drain", {host});
    ASSERT_TRUE(site.drain_becomes("done", {host}));
    site.post("undrain", {host});
    EXPECT_TRUE(site.within(20s, [&] { return are_settled(site) && hosts_used(site) == 4; }))
        << borders_of(site);
  }
}

TEST(Borders, ShareTheHostsOfASmallSiteAndStayPut) {
  for (const int hosts : {2, 3}) {
    TestSite site({.hosts = hosts});
    add_borders(site);
    site.run_for(10s);
    const Json before = borders_of(site);
    site.run_for(60s);
    EXPECT_EQ(hosts_used(site), hosts);
    EXPECT_EQ(nodes_of(borders_of(site), {"epoch"}), nodes_of(before, {"epoch"}));
    EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
  }
}

TEST(Borders, MoveOneAtATime) {
  TestSite site({.hosts = 6});
  add_borders(site);
  const Names owners{borders_of(site)[0]["owner"], borders_of(site)[1]["owner"]};
  const std::string after = site.get("/v1/events")["last"].dump();
  site.post("drain", owners);
  ASSERT_TRUE(site.drain_becomes("done", owners));
  const Json events = site.get("/v1/events?after=" + after)["events"];
  Names steps;
  for (const Json& event : events) {
    if (event["kind"] == "copying" || event["kind"] == "moved") steps.push_back(event["kind"]);
  }
  EXPECT_EQ(steps, Names({"copying", "moved", "copying", "moved"}));
}

TEST(Borders, AreNamedByTheStatusWhenInTrouble) {
  TestSite site({.hosts = 2});
  add_borders(site);
  site.power_off("host-0");
  site.run_for(10s);
  const Json problems = site.get("/v1/status")["problems"];
  EXPECT_EQ(problems[0]["border"], "border:a");
  EXPECT_TRUE(problems[0]["message"].get<std::string>().starts_with("border:a is without a shadow in step"));
}

TEST(Borders, ShowNoPasswordAndKeepTheStoredOnes) {
  TestSite site;
  const Json peers = Json::parse(R"([{"address": "10.0.0.1", "md5_password": "hunter2"}])");
  const Answer applied = site.call("POST", "/v1/apply?diff=true", site_with({{"peers", peers}}));
  const std::string drawn = site.get("/v1/backup")["site"]["borders"]["client_password"];
  EXPECT_GE(drawn.size(), 64);
  for (const Json& shown : {applied.body, site.get("/v1/site"), site.get("/v1/config")}) {
    EXPECT_EQ(shown.dump().find("hunter2"), std::string::npos) << shown;
    EXPECT_EQ(shown.dump().find(drawn), std::string::npos) << shown;
  }
  EXPECT_EQ(site.call("POST", "/v1/apply", site.get("/v1/config")).body["site"], "unchanged");
}

TEST(Borders, CannotTakeACustomersAddressNorLoseTheirsToOne) {
  TestSite site;
  const Json at_the_top{{"identity", {{"address", "100.64.255.253"}}}};
  site.apply({customer_config("acme", 1001, at_the_top)});
  const Answer refused = site.call("POST", "/v1/apply", site_with(Json::object()));
  EXPECT_NE(refused.message().find("100.64.255.253 belongs to customer acme"), std::string::npos)
      << refused.body;
  add_borders(site, {{"addresses", {"100.64.255.1", "100.64.255.2"}}});
  EXPECT_EQ(
      site.apply({customer_config("globex", 1002, {{"identity", {{"address", "100.64.255.1"}}}})}).status,
      400);
}

TEST(Borders, ComeAndGoWithARollback) {
  TestSite site;
  site.provision("acme", 2);
  const Json without = site.get("/v1/status")["revision"];
  add_borders(site);
  const Json with = site.get("/v1/status")["revision"];
  ASSERT_EQ(site.call("POST", "/v1/rollback", {{"to", without}}).status, 200);
  EXPECT_EQ(borders_of(site), Json::array());
  ASSERT_EQ(site.call("POST", "/v1/rollback", {{"to", with}}).status, 200);
  EXPECT_TRUE(site.within(10s, [&] { return are_settled(site); })) << borders_of(site);
}

TEST(Borders, OneIsMadeAnewForANewAddressAndBothGoWithTheSite) {
  TestSite site;
  add_borders(site);
  const Json before = borders_of(site);
  add_borders(site, {{"addresses", {"100.64.255.253", "100.64.0.9"}}});
  EXPECT_EQ(borders_of(site)[0]["id"], before[0]["id"]);
  EXPECT_EQ(borders_of(site)[1]["address"], "100.64.0.9");
  EXPECT_EQ(site.call("DELETE", "/v1/site").status, 200);
  EXPECT_EQ(borders_of(site), Json::array());
}

TEST(Borders, KeepRunningThroughARestoreOntoEmptyDisks) {
  TestSite site;
  site.provision("acme", 2);
  add_borders(site);
  site.provision("globex", 2);
  const Json before = borders_of(site);
  const Json backup = site.get("/v1/backup");
  site.set_etcd_back_to({});
  site.run_for(10s);
  const Answer restored = site.call("POST", "/v1/restore", backup);
  ASSERT_EQ(restored.status, 200) << restored.body;
  ASSERT_TRUE(site.within(30s, [&] { return are_settled(site); })) << borders_of(site);
  for (const char* same : {"id", "owner"})
    EXPECT_EQ(nodes_of(borders_of(site), {same}), nodes_of(before, {same}));
  EXPECT_EQ(site.get("/v1/backup")["site"], backup["site"]);
}

TEST(InternetAccess, NeedsTheSitesTargetsAndPrefixesThatNoOtherTenantHas) {
  TestSite site;
  const auto selling = [](const char* name, uint32_t vni, const char* tenant, const char* prefix) {
    return customer_config(name, vni,
                           {{"tenant", tenant}, {"internet", "default"}, {"public_prefixes", {prefix}}});
  };
  const Json acme = selling("acme", 1001, "acme", "203.0.113.128/25");
  EXPECT_EQ(site.apply({acme}).message(), "customers[0].internet: needs site.borders.internet_targets");
  add_borders(
      site, Json::parse(R"({"internet_targets": {"table": "1:1", "defaults": "1:2", "customers": "1:3"}})"));
  ASSERT_EQ(site.apply({acme}).status, 200);

  for (const char* overlapping : {"203.0.113.0/24", "203.0.113.128/25", "203.0.113.192/26"})
    EXPECT_EQ(site.apply({selling("globex", 1002, "globex", overlapping)}).status, 400) << overlapping;
  EXPECT_EQ(site.apply({selling("globex", 1002, "globex", "203.0.113.0/25")}).status, 200);
  EXPECT_EQ(site.apply({selling("acme-2", 1003, "acme", "203.0.113.192/26")}).status, 200);
  EXPECT_EQ(
      site.apply({customer_config("initech", 1004, Json::parse(R"({"vpn": {"export_targets": ["1:3"]}})"))})
          .status,
      400);
  EXPECT_EQ(site.call("POST", "/v1/apply", site_with(Json::object())).status, 400);
}

TEST(Borders, KeepOtherSitesPublicPrefixesFromStrangers) {
  TestSite site;
  add_borders(
      site, Json::parse(R"({"internet_targets": {"table": "1:1", "defaults": "1:2", "customers": "1:3"}})"));
  const auto give = [&](const char* name, uint32_t vni, const char* prefix) {
    return site.apply({customer_config(name, vni, {{"internet", "default"}, {"public_prefixes", {prefix}}})});
  };
  const Json former = give("florist", 1001, "203.0.113.0/25").body.at("revision");
  ASSERT_EQ(give("florist", 1001, "198.51.100.0/25").status, 200);
  site.run_for(10s);

  // The claim is on the second page.
  site.stage.answer_to = [](const proto::Query& query) {
    const Json claim{{"prefix", "203.0.113.0/24"},
                     {"next_hop", "192.0.2.1"},
                     {"holder", config::to_string(bgp::holder_mark("bank"))}};
    const bool is_first = !Json::parse(query.arguments_json()).contains("after");
    return (is_first ? Json{{"claims", Json::array()}, {"next", "more"}}
                     : Json{{"claims", Json::array({claim})}})
        .dump();
  };
  for (const char* prefix : {"203.0.112.0/23", "203.0.113.0/24", "203.0.113.128/25"})
    EXPECT_EQ(give("florist", 1001, prefix).status, 409) << prefix;
  EXPECT_EQ(site.call("POST", "/v1/rollback", {{"to", former}}).status, 409);
  EXPECT_EQ(give("florist", 1001, "203.0.112.0/24").status, 200);
  EXPECT_EQ(give("bank", 1002, "203.0.113.128/25").status, 200);

  site.stage.holds_answers = true;
  EXPECT_EQ(give("florist", 1001, "198.51.100.0/24").status, 200) << "no change waits long for a border";
}

}  // namespace
}  // namespace perch::controller::test
