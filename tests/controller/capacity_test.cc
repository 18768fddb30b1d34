// A planned move does not give a gate more packets than it can carry.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

TEST(RoomForAPatch, GoesByTheCpuThatNodesSpendWhateverOn) {
  TestSite site({.io_nodes = 4, .hosts = 4});
  site.provision("acme", 8);
  const auto shortages = [&] {
    site.run_for(70s);
    const Json wave{{"nodes", Names{"host-0", "io-0"}}, {"for_patch", true}};
    return site.call("POST", "/v1/drain?dry_run=true", wave).body["short"];
  };
  for (const std::string& name : site.names()) site.stage.cpu_percent[name] = 40;
  EXPECT_EQ(shortages(), Json::array());
  for (const std::string& name : site.names("io")) site.stage.cpu_percent[name] = 50;
  EXPECT_THAT(shortages().dump(),
              testing::ContainsRegex("other I/O nodes would need (1.99|2.00) cores.* can give 1.70"));
  EXPECT_NEAR(site.node("io-1")["cpu_percent"], 50, 1);

  site.stage.cpu_percent.clear();
  site.replace_leader();
  for (const Json& customer : site.customers()) site.stage.cpu_us_per_s[customer["name"]] = 125'000;
  EXPECT_THAT(shortages().dump(), HasSubstr("other hosts would need 2.00 cores"));
}

