// A customer that imports several partners' routes must say which addresses are whose.

#include <gmock/gmock.h>

#include "runtime/system.h"
#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

Json term(const std::string& target, const std::string& prefix) {
  return {{"match", {{"communities", {"target:" + target}}, {"prefixes", {prefix}}}}};
}

Json service(const Json& terms = nullptr) {
  Json customer = Json::parse(R"({"name": "service", "vpn": {
      "import_targets": ["64500:11", "64500:12"], "export_targets": ["64500:11", "64500:12"],
      "shared_targets": [{"target": "64500:11", "with": ["acme"]}, {"target": "64500:12", "with": ["bank"]}]}})");
  if (terms.is_null()) return customer;
  customer["vpn"]["import_policy"] = "whose";
  customer["policies"] = Json::array({{{"name", "whose"}, {"terms", terms}}});
  return customer;
}

class SharedService : public testing::Test, protected TestSite {
 protected:
  const Json acmes = term("64500:11", "10.11.0.0/16");
  const Json banks = term("64500:12", "10.22.0.0/16");
};

TEST_F(SharedService, IsRefusedIfOnePartnerCouldAnnounceAnothersAddresses) {
  const Json any_of_the_banks{{"match", {{"communities", {"target:64500:12"}}}}};
  const Json anybodys{{"match", {{"prefixes", {"10.22.0.0/16"}}}}};
  const Json by_a_routers_community{
      {"match", {{"communities", {"65000:1"}}, {"prefixes", {"10.22.0.0/16"}}}}};
  for (const Json& customer : {service(), service({acmes, any_of_the_banks}), service({acmes, anybodys}),
                               service({acmes, by_a_routers_community}),
                               service({acmes, banks, term("64500:12", "10.11.5.0/24")})}) {
    const Answer answer = apply({customer});
    ASSERT_EQ(answer.status, 400) << customer;
    EXPECT_THAT(answer.message(), HasSubstr("vpn.import_policy: lets the partners of both"));
  }
  EXPECT_EQ(apply({service({acmes, banks})}).status, 200);
  EXPECT_EQ(apply({service()}).status, 400) << "nor can it be opened later";
}

TEST_F(SharedService, CannotBeOpenedByTheSitesPrefixList) {
  const auto store = [&](const char* prefix, const std::vector<Json>& customers) {
    Json site = site_config();
    site["shared"]["prefix_lists"] = Json::array({{{"name", "banks"}, {"prefixes", {prefix}}}});
    return call("POST", "/v1/apply", {{"site", site}, {"customers", customers}});
  };
  const Json listed{{"match", {{"communities", {"target:64500:12"}}, {"prefix_list", "shared/banks"}}}};
  ASSERT_EQ(store("10.22.0.0/16", {service({acmes, listed})}).status, 200);
  EXPECT_THAT(store("10.0.0.0/8", {}).message(), HasSubstr("does not suit customer service"));
}

TEST_F(SharedService, ThatAnEarlierReleaseStoredCanBeRestoredAndChanged) {
  ASSERT_EQ(apply({service({acmes, banks})}).status, 200);
  Json backup = get("/v1/backup");
  backup["customers"][0]["vpn"].erase("import_policy");
  ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  Json changed = service();
  changed["max_paths"] = 2;
  EXPECT_EQ(apply({changed}).status, 200);
}

TEST_F(SharedService, IsRefusedIfItsPartnersComeByOneTarget) {
  Json customer = service();
  for (Json& shared : customer["vpn"]["shared_targets"]) shared["with"] = {"acme", "bank"};
  EXPECT_EQ(apply({customer}).status, 400) << "nothing says whose a prefix is";
}

Json of_tenant(const std::string& tenant, const std::string& prefix) {
  return {{"match", {{"tenants", {tenant}}, {"prefixes", {prefix}}}}};
}

