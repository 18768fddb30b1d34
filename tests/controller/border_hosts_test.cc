// Placement by the CPU time that sandboxes report, and the room that borders are given.

#include "test_site.h"

namespace perch::controller::test {
namespace {

class BorderHostsTest : public testing::Test {
 protected:
  explicit BorderHostsTest(Shape shape = {.hosts = 16}) : site(std::move(shape)) {
    Json config = site_config();
    config.erase("reflectors");
    config["core"]["gateways"] = {"100.64.0.1"};
    config["core"]["remote_subnets"] = {"0.0.0.0/0"};
    EXPECT_EQ(site.call("POST", "/v1/apply", {{"site", config}}).status, 200);
    site.run_for(10s);
  }

  void provision(int count, uint32_t cpu_us_per_s, const Json& more = Json::object()) {
    for (int number = 0; number < count; ++number)
      site.stage.cpu_us_per_s[fmt::format("office-{}", number)] = cpu_us_per_s;
    site.provision("office", count, more);
    site.run_for(5s);
  }

  std::string host_of(const std::string& name, const char* seat) { return site.customer(name)[seat]; }

  // Of the customers' owners and shadows.
  int seats_on(const std::string& host) {
    int seats = 0;
    for (const Json& each : site.customers()) seats += each["owner"] == host || each["shadow"] == host;
    return seats;
  }

