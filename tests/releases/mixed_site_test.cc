// Real controllers, hosts and I/O nodes of different formats, among the lab's routers and traffic. A node
// that is held at a format refuses every other, as the release that it stands for would.

#include <gmock/gmock.h>

#include "site_fixture.h"

namespace perch::sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr Formats kOld{Format{1}, Format{4}};
constexpr Formats kOnlyNew{after(kFormats.newest), after(kFormats.newest)};

class MixedSite : public SiteTest {
 protected:
  void start(const std::map<std::string, Formats>& formats) {
    for (const auto& [node, spoken] : formats) restart(node, spoken);
    start_customers();
  }

  void restart(const std::string& node, Formats formats) {
    site.set_formats(node, formats);
    Machine& machine = **std::ranges::find(site.all(), node, &Machine::name);
    machine.kill();
    machine.start();
  }

  std::string refusal(const std::string& path, const Json& body) {
    return call("POST", path, body).value("/error/message"_json_pointer, "");
  }

  void move(const std::string& to) {
    ASSERT_EQ(refusal(customer + "/move", {{"to", to}}), "");
    ASSERT_TRUE(becomes(customer, to.starts_with("io") ? "/gate" : "/owner", to)) << to;
    ASSERT_TRUE(settles()) << admin.complaint();
  }

  void patch(const std::string& node, Formats formats) {
    call("POST", "drain", {{"nodes", {node}}});
    ASSERT_TRUE(becomes("nodes/" + node, "/drain/state", "done")) << node;
    restart(node, formats);
    ASSERT_TRUE(settles()) << admin.complaint();
  }

  Json site_with_collector() {
    Json config = lab::site_config(plan, outside.addresses(), 0);
    config["bmp"] = {{"address", config["reflectors"][0]}};
    return {{"site", config}};
  }

  int format() { return call("GET", "status")["format"]; }
};

TEST_F(MixedSite, SandboxesAndGatesMoveBothWays) {
  start({{"host-0", kOld}, {"host-1", kOld}, {"io-0", kOld}});
  EXPECT_EQ(format(), 1);
  for (const char* to : {"host-0", "io-0", "host-2", "io-1", "host-1", "io-0", "host-2", "host-0"}) move(to);
  expect_that_nobody_noticed();
}

TEST_F(MixedSite, RisesWithTheLastPatchAndFallsForARollback) {
  start({{"host-0", kOld}, {"host-1", kOld}, {"io-0", kOld}});
  for (const char* node : {"host-0", "io-0", "host-1"}) {
    EXPECT_EQ(format(), 1);
    patch(node, kFormats);
  }
  EXPECT_EQ(format(), 4);
  move("host-1");

  for (const char* node : {"host-1", "io-0"}) {
    patch(node, kOld);
    EXPECT_EQ(format(), 1);
    move(node);
  }
  expect_that_nobody_noticed();
}

TEST_F(MixedSite, RefusesAnIncompatibleHostBeforeAnythingMoves) {
  start({{"host-0", kOld}, {"io-0", kOld}, {"io-1", kOld}, {"host-2", kOnlyNew}});
  const auto names_both = AllOf(HasSubstr("host-2 speaks formats 2-2"), HasSubstr("allow 1-1"));
  EXPECT_THAT(refusal(customer + "/move", {{"to", "host-2"}}), names_both);

  call("POST", "drain", {{"nodes", {"host-0"}}});
  for (int i = 0; i < 200; ++i) {
    timeline.run_for(10ms);
    ASSERT_EQ(call("GET", "nodes/host-2")["holds"], 0);
  }
  const Json drain = call("GET", "nodes/host-0")["drain"];
  EXPECT_EQ(drain["state"], "blocked");
  EXPECT_THAT(drain.dump(), names_both);
  expect_that_nobody_noticed();
}

TEST_F(MixedSite, NewFeaturesWaitForTheirFormatAndThenKeepIt) {
  start({{"host-0", kOld}});
  const auto names_the_cause = AllOf(HasSubstr("needs format 2"), HasSubstr("host-0 speaks formats 1-1"));
  EXPECT_THAT(refusal("apply", site_with_collector()), names_the_cause);
  EXPECT_THAT(refusal(customer + "/ping", {{"to", "192.0.2.1"}}), names_the_cause);
  EXPECT_THAT(refusal(customer + "/capture", Json::object()), names_the_cause);

  patch("host-0", kFormats);
  ASSERT_EQ(refusal("apply", site_with_collector()), "");
  patch("host-0", kOld);
  EXPECT_EQ(format(), 4);
  EXPECT_THAT(refusal(customer + "/move", {{"to", "host-0"}}),
              AllOf(HasSubstr("host-0 speaks formats 1-1"), HasSubstr("allow 2-4")));

  ASSERT_EQ(refusal("apply", {{"site", lab::site_config(plan, outside.addresses(), 0)}}), "");
  ASSERT_TRUE(settles());
  EXPECT_EQ(format(), 1);
  move("host-0");
  expect_that_nobody_noticed();
}

}  // namespace
}  // namespace perch::sim
