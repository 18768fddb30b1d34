// A dry run says what the drain then does, and changes nothing.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

// Whether the drains end as done, and not as blocked.
bool finishes(TestSite& site, const Json& request) {
  site.call("POST", "/v1/drain", request);
  return site.drain_becomes("done", request["nodes"].get<Names>(), 8s);
}

TEST(DryRun, AgreesWithTheDrainWhileEarlierMovesAreUnderWay) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Random random{seed};
    const auto below = [&](int limit) { return static_cast<int>(random.below(limit)); };
    const int hosts = 3 + below(3);
    TestSite site({.seed = seed, .controllers = 1, .hosts = hosts, .racks = below(4)});
    site.provision("acme", 6, {{"expected_routes", 100'000}});
    const auto some_hosts = [&] {
      return Names{fmt::format("host-{}", below(hosts)), fmt::format("host-{}", below(hosts))};
    };
    const Names earlier = some_hosts();
    site.post("drain", earlier);
    site.run_for(below(2000) * 1ms);
    site.post("undrain", earlier);
    site.run_for(below(100) * 1ms);

    const Json request{{"nodes", some_hosts()}, {"unprotected", below(4) == 0}};
    const Json forecast = site.call("POST", "/v1/drain?dry_run=true", request).body;
    const bool is_refused = std::ranges::any_of(
        forecast["drains"], [](const Json& drain) { return drain["state"] == "blocked"; });
    EXPECT_NE(is_refused, finishes(site, request)) << "seed " << seed << ": " << request << " " << forecast;
  }
}

TEST(DryRun, GivesTheReasonsThatTheDrainThenGives) {
  TestSite site({.hosts = 2});
  site.provision("acme", 4);
  const Json forecast =
      site.call("POST", "/v1/drain?dry_run=true", {{"nodes", {"host-0"}}}).body["drains"][0];
  site.post("drain", {"host-0"});
  site.run_for(5s);
  EXPECT_EQ(forecast["blocked"].size(), 4U);
  EXPECT_EQ(forecast["blocked"], site.node("host-0")["drain"]["blocked"]);
}

TEST(DryRun, LeavesNoTrace) {
  TestSite site({.io_nodes = 3, .hosts = 4});
  site.provision("acme", 12);
  site.run_for(5s);
  const auto picture = [&] {
    return Json{site.get("/v1/nodes"), site.customers(), site.get("/v1/moves"),
                site.get("/v1/events")["last"]};
  };
  const Json before = picture();
  site.call("POST", "/v1/drain?dry_run=true", {{"nodes", {"host-0", "host-1", "host-2", "io-0"}}});
  EXPECT_EQ(picture(), before);
}

}  // namespace
}  // namespace perch::controller::test
