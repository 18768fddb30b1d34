// Real controllers, hosts and I/O nodes of different formats, among the lab's routers and traffic. A node
// that is held at a format refuses every other, as the release that it stands for would.

#include <gmock/gmock.h>

#include "site_fixture.h"

namespace perch::sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr Formats kLastRelease{Format{1}, Format{4}};
constexpr Formats kNextRelease{kFormats.oldest, after(kFormats.newest)};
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
    ASSERT_TRUE(becomes("nodes/" + node, "/newest_format", raw(formats.newest))) << node;
  }

  int format() { return call("GET", "status")["format"]; }
};

TEST_F(MixedSite, SandboxesAndGatesMoveBothWays) {
  start({{"host-0", kNextRelease}, {"host-1", kNextRelease}, {"io-0", kNextRelease}});
  EXPECT_EQ(format(), raw(kFormats.oldest));
  for (const char* to : {"host-0", "io-0", "host-2", "io-1", "host-1", "io-0", "host-2", "host-0"}) move(to);
  expect_that_nobody_noticed();
}

TEST_F(MixedSite, IsPatchedToTheNextReleaseAndBack) {
  start({});
  for (const Formats formats : {kNextRelease, kFormats}) {
    for (const char* node : {"host-0", "io-0", "host-1"}) {
      patch(node, formats);
      ASSERT_TRUE(settles()) << admin.complaint();
      EXPECT_EQ(format(), raw(kFormats.oldest)) << "the config needs no other";
      move(node);
    }
  }
  expect_that_nobody_noticed();
}

TEST_F(MixedSite, RefusesAnIncompatibleHostBeforeAnythingMoves) {
  start({});
  patch("host-2", kOnlyNew);
  call("POST", "undrain", {{"nodes", {"host-2"}}});

  const auto names_both = AllOf(HasSubstr("host-2 speaks formats 8-8"), HasSubstr("allow 5-7"));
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

TEST_F(MixedSite, IsNotHealthyWithANodeOfTheLastRelease) {
  start({});
  patch("host-2", kLastRelease);
  ASSERT_TRUE(becomes("nodes/host-2", "/state", "up"));

  const Json status = call("GET", "status");
  EXPECT_EQ(status["verdict"], "degraded");
  EXPECT_THAT(status["problems"].dump(),
              AllOf(HasSubstr("incompatible_build"), HasSubstr("host-2 speaks formats 1-4")));
  restart("host-2", kFormats);
  EXPECT_TRUE(becomes("status", "/verdict", "healthy"));
  call("POST", "undrain", {{"nodes", {"host-2"}}});
  move("host-2");
  timeline.run_for(1s);
  expect_that_nobody_noticed();
}

}  // namespace
}  // namespace perch::sim
