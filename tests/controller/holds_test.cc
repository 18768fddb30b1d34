// Whatever can draw a customer's packets or routes is held until its last holder has let go.

#include <gmock/gmock.h>

#include "config/schema.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

constexpr auto kPublic = "203.0.113.0/24";

Json site_with_customers_target(const std::string& target) {
  Json site = site_config();
  site.erase("reflectors");
  site["core"]["gateways"] = {"100.64.0.1"};
  site["core"]["remote_subnets"] = {"0.0.0.0/0"};
  site["borders"]["internet_targets"] = {{"table", "1:1"}, {"defaults", "1:2"}, {"customers", target}};
  return site;
}

Json plain(const std::string& name) { return {{"name", name}}; }

Json online(const std::string& name, const std::string& prefix = kPublic) {
  return {{"name", name}, {"internet", "default"}, {"public_prefixes", {prefix}}};
}

Json in_vpn(const std::string& name, const std::string& target) {
  return {{"name", name}, {"vpn", {{"import_targets", {target}}, {"export_targets", {target}}}}};
}

Json of_tenant(const std::string& tenant, Json customer) {
  customer["tenant"] = tenant;
  return customer;
}

class Holds : public testing::Test, protected TestSite {
 protected:
  Holds() { renumber("1:3"); }

  Answer apply_with_site(const std::string& target, const std::vector<Json>& customers = {}) {
    return call("POST", "/v1/apply",
                {{"site", site_with_customers_target(target)}, {"customers", customers}});
  }

  void renumber(const std::string& target) { accept(apply_with_site(target)); }

  // Returns the revision.
  Json accept(const Answer& answer) {
    EXPECT_EQ(answer.status, 200) << answer.body;
    run_for(3s);
    return answer.body.value("revision", Json());
  }

  static void expect_held(const Answer& answer, const std::string& text) {
    ASSERT_EQ(answer.status, 409) << answer.body;
    EXPECT_THAT(answer.message(), HasSubstr(text));
  }

  void cut_off(const std::string& name, const Names& seats) {
    const Json placement = customer(name);
    for (const std::string& seat : seats) cut(names("controller"), {placement[seat].get<std::string>()});
  }
};

TEST_F(Holds, APublicPrefixIsHeldUntilItsHolderHasHeard) {
  accept(apply({online("bank")}));
  cut_off("bank", {"owner", "shadow"});
  accept(apply({plain("bank")}));
  run_for(130s);
  for (const char* prefix : {kPublic, "203.0.113.128/25", "203.0.112.0/23"})
    expect_held(apply({online("florist", prefix)}), "which customer bank may still announce");
  accept(apply({online("florist", "203.0.112.0/24")}));
  heal();
  run_for(5s);
  accept(apply({online("florist")}));
}

TEST_F(Holds, ADeletedCustomersPublicPrefixGoesAtOnceOnlyToItsTenant) {
  accept(apply({online("bank")}));
  cut_off("bank", {"gate"});
  accept(call("DELETE", "/v1/customers/bank"));
  replace_leader();
  expect_held(apply({online("florist")}), "customer bank");
  EXPECT_THAT(get("/v1/identities")["held"].dump(), HasSubstr(kPublic));
  accept(apply({of_tenant("bank", online("branch"))}));
  expect_held(apply({of_tenant("florist", online("branch"))}), "customer bank");
}

TEST_F(Holds, NothingOfTheInternetPassesOnWithinOneApply) {
  accept(apply({online("bank"), plain("florist")}));
  expect_held(apply({plain("bank"), online("florist")}), "customer bank");
  expect_held(apply_with_site("1:4", {in_vpn("florist", "1:3")}), "customer bank");
}

TEST_F(Holds, ARestoreThatPassesAPublicPrefixOnMakesTheHeirWait) {
  accept(apply({online("bank"), plain("florist")}));
  const Json backup = get("/v1/backup");
  accept(apply({plain("bank")}));
  accept(apply({online("florist")}));
  cut_off("florist", {"gate"});
  accept(call("POST", "/v1/restore?replace=true", backup));
  run_for(100s);
  EXPECT_EQ(customer("bank")["owner"], nullptr);
  heal();
  run_for(10s);
  EXPECT_NE(customer("bank")["owner"], nullptr);
}

TEST_F(Holds, ARollbackOfItsTenantDoesNotMakeACustomerTheHeirOfItsOwnPrefix) {
  const Json revision = accept(apply({online("bank")}));
  const Json id = customer("bank")["id"];
  accept(call("POST", "/v1/tenants/bank/rename", {{"to", "group"}}));
  accept(apply({of_tenant("group", online("branch"))}));
  accept(call("POST", "/v1/rollback", {{"to", revision}}));
  EXPECT_EQ(customer("bank")["id"], id);
}