Json open_to_all(const Json& terms) {
  Json customer = service(terms);
  for (Json& shared : customer["vpn"]["shared_targets"]) shared["with"] = {"*"};
  return customer;
}

TEST_F(SharedService, MayTakeAllByOneTargetIfItSaysWhichTenantHasWhichAddresses) {
  const Json acme = of_tenant("acme", "10.11.0.0/16");
  const Json bank = of_tenant("bank", "10.22.0.0/16");
  EXPECT_THAT(apply({open_to_all({acme, banks})}).message(), HasSubstr("lets all partners of"));
  EXPECT_THAT(apply({open_to_all({acme, of_tenant("bank", "10.11.5.0/24")})}).message(),
              HasSubstr("lets both acme and bank announce 10.11.5.0/24"));
  const Json no_partners{{"match", {{"tenants", {"service", ""}}}}};
  EXPECT_EQ(apply({open_to_all({acme, bank, no_partners})}).status, 200);
  run_for(1s);
  EXPECT_EQ(get("/v1/status")["format"], 6) << "a host of 0.2.1 would overlook the condition";
}

// As a backup of an earlier release brings one.
class StoredService : public SharedService {
 protected:
  void store(const Json& customer) {
    ASSERT_EQ(apply({service({acmes, banks})}).status, 200);
    Json backup = get("/v1/backup");
    backup["customers"][0].update(customer);
    ASSERT_EQ(call("POST", "/v1/restore?replace=true", backup).status, 200);
  }

  std::string refusal_of(const Json& customer) {
    const Answer answer = call("POST", "/v1/apply?dry_run=true", {{"customers", {customer}}});
    return answer.status == 200 ? "" : answer.message();
  }

  static constexpr auto kRefusal = "cannot be opened further";
};

Json of_anybody(const std::string& prefix, const char* action = "accept") {
  return {{"match", {{"prefixes", {prefix}}}}, {"action", action}};
}

TEST_F(StoredService, ThatIsOpenToAllTakesNoMoreAddressesFromThem) {
  const Json open = of_anybody("10.0.0.0/8 le 24");
  const Json guard = of_anybody("10.9.0.0/16 le 32", "reject");
  store(open_to_all({guard, open}));
  for (const Json& wider :
       {open_to_all(nullptr), open_to_all({guard, of_anybody("10.0.0.0/7 le 24")}),
        open_to_all({guard, of_anybody("10.0.0.0/8 le 25")}), open_to_all(Json::array({open})),
        open_to_all({open, guard}), open_to_all({of_anybody("10.9.0.0/17 le 32", "reject"), open}),
        open_to_all({guard, open, of_anybody("192.168.0.0/16")}),
        open_to_all({guard, of_tenant("acme", "10.11.0.0/25"), open})})
    EXPECT_THAT(refusal_of(wider), HasSubstr(kRefusal)) << wider;
  for (const Json& no_wider :
       {open_to_all({guard, open}), open_to_all({guard, of_anybody("10.0.0.0/9 le 24")}),
        service({guard, open}), open_to_all({of_anybody("10.8.0.0/16", "reject"), guard, open}),
        open_to_all({guard, of_tenant("acme", "10.11.0.0/16"), open}),
        open_to_all({of_tenant("acme", "192.168.0.0/16"), guard, open})})
    EXPECT_EQ(refusal_of(no_wider), "") << no_wider;
}

TEST_F(StoredService, TakesNoMorePartnersOrTargetsUntilItSaysWhoseAddressesAreWhose) {
  const Json open = Json::array({Json::object()});
  store(service(open));
  for (const Json& with : {Json::array({"acme", "florist"}), Json::array({"acme*"}), Json::array({"*"})}) {
    Json wider = service(open);
    wider["vpn"]["shared_targets"][0]["with"] = with;
    EXPECT_THAT(refusal_of(wider), HasSubstr(kRefusal)) << with;
  }
  const auto with_a_third = [](Json customer) {
    customer["vpn"]["import_targets"].push_back("64500:13");
    customer["vpn"]["shared_targets"].push_back({{"target", "64500:13"}, {"with", {"florist"}}});
    return customer;
  };
  EXPECT_THAT(refusal_of(with_a_third(service(open))), HasSubstr(kRefusal));
  EXPECT_EQ(refusal_of(with_a_third(service({acmes, banks, term("64500:13", "10.33.0.0/16")}))), "");
  EXPECT_EQ(call("POST", "/v1/tenants/acme/rename", {{"to", "zenith"}}).status, 200);
}

