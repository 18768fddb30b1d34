#include "site_fixture.h"

namespace perch::sim {
namespace {

class CopySource : public SiteTest {
 public:
  CopySource() : SiteTest(one_large_customer(), {.copy_bytes_per_s = 40'000'000}) {}

  static lab::Scenario one_large_customer() {
    lab::Scenario scenario{.name = "copy-source", .seed = 1};
    scenario.groups.push_back({.name = "c", .routes = {200'000, 200'000}, .sessions = {3, 3}});
    scenario.load = {.pps = 300, .size_bytes = 128};
    return scenario;
  }
};

TEST_F(CopySource, IsTheOwnerAfterAllIfTheShadowCrawls) {
  start_customers();
  const Json seats = call("GET", customer);
  const auto hosts = site.hosts();
  const Machine& shadow = **std::ranges::find(hosts, seats["shadow"].get<std::string>(), &Machine::name);
  const Machine& target = **std::ranges::find_if(
      hosts, [&](const Machine* host) { return host != &shadow && host->name() != seats["owner"]; });
  underlay.set_delay(shadow.address(), target.address(), 800ms);

  call("POST", customer + "/move", {{"to", target.name()}});
  timeline.run_for(2s);
  EXPECT_EQ(call("GET", customer)["owner"], seats["owner"]);
  timeline.run_for(3s);
  EXPECT_EQ(call("GET", customer)["owner"], target.name());
  expect_that_nobody_noticed();
}

class LateCrawl : public SiteTest {
 protected:
  LateCrawl() : SiteTest(CopySource::one_large_customer(), {.copy_bytes_per_s = 4'000'000}) {}
};

TEST_F(LateCrawl, SendsTheTargetToTheOwnerToo) {
  start_customers();
  const Json seats = call("GET", customer);
  const auto hosts = site.hosts();
  const Machine& shadow = **std::ranges::find(hosts, seats["shadow"].get<std::string>(), &Machine::name);
  const Machine& target = **std::ranges::find_if(
      hosts, [&](const Machine* host) { return host != &shadow && host->name() != seats["owner"]; });

  underlay.set_delay(shadow.address(), target.address(), 500ms);
  call("POST", customer + "/move", {{"to", target.name()}});
  timeline.run_for(3500ms);
  ASSERT_EQ(call("GET", customer)["owner"], seats["owner"]);
  underlay.set_delay(shadow.address(), target.address(), 1600ms);  // too little to close the stream
  EXPECT_TRUE(timeline.run_until(
      8s, [&] { return call("GET", customer)["owner"] == target.name(); }, 1s));
  expect_that_nobody_noticed();
}

}  // namespace
}  // namespace perch::sim