TEST_F(Holds, NoTrialPassesAnInternetTargetOnThoughNoCustomerHadIt) {
  expect_held(apply_with_site("1:4", {in_vpn("florist", "1:3")}), "in an apply of its own");
}

TEST_F(Holds, AreMadeForARestoredCustomerThatHasYetToBePlacedAgain) {
  accept(apply({in_vpn("bank", "1:7")}));
  const Json backup = get("/v1/backup");
  for (const char* role : {"host", "io"}) {
    for (const std::string& name : names(role)) power_off(name);
  }
  set_etcd_back_to({});
  for (const std::string& name : names("io")) start(name);
  accept(call("POST", "/v1/restore", backup));
  run_for(8s);
  accept(call("DELETE", "/v1/customers/bank"));
  expect_held(apply({in_vpn("florist", "1:7")}), "customer bank");
}

Json external(Json customer) {
  customer["vpn"]["external"] = true;
  return customer;
}

TEST_F(Holds, NoWriteThatEtcdMayLoseGivesABackupsTargetToAnotherExternalVpn) {
  accept(apply({external(in_vpn("bank", "1:7")), in_vpn("shop", "1:8")}));
  accept(call("DELETE", "/v1/customers/bank"));
  accept(apply({in_vpn("shop", "1:9")}));
  run_for(310s);
  const auto expect_retired = [&] {
    expect_held(apply({external(in_vpn("florist", "1:7"))}), "1:7 was customer bank's");
    expect_held(apply({external(in_vpn("florist", "1:8"))}), "1:8 was customer shop's");
  };
  expect_retired();
  replace_leader();
  accept(apply({in_vpn("florist", "1:7")}));
  expect_retired();
  const Json backup = get("/v1/backup");
  set_etcd_back_to({});
  accept(call("POST", "/v1/restore", backup));
  run_for(10s);
  expect_retired();
  accept(call("POST", "/v1/tenants/shop/rename", {{"to", "chain"}}));
  accept(apply({of_tenant("chain", external(in_vpn("branch", "1:8")))}));
}

TEST_F(Holds, AnExternalVpnThatAPartnerHasLeftGrowsOnlyByThoseThatItHadNamed) {
  const auto naming = [](const char* partner, Json customer) {
    customer["vpn"]["shared_targets"] = {{{"target", "1:7"}, {"with", {partner}}}};
    return external(customer);
  };
  accept(apply({naming("bank", in_vpn("service", "1:7")), naming("service", in_vpn("bank", "1:7"))}));
  accept(call("DELETE", "/v1/customers/bank"));
  run_for(130s);
  expect_held(
      apply({naming("florist", in_vpn("service", "1:7")), naming("service", in_vpn("florist", "1:7"))}),
      "1:7 was customer bank's");
  accept(apply({of_tenant("service", naming("bank", in_vpn("branch", "1:7")))}));
}

TEST_F(Holds, ATenantThatStillHasTheTargetGrowsUnderANewNameToo) {
  const auto naming = [](const char* partner, Json customer) {
    customer["vpn"]["shared_targets"] = {{{"target", "1:7"}, {"with", {partner}}}};
    return external(customer);
  };
  accept(apply({naming("bank", in_vpn("service", "1:7")), naming("service", in_vpn("bank", "1:7"))}));
  accept(call("DELETE", "/v1/customers/bank"));
  run_for(130s);
  accept(call("POST", "/v1/tenants/service/rename", {{"to", "hub"}}));
  accept(apply({of_tenant("hub", naming("bank", in_vpn("branch", "1:7")))}));
  accept(apply({of_tenant("hub", naming("florist", in_vpn("service", "1:7"))),
                of_tenant("hub", naming("florist", in_vpn("branch", "1:7")))}));
  expect_held(apply({naming("hub", in_vpn("florist", "1:7"))}), "1:7 was customer bank's");
}

TEST_F(Holds, NorIsATargetThatHasPassedToAStrangerShownToOtherPesLater) {
  accept(apply({in_vpn("bank", "1:7")}));
  accept(call("DELETE", "/v1/customers/bank"));
  run_for(130s);
  accept(apply({in_vpn("florist", "1:7")}));
  Json site = get("/v1/config")["site"];
  site["borders"]["peers"] = Json::parse(R"([{"address": "100.64.0.9", "vpns": "all"}])");
  expect_held(call("POST", "/v1/apply", {{"site", site}}), "1:7 was customer bank's");
}

