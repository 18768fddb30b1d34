// A scenario that takes minutes is seldom run, so a new limit on config could refuse it unnoticed.

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "config/document.h"
#include "lab/model/config.h"
#include "lab/scenario/parse.h"
#include "rig.h"
namespace perch::lab {
namespace {

// Of the first site, with the customer of each group that has the most routers. Empty if they are accepted.
std::string refusal_of(const Scenario& scenario) {
  const Plan plan(scenario, 1);
  const Underlay underlay = underlay_for(scenario.fleet.sites);
  std::map<uint32_t, const CustomerPlan*> largest;
  for (const CustomerPlan& customer : plan.customers_in(0)) {
    const CustomerPlan*& so_far = largest[customer.name.group];
    if (so_far == nullptr || customer.routers > so_far->routers) so_far = &customer;
  }
  nlohmann::json text{{"site", site_config(plan, underlay, 0)}};
  for (const auto& [group, customer] : largest)
    text["customers"].push_back(customer_config(plan, underlay, customer->index, 1, true));
  const auto document = config::parse_document(text.dump());
  return document ? "" : to_string(document.error());
}

const std::filesystem::path kScenarios = SCENARIO_DIRECTORY;

TEST(ScenarioConfigs, AreAllAccepted) {
  for (const auto& file : std::filesystem::directory_iterator(kScenarios)) {
    if (file.path().extension() != ".yaml") continue;
    const auto scenario = load_scenario(file);
    ASSERT_TRUE(scenario) << scenario.error().message;
    EXPECT_EQ(refusal_of(*scenario), "") << file;
  }
}

TEST(ScenarioConfigs, SoIsAHubWithAThousandSessions) {
  Scenario scenario = *load_scenario(kScenarios / "hub.yaml");
  scenario.groups[0].sessions = {1000, 1000};
  EXPECT_EQ(refusal_of(scenario), "");
}

}  // namespace
}  // namespace perch::lab