TEST_F(StoredService, KeepsAnOverlapButGainsNone) {
  const Json overlap = term("64500:12", "10.11.5.0/24");
  store(service({acmes, banks, overlap}));
  EXPECT_EQ(refusal_of(service({acmes, banks, overlap, term("64500:11", "10.12.0.0/16")})), "");
  EXPECT_THAT(refusal_of(service({acmes, banks, overlap, term("64500:12", "10.11.6.0/24")})),
              HasSubstr(kRefusal));
  EXPECT_THAT(refusal_of(service({acmes, banks, overlap, term("64500:11", "10.0.0.0/8")})),
              HasSubstr(kRefusal));
}

// It has 500 terms, which all name one long list.
Json with_one_list_for(int partners, const char* last_prefix = "10.0.0.0/24") {
  Json terms;
  for (int n = 0; n < 500; ++n)
    terms.push_back({{"match", {{"tenants", {fmt::format("p{}", n % partners)}}, {"prefix_list", "all"}}}});
  Json prefixes;
  for (int n = 0; n < 4000; ++n) prefixes.push_back(fmt::format("10.{}.{}.0/24", 100 + n / 256, n % 256));
  prefixes.push_back(last_prefix);
  Json customer = open_to_all(terms);
  customer["prefix_lists"] = Json::array({{{"name", "all"}, {"prefixes", prefixes}}});
  return customer;
}

TEST_F(StoredService, WithOneLongListForManyPartnersIsCheckedAsFastAsForTwo) {
  const auto cost_of = [&](const Json& customer, const testing::Matcher<std::string>& is_answer) {
    Duration least = Duration::max();
    for (int n = 0; n < 3; ++n) {
      const Duration start = runtime::thread_cpu_time();
      EXPECT_THAT(refusal_of(customer), is_answer);
      least = std::min(least, runtime::thread_cpu_time() - start);
    }
    return to_millis(least);
  };
  const double for_two = cost_of(with_one_list_for(2), HasSubstr("lets both p0 and p1"));
  ASSERT_LT(cost_of(with_one_list_for(500), HasSubstr("lets both p0 and p1")), 10 * for_two);
  store(with_one_list_for(500));
  EXPECT_LT(cost_of(with_one_list_for(500, "10.100.0.0/24"), ""), 30 * for_two);
  EXPECT_LT(cost_of(with_one_list_for(500, "10.0.1.0/24"), HasSubstr(kRefusal)), 30 * for_two);
}