TEST_F(Holds, NorDoesAVpnThatOnlyImportsFromOtherPesGetIt) {
  accept(apply({external(in_vpn("bank", "1:7")), in_vpn("shop", "1:8")}));
  accept(call("DELETE", "/v1/customers/bank"));
  run_for(130s);
  accept(apply({in_vpn("florist", "1:7")}));
  Json site = get("/v1/config")["site"];
  site["borders"]["peers"] = Json::parse(R"([{"address": "100.64.0.9"}])");
  expect_held(call("POST", "/v1/apply?compared=true", {{"site", site}}), "1:7 was customer bank's");
  accept(
      call("POST", "/v1/apply?compared=true", {{"site", site}, {"customers", {in_vpn("florist", "1:9")}}}));
  run_for(130s);
  expect_held(apply({in_vpn("shop", "1:7")}), "1:7 was customer bank's");
}

TEST_F(Holds, NorDoesAReflectorThatComesBackExposeIt) {
  const Json alone = get("/v1/config")["site"];
  Json joined = alone;
  joined["borders"]["peers"] = Json::parse(R"([{"address": "100.64.0.9"}])");
  accept(call("POST", "/v1/apply", {{"site", joined}, {"customers", {in_vpn("bank", "1:7")}}}));
  accept(call("DELETE", "/v1/customers/bank"));
  run_for(130s);
  const Json trial = accept(call("POST", "/v1/apply?confirm_within_s=60", {{"site", alone}}));
  expect_held(apply({in_vpn("florist", "1:7")}), "1:7 was customer bank's");
  accept(call("POST", "/v1/confirm", {{"revision", trial}}));
  accept(apply({in_vpn("florist", "1:7")}));
  expect_held(call("POST", "/v1/rollback", {{"only", trial}}), "1:7 was customer bank's");
}

TEST_F(Holds, ABuyerWithPartnersWaitsForTheSellersAddress) {
  const auto office = [](const char* tenant) {
    Json customer = of_tenant(tenant, in_vpn("office", "1:7"));
    customer["vpn"]["shared_targets"] = {{{"target", "1:7"}, {"with", {"*"}}}};
    customer["vpn"]["extranet_targets"] = {"1:7"};
    customer["identity"]["address"] = "100.64.128.9";
    return customer;
  };
  accept(apply({office("bank")}));
  accept(apply({office("florist")}));
  run_for(110s);
  EXPECT_EQ(customer("office")["owner"], nullptr) << "the bank's partners still admit that address";
  run_for(20s);
  EXPECT_NE(customer("office")["owner"], nullptr);
}

TEST_F(Holds, ABackupKeepsThemHoweverMany) {
  std::vector<Json> customers;
  for (int number = 0; number < 40; ++number) {
    Json& customer = customers.emplace_back(in_vpn(fmt::format("former-{}", number), "1:7"));
    customer["vpn"] = {{"import_policy", "none"}};
    customer["policies"] = Json::parse(R"([{"name": "none", "terms": [{"action": "reject"}]}])");
    Names partners;
    for (int partner = 0; partner < 8; ++partner) partners.push_back(fmt::format("{:p<60}", partner));
    for (int place = 0; place < 16; ++place) {
      const std::string target = fmt::format("2:{}", number * 16 + place);
      customer["vpn"]["import_targets"].push_back(target);
      customer["vpn"]["shared_targets"].push_back({{"target", target}, {"with", partners}});
    }
  }
  accept(apply(customers));
  accept(call("POST", "/v1/apply?prune=true", {{"customers", {plain("stays")}}}));
  run_for(130s);
  const Json backup = get("/v1/backup");
  set_etcd_back_to({});
  accept(call("POST", "/v1/restore", backup));
  expect_held(apply({external(in_vpn("florist", "2:0"))}), "2:0 was customer former-0's");
}

TEST_F(Holds, ABackupKeepsThem) {
  accept(apply({online("bank")}));
  accept(apply({plain("bank")}));
  const Json backup = get("/v1/backup");
  set_etcd_back_to({});
  accept(call("POST", "/v1/restore", backup));
  expect_held(apply_with_site("1:4", {in_vpn("florist", "1:3")}), "customer bank");
}

TEST_F(Holds, AFormerInternetTargetGoesToNoVpnUntilEveryUserHasLetGo) {
  const Json revision = accept(apply({online("bank")}));
  renumber("1:4");
  accept(call("POST", "/v1/rollback", {{"to", revision}}));
  cut_off("bank", {"owner", "shadow"});
  renumber("1:4");
  run_for(130s);
  expect_held(apply({in_vpn("florist", "1:3")}), "was one of the site's internet_targets");
  heal();
  run_for(130s);
  accept(apply({in_vpn("florist", "1:3")}));
}

