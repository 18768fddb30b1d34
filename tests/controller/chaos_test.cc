// Faults and requests at random; then everything must come right. PERCH_SEEDS sets how many runs, PERCH_SEED
// picks one, and PERCH_LOG shows what the controllers did.

#include "test_site.h"

namespace perch::controller::test {
namespace {

constexpr int kCustomers = 12;

uint64_t from_environment(const char* name, uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text ? std::stoull(text) : otherwise;
}

void misbehave(TestSite& site, Random& random) {
  const auto any = [&](std::string_view prefix) {
    const Names names = site.names(prefix);
    return names[random.below(names.size())];
  };
  const auto request = [&](const std::string& method, const std::string& path, const Json& body) {
    site.call_at(any("controller"), method, path, body);
  };
  const auto index = static_cast<uint32_t>(random.below(kCustomers));
  const std::string customer = fmt::format("branch-{}", index);
  const std::string node = any(random.chance(0.3) ? "io" : "host");
  const std::string victim = random.chance(0.25) ? any("controller") : node;
  const Duration span = from_seconds(4 * random.unit());
  const auto later = [&](std::function<void()> undo) { site.timeline.after(span, std::move(undo)); };
  const auto restart = [&site, victim] { site.start(victim); };
  const std::vector<std::function<void()>> deeds{
      [&] { site.machine(victim).kill(), later(restart); },
      [&] { site.power_off(victim), later(restart); },
      [&] { site.machine(victim).pause(), later([&site, victim] { site.machine(victim).resume(); }); },
      [&] {
        site.isolate({victim, any("")}), later([&site] { site.heal(); });
      },
      [&] {
        site.cut({victim}, {any(""), any("")}), later([&site] { site.heal(); });
      },
      [&] {
        request("POST", "/v1/drain", {{"nodes", {node}}});
      },
      [&] {
        request("POST", "/v1/undrain", {{"nodes", {node}}});
      },
      [&] {
        request("POST", "/v1/customers/" + customer + "/move", {{"to", node}});
      },
      [&] { request("DELETE", "/v1/customers/" + customer, nullptr); },
      [&] {
        const Json more{{"expected_routes", random.below(300'000)}};
        request("POST", "/v1/apply", {{"customers", {customer_config(customer, 10'000 + index, more)}}});
      }};
  deeds[random.below(deeds.size())]();
}

void expect_that_resync_found_nothing(TestSite& site) {
  for (const std::string& name : site.names("controller")) {
    if (!site.machine(name).is_up()) continue;
    EXPECT_EQ(site.metric(name, "found_by_resync_total"), 0);
  }
}

// Gives the final state.
std::string play(uint64_t seed, uint32_t resync_s = Options{}.resync_s) {
  TestSite site(
      {.seed = seed, .io_nodes = 3, .hosts = 5, .racks = seed % 2 == 0 ? 3 : 0, .resync_s = resync_s});
  site.provision("branch", kCustomers, {{"expected_routes", 100'000}});
  site.etcd.unknown_chance = 0.01;
  Random random{seed};
  for (int i = 0; i < 30; ++i) {
    misbehave(site, random);
    site.run_for(from_seconds(random.unit()) *
                 (resync_s == 1 ? 8 : 1));  // time for customers to come to rest
    expect_that_resync_found_nothing(site);
  }
  site.etcd.unknown_chance = 0;
  site.run_for(8s);
  site.post("undrain", site.names("host"));
  site.post("undrain", site.names("io"));
  site.run_for(5s);
  EXPECT_TRUE(site.settles(20s)) << site.get("/v1/status").dump(1);
  site.run_for(5s);

  expect_that_resync_found_nothing(site);
  const Json customers = site.customers();
  size_t held = 0;
  for (const auto& [incarnation, node] : site.stage.nodes) held += node->held().size();
  EXPECT_EQ(held, 4 * customers.size()) << "some node was never released";
  EXPECT_EQ(site.get("/v1/status")["verdict"], "healthy");
  return customers.dump();
}

TEST(Chaos, EverythingComesRightAndNothingIsLeftBehind) {
  const uint64_t first = from_environment("PERCH_SEED", 1);
  const uint64_t count = from_environment("PERCH_SEEDS", std::getenv("PERCH_SEED") ? 1 : 20);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(fmt::format("PERCH_SEED={}", seed));
    play(seed);
  }
}

TEST(Chaos, AFullSweepEachSecondFindsNothingThatTheChangesHaveMissed) {
  for (uint64_t seed = 1; seed <= from_environment("PERCH_SEEDS", 4); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    play(seed, /*resync_s=*/1);
  }
}

TEST(Chaos, ASeedReplaysExactly) { EXPECT_EQ(play(7), play(7)); }

}  // namespace
}  // namespace perch::controller::test