  TestSite site;
};

TEST_F(BorderHostsTest, CustomersLeaveABusyBordersHostsUntilThoseAreHalfBusy) {
  provision(160, 10'000);
  const Names hosts{host_of("border:a", "owner"), host_of("border:a", "shadow")};
  const int beside_the_other = seats_on(host_of("border:b", "owner"));
  for (const std::string& host : hosts) ASSERT_GT(seats_on(host), 12);
  site.stage.cpu_us_per_s["border:a"] = 430'000;
  site.run_for(30s);
  for (const std::string& host : hosts) EXPECT_EQ(seats_on(host), 7) << host;
  EXPECT_EQ(host_of("border:a", "owner"), hosts[0]);
  EXPECT_GE(seats_on(host_of("border:b", "owner")), beside_the_other);

  const int copies = site.stage.copies;
  site.run_for(60s);
  EXPECT_EQ(site.stage.copies, copies) << "and then all is still";
}

TEST_F(BorderHostsTest, NobodyMovesForABurstOfRoutes) {
  provision(160, 10'000);
  const int copies = site.stage.copies;
  site.stage.cpu_us_per_s["border:a"] = 1'000'000;
  site.run_for(10s);
  site.stage.cpu_us_per_s["border:a"] = 100'000;
  site.run_for(30s);
  EXPECT_EQ(site.stage.copies, copies);
}

TEST_F(BorderHostsTest, NobodyLeavesForAHostThatIsHalfBusyItself) {
  provision(160, 30'000);
  const int copies = site.stage.copies;
  site.stage.cpu_us_per_s["border:a"] = 430'000;
  site.run_for(40s);
  EXPECT_EQ(site.stage.copies, copies);
}

TEST_F(BorderHostsTest, ADrainedBorderGoesToTheLeastBusyHost) {
  provision(160, 20'000);
  const Names taken{host_of("border:a", "owner"), host_of("border:a", "shadow"), host_of("border:b", "owner"),
                    host_of("border:b", "shadow")};
  const std::string idle = "host-6";
  ASSERT_EQ(std::ranges::count(taken, idle), 0);
  for (const Json& each : site.customers()) {
    if (each["owner"] == idle || each["shadow"] == idle) site.stage.cpu_us_per_s[each["name"]] = 1'000;
  }
  site.stage.cpu_us_per_s["border:a"] = 430'000;
  site.run_for(5s);
  site.post("drain", {taken[0]});
  ASSERT_TRUE(site.drain_becomes("done", {taken[0]}));
  EXPECT_EQ(host_of("border:a", "owner"), idle);
}

TEST_F(BorderHostsTest, ADrainSpreadsCustomersByTheirCpuTime) {
  provision(160, 1'000);
  const std::string busy = "host-6";
  const std::string drained = "host-7";
  for (const Json& each : site.customers()) {
    if (each["owner"] == busy || each["owner"] == drained) site.stage.cpu_us_per_s[each["name"]] = 40'000;
  }
  site.run_for(5s);
  const int owned = site.node(busy)["owners"];
  site.post("drain", {drained});
  ASSERT_TRUE(site.drain_becomes("done", {drained}));
  EXPECT_EQ(site.node(busy)["owners"], owned);
}

TEST_F(BorderHostsTest, APatchCopiesABorderAhead) {
  site.stage.extra_bytes["border:a"] = 500 << 20;
  site.run_for(5s);
  const std::string owner = host_of("border:a", "owner");
  const auto drain = [&](const std::string& host, const Names& next) {
    ASSERT_EQ(site.call("POST", "/v1/patch/night", Json::object()).status, 200);
    Json request{{"nodes", {host}}, {"for_patch", true}};
    if (!next.empty()) request["next"] = next;
    ASSERT_EQ(site.call("POST", "/v1/drain", request).status, 200);
    ASSERT_TRUE(site.drain_becomes("done", {host}));
  };
  drain("host-5", {});
  site.call("POST", "/v1/undrain", {{"nodes", {"host-5"}}, {"for_patch", true}});
  drain("host-6", {owner});
  site.run_for(5s);
  EXPECT_EQ(host_of("border:a", "owner"), owner);
  EXPECT_EQ(site.scripted("host-5")->held().size(), 1);

  const int copies = site.stage.copies;
  drain(owner, {});
  EXPECT_EQ(host_of("border:a", "owner"), "host-5");
  EXPECT_EQ(site.stage.copies, copies);
}

class ManyGates : public BorderHostsTest {
 protected:
  ManyGates() : BorderHostsTest({.io_nodes = 24, .hosts = 8}) {}

  int customers_at(const std::string& gate) {
    return static_cast<int>(
        std::ranges::count_if(site.customers(), [&](const Json& each) { return each["gate"] == gate; }));
  }
};

TEST_F(ManyGates, ABordersGateIsLeftToItAlsoAfterAMove) {
  provision(240, 100);
  site.run_for(30s);
  const std::string first = host_of("border:a", "gate");
  EXPECT_EQ(customers_at(first), 0);
  EXPECT_EQ(customers_at(host_of("border:b", "gate")), 0);

  ASSERT_EQ(site.call("POST", "/v1/drain", {{"nodes", {first}}}).status, 200);
  site.run_for(40s);
  const std::string second = host_of("border:a", "gate");
  ASSERT_NE(second, first);
  EXPECT_EQ(customers_at(second), 0);

  const Json settled = site.customers();
  site.run_for(60s);
  for (const Json& each : settled) EXPECT_EQ(each["gate"], host_of(each["name"], "gate"));
}

class FewBorderHosts : public BorderHostsTest {
 protected:
  FewBorderHosts() : BorderHostsTest({.hosts = 8, .host_memory_mb = 1024}) {}
};

TEST_F(FewBorderHosts, AreNotEmptiedForTheBordersCpuTime) {
  provision(40, 10'000);
  const int copies = site.stage.copies;
  site.stage.cpu_us_per_s["border:a"] = 900'000;
  site.run_for(40s);
  EXPECT_EQ(site.stage.copies, copies);
}

TEST_F(FewBorderHosts, KeepRoomForABorderToGrowAndToBeCopied) {
  provision(8, 0, {{"expected_routes", 900'000}});
  const Names hosts{host_of("border:a", "owner"), host_of("border:a", "shadow")};
  for (const std::string& host : hosts) ASSERT_GT(seats_on(host), 0);
  site.stage.extra_bytes["border:a"] = 280 << 20;
  site.run_for(8s);
  for (const std::string& host : hosts) EXPECT_EQ(seats_on(host), 0) << host;
  site.provision("more", 8, {{"expected_routes", 900'000}});
  for (const std::string& host : hosts) EXPECT_EQ(seats_on(host), 0) << host;
}

}  // namespace
}  // namespace perch::controller::test