TEST_F(Holds, NorDoesItWhileACustomerThatHasLeftTheInternetMayNotKnowSo) {
  accept(apply({online("bank")}));
  accept(apply({plain("bank")}));
  renumber("1:4");
  expect_held(apply({in_vpn("florist", "1:3")}), "customer bank");
}

TEST_F(Holds, AFormerVpnTargetDoesNotBecomeTheInternetsAtOnce) {
  accept(apply({in_vpn("bank", "1:4")}));
  expect_held(apply_with_site("1:4", {plain("bank")}), "customer bank");
  accept(apply({plain("bank")}));
  expect_held(apply_with_site("1:4"), "customer bank");
  run_for(125s);
  renumber("1:4");
}

TEST_F(Holds, ATargetStaysWithTheTenantThatGaveItUp) {
  accept(apply({of_tenant("seller", in_vpn("office", "2:1"))}));
  accept(apply({of_tenant("buyer", in_vpn("office", "2:2"))}));
  accept(call("DELETE", "/v1/customers/office"));
  replace_leader();
  expect_held(apply({of_tenant("buyer", in_vpn("other", "2:1"))}), "customer office");
  expect_held(apply({of_tenant("seller", in_vpn("other", "2:2"))}), "customer office");
  accept(apply({of_tenant("seller", in_vpn("one", "2:1")), of_tenant("buyer", in_vpn("other", "2:2"))}));
}

TEST_F(Holds, BothLabelsOfADeletedCustomerGoToNoStrangerAtItsAddress) {
  const auto identity_of = [&](const std::string& name) {
    return get("/v1/customers/" + name)["config"]["identity"];
  };
  accept(apply({plain("first")}));
  if (identity_of("first")["label"].get<int>() % 2 == 0) accept(apply({plain("second")}));
  accept(apply({online("bank")}));
  const Json bank = identity_of("bank");
  const int public_label = bank["label"].get<int>() + 1;
  accept(call("DELETE", "/v1/customers/bank"));

  Json florist{{"name", "florist"}, {"identity", {{"address", bank["address"]}, {"label", public_label}}}};
  expect_held(apply({florist}), "was customer bank's");
  florist["identity"].erase("label");
  accept(apply({florist}));
  EXPECT_EQ(identity_of("florist")["label"], public_label + 1);
}

template <class T>
Names keys_of() {
  Names keys;
  config::for_each_key<T>([&](const auto& key) { keys.emplace_back(key.name); });
  return keys;
}

auto are(Names held, const Names& others) {
  held.insert(held.end(), others.begin(), others.end());
  return testing::UnorderedElementsAreArray(held);
}

// A new key goes in the first list, and into Vacated::note(), if a sandbox or gate that has not heard of its
// removal could draw the next holder's packets or routes by it. An RD and a MAC address draw neither: routes
// are imported by their targets, and a gate finds the customer by its circuit or its address.
TEST(HeldKeys, EveryKeyOfACustomerIsHeldOrDrawsNothing) {
  EXPECT_THAT(keys_of<config::Customer>(),
              are({"tenant", "identity", "vpn", "internet", "public_prefixes", "circuits", "policies"},
                  {"name", "description", "neighbours", "static_routes", "aggregates", "advertise_connected",
                   "max_paths", "prefix_lists", "acls", "limits", "expected_routes", "preferred_host",
                   "border_pair"}));
  EXPECT_THAT(keys_of<config::Identity>(), are({"address", "label"}, {"mac", "rd"}));
  EXPECT_THAT(keys_of<config::Vpn>(), are({"import_targets", "export_targets", "shared_targets"},
                                          {"import_policy", "export_policy", "hold_s", "backbone_filter",
                                           "extranet_targets", "tunnel_sources", "external"}));
  EXPECT_THAT(
      keys_of<config::Circuit>(),
      are({"vni", "vlan", "inner_vlan", "vlan_protocol"},
          {"name", "description", "switches", "framing", "addresses", "mtu", "acl_in", "acl_out", "urpf",
           "rate_kbps", "rate_out_kbps", "priority", "shutdown", "dhcp_relay", "router_advertisements"}));
  EXPECT_THAT(keys_of<config::Borders>(),
              are({"addresses", "internet_targets"}, {"pairs", "peers", "memory_mb", "client_password"}));
}

}  // namespace
}  // namespace perch::controller::test
