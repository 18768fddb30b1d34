#pragma once

// A small simulated site with three customers under load, for tests that play one chosen story.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "operator.h"

namespace perch::sim {

using Json = nlohmann::json;

inline lab::Scenario forwarded_by(const char* forwarding, lab::Scenario scenario) {
  scenario.fleet.forwarding = forwarding;
  return scenario;
}

class SiteTest : public testing::Test {
 protected:
  explicit SiteTest(uint64_t pps = 300) : SiteTest(scenario(pps)) {}
  explicit SiteTest(lab::Scenario scenario, Shape shape = {})
      : site(timeline, underlay, shape, 2), plan(std::move(scenario), 1) {
    spdlog::set_level(spdlog::level::off);
  }

  static lab::Scenario scenario(uint64_t pps) {
    lab::Scenario scenario{.name = "releases", .seed = 1};
    scenario.groups.push_back({.name = "c",
                               .count = 3,
                               .routes = {50, 3000, 0.6},
                               .sessions = {3, 5},
                               .ipv6 = 0.2,
                               .md5 = 0.3,
                               .bfd = 0.3});
    scenario.load = {.pps = pps, .size_bytes = 128, .churn_per_s = 30};
    return scenario;
  }

  void start_customers() {
    timeline.run_for(2s);
    admin.apply_all();
    ASSERT_TRUE(settles()) << admin.complaint();
    outside.shard().start_load(timeline.now());
  }

  Json call(const std::string& method, const std::string& path, const Json& body = nullptr) {
    std::optional<Json> answer;
    site.call(method, "/v1/" + path, body, [&](int /*status*/, const Json& given) { answer = given; });
    timeline.run_until(1min, [&] { return answer.has_value(); });
    return answer.value();
  }

  bool becomes(const std::string& path, const char* pointer, const Json& value) {
    for (int tries = 0; tries < 100; ++tries) {
      timeline.run_for(100ms);
      if (call("GET", path)[Json::json_pointer(pointer)] == value) return true;
    }
    return false;
  }

  bool settles() {
    timeline.run_for(500ms);
    admin.stop();
    return timeline.run_until(
        20s, [&] { return admin.is_content() && outside.shard().progress().converged(); }, 100ms);
  }

  lab::Figures expect_that_nobody_noticed() {
    outside.shard().stop_load(timeline.now());
    timeline.run_until(1min, [&] { return outside.shard().progress().quiet(); });
    const lab::Figures total = outside.shard().finish(timeline.now()).total();
    EXPECT_GT(total.packets_sent, 300u);
    EXPECT_EQ(total.packets_lost + total.packets_duplicated + total.packets_misdelivered, 0u)
        << total.packets_lost << " lost, " << total.packets_duplicated << " duplicated";
    EXPECT_EQ(total.session_resets, 0u);
    EXPECT_EQ(total.backbone_updates + total.customer_updates + total.wrong_routes, 0u);
    return total;
  }

  Timeline timeline;
  Underlay underlay{timeline, 1};
  Site site;
  lab::Plan plan;
  Outside outside{timeline, underlay, site, plan};
  Operator admin{timeline, site, outside, plan, 3};
  const std::string customer = "customers/" + plan.customer(0).local_name;
};

}  // namespace perch::sim