// Two gates, with ten customers and 400,000 packets/s each.
class BusyGates : public testing::Test {
 protected:
  explicit BusyGates(std::map<std::string, uint64_t> stated = {})
      : site({.io_nodes = 2, .capacity_pps = std::move(stated)}) {
    site.provision("acme", 20);
    site.stage.measured_capacity_pps = {{"io-0", 600'000}, {"io-1", 600'000}};
    site.stage.measured_under_load = {"io-0", "io-1"};
    set_rates(40'000);
    site.run_for(30s);
  }

  void set_rates(uint32_t each) {
    for (const Json& customer : site.customers()) site.stage.packets_per_s[customer["name"]] = each;
    site.run_for(5s);
  }

  Names customers_of(const std::string& gate) {
    Names names;
    for (const Json& customer : site.customers()) {
      if (customer["gate"] == gate) names.push_back(customer["name"]);
    }
    return names;
  }

  TestSite site;
};

TEST_F(BusyGates, ADrainMovesWhatFitsSaysWhyItWaitsAndGoesOnOnceTheLoadFalls) {
  constexpr auto kReason = "io-1 would get 640000 packets/s, and can carry about 600000";
  EXPECT_THAT(site.call("POST", "/v1/drain?dry_run=true", {{"nodes", Names{"io-0"}}}).body.dump(),
              HasSubstr(kReason));
  site.post("drain", {"io-0"});
  ASSERT_TRUE(site.drain_becomes("blocked", {"io-0"}));
  site.run_for(10s);
  EXPECT_EQ(customers_of("io-1").size(), 15u);
  EXPECT_THAT(site.get("/v1/drains").dump(), HasSubstr(kReason));
  set_rates(20'000);
  EXPECT_TRUE(site.drain_becomes("done", {"io-0"}));
}

// The most terms that had been sent and not begun, at any one time in a host's drain.
size_t most_terms_at_once(const std::set<std::string>& behind) {
  TestSite site({.io_nodes = 2});
  site.provision("acme", 200);
  site.stage.behind = behind;
  site.run_for(1s);
  std::map<CustomerId, Epoch> unbegun;
  size_t most = 0;
  site.stage.on_assign = [&](const proto::Assign& order) {
    if (behind.contains(order.term().members().gate().node()) || behind.empty())
      unbegun[CustomerId{order.customer()}] = Epoch{order.term().members().epoch()};
    std::erase_if(unbegun,
                  [&](const auto& each) { return site.stage.running.at(each.first).epoch >= each.second; });
    most = std::max(most, unbegun.size());
  };
  site.post("drain", {"host-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"host-0"}, 60s));
  site.stage.on_assign = {};
  return most;
}

TEST(PaceOfTerms, AGateWhosePacketsWaitIsGivenOneAtATime) {
  EXPECT_EQ(most_terms_at_once({"io-1"}), 1u);
  EXPECT_GT(most_terms_at_once({}), 8u);
}

TEST(PaceOfTerms, ADrainOfAHostDoesNotWaitForEachTermAtGatesThatAreSlowToStartThem) {
  TestSite site({.io_nodes = 2});
  site.provision("acme", 400);
  site.stage.behind = {"io-0", "io-1"};
  site.stage.hung_targets = {"host-1", "host-2", "host-3"};
  site.run_for(1s);
  std::set<uint32_t> given;
  site.stage.on_assign = [&](const proto::Assign& order) {
    const CustomerId id{order.customer()};
    if (site.stage.running.at(id).epoch < Epoch{order.term().members().epoch()}) given.insert(raw(id));
  };
  site.post("drain", {"host-0"});
  site.run_for(1s);
  site.stage.on_assign = {};
  EXPECT_GE(given.size(), 30u);
}

TEST_F(BusyGates, ADrainWaitsUnderTheNextLeaderToo) {
  site.post("drain", {"io-0"});
  site.run_for(10s);
  site.replace_leader();
  site.run_for(10s);
  EXPECT_EQ(customers_of("io-1").size(), 15u);
}

TEST_F(BusyGates, ARequestedMoveIsRefused) {
  site.stage.measured_capacity_pps["io-1"] = 300'000;
  site.run_for(2s);
  const auto answer =
      site.call("POST", "/v1/customers/" + customers_of("io-0").front() + "/move", {{"to", "io-1"}});
  EXPECT_EQ(answer.status, 409);
  EXPECT_THAT(answer.body.dump(), HasSubstr("can carry about 300000"));
}

TEST_F(BusyGates, AGateWithLittleToDoCountsAsFastAsTheFastest) {
  site.stage.measured_capacity_pps = {{"io-0", 900'000}, {"io-1", 60'000}};
  site.stage.measured_under_load = {};
  site.run_for(2s);
  site.post("drain", {"io-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"io-0"}));
}

TEST_F(BusyGates, AnOperatorCanInsist) {
  ASSERT_EQ(site.call("POST", "/v1/drain", {{"nodes", Names{"io-0"}}, {"unprotected", true}}).status, 200);
  EXPECT_TRUE(site.drain_becomes("done", {"io-0"}));
}

TEST_F(BusyGates, OneCustomerThatNoGateCouldCarryHoldsUpNoDrain) {
  set_rates(10'000);
  const Names customers = customers_of("io-0");
  site.stage.packets_per_s[customers.front()] = 700'000;
  site.run_for(2s);
  site.post("drain", {"io-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"io-0"}));
}

TEST(BusyHosts, AnOwnerDoesNotSwapWithAShadowWhoseHostCannotCarryIt) {
  TestSite site({.hosts = 3, .capacity_pps = {{"host", 40'000}}});
  site.provision("acme", 3);
  for (const Json& customer : site.customers()) site.stage.packets_per_s[customer["name"]] = 30'000;
  site.run_for(60s);
  ASSERT_EQ(site.node("host-0").at("owners"), 1);
  site.post("drain", {"host-0"});
  EXPECT_TRUE(site.drain_becomes("blocked", {"host-0"}));
  EXPECT_THAT(site.get("/v1/drains").dump(), HasSubstr("would get 60000 packets/s, and can carry 40000"));
}

class BusyGatesOfStatedCapacity : public BusyGates {
 protected:
  BusyGatesOfStatedCapacity() : BusyGates({{"io", 900'000}}) {}
};

TEST_F(BusyGatesOfStatedCapacity, GoByThatAndNotByTheMeasure) {
  site.post("drain", {"io-0"});
  EXPECT_TRUE(site.drain_becomes("done", {"io-0"}));
}

}  // namespace
}  // namespace perch::controller::test