// The site has a list of 10,000 prefixes for each of two partners, in 10/8 and in 11/8.
class ServicesOfSharedLists : public SharedService {
 protected:
  void SetUp() override {
    Json site = site_config();
    for (const int octet : {10, 11}) {
      Json prefixes = Json::array();
      for (int n = 0; n < 10'000; ++n)
        prefixes.push_back(fmt::format("{}.{}.{}.0/24", octet, n / 256, n % 256));
      site["shared"]["prefix_lists"].push_back(
          {{"name", fmt::format("in-{}", octet)}, {"prefixes", prefixes}});
    }
    ASSERT_EQ(call("POST", "/v1/apply", {{"site", site}}).status, 200);
  }

  static Json listed(const std::string& tenant, const std::string& list) {
    return {{"match", {{"tenants", {tenant}}, {"prefix_list", "shared/" + list}}}};
  }

  static Json numbered(int number, const Json& own_term, const std::string& banks_list = "in-11") {
    Json customer = open_to_all(Json::array({listed("acme", "in-10"), listed("bank", banks_list), own_term}));
    customer["name"] = fmt::format("service-{}", number);
    return customer;
  }
};

TEST_F(ServicesOfSharedLists, AreEachJudgedByTheirOwnTerms) {
  const Json sound = numbered(0, of_tenant("cafe", "12.0.0.0/8"));
  for (const Json& open :
       {numbered(1, of_tenant("cafe", "10.0.7.0/24")), numbered(1, of_tenant("bank", "10.0.7.128/25")),
        numbered(1, of_tenant("acme", "10.0.0.0/7")), numbered(1, of_tenant("acme", "11.0.0.0/8")),
        numbered(1, of_tenant("cafe", "12.0.0.0/8"), "in-10")})
    EXPECT_THAT(apply({sound, open}).message(), HasSubstr("lets both")) << open;
  const Answer answer = apply({sound, numbered(1, of_tenant("acme", "10.0.0.0/8")),
                               numbered(2, of_tenant("bank", "11.0.7.128/25")),
                               numbered(3, of_tenant("cafe", "10.200.0.0/16"))});
  EXPECT_EQ(answer.status, 200) << answer.message();
}

TEST_F(ServicesOfSharedLists, AreCheckedWithOneReadingOfTheLists) {
  const auto cost_of = [&](int count) {
    Json customers = Json::array();
    for (int n = 0; n < count; ++n)
      customers.push_back(numbered(n, of_tenant("cafe", fmt::format("12.{}.0.0/16", n))));
    customers.push_back(numbered(count, of_tenant("cafe", "10.0.0.0/8")));  // so nothing is stored
    Duration least = Duration::max();
    for (int n = 0; n < 3; ++n) {
      const Duration start = runtime::thread_cpu_time();
      EXPECT_THAT(call("POST", "/v1/apply", {{"customers", customers}}).message(), HasSubstr("lets both"));
      least = std::min(least, runtime::thread_cpu_time() - start);
    }
    return to_millis(least);
  };
  EXPECT_LT(cost_of(200), 20 * cost_of(1));
}

TEST_F(SharedService, GoesOnTakingAPartnerThatIsRenamed) {
  ASSERT_EQ(apply({open_to_all(Json::array({of_tenant("acme", "10.11.0.0/16")}))}).status, 200);
  ASSERT_EQ(call("POST", "/v1/tenants/acme/rename", {{"to", "zenith"}}).status, 200);
  EXPECT_EQ(get("/v1/customers/service")["config"]["policies"][0]["terms"][0]["match"]["tenants"][0],
            "zenith");
}

TEST_F(SharedService, GoesOnTakingOneThatIsRenamedOutOfAPattern) {
  const Json partner{{"name", "bank-north"}};
  ASSERT_EQ(apply({partner, open_to_all(Json::array({of_tenant("bank-*", "10.11.0.0/16")}))}).status, 200);
  const auto tenants = [&] {
    return get("/v1/customers/service")["config"]["policies"][0]["terms"][0]["match"]["tenants"];
  };
  EXPECT_EQ(call("POST", "/v1/tenants/bank-nobody/rename", {{"to", "zenith"}}).status, 404);
  ASSERT_EQ(call("POST", "/v1/tenants/bank-north/rename", {{"to", "bank-south"}}).status, 200);
  EXPECT_EQ(tenants(), Json::array({"bank-*"}));
  ASSERT_EQ(call("POST", "/v1/tenants/bank-south/rename", {{"to", "zenith"}}).status, 200);
  EXPECT_EQ(tenants(), Json::array({"bank-*"}));
  EXPECT_EQ(get("/v1/identities")["customers"][0]["tenant"], "bank-north") << "which its routes carry";
}

}  // namespace
}  // namespace perch::controller::test
