// Nodes that were given no rack.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

using testing::HasSubstr;

TEST(DefaultRacks, AreNamedInTheStatusOfAHealthySite) {
  TestSite site;
  site.provision("acme", 4);
  const Json status = site.get("/v1/status");
  EXPECT_EQ(status["verdict"], "healthy");
  EXPECT_THAT(status.value("lacks", ""), HasSubstr("a `rack` in the node.yaml of host-0"));
}

TEST(DefaultRacks, LetEveryCustomerOutliveAMachineThatHasAHostAndAnIoNode) {
  TestSite site({.io_nodes = 3, .hosts = 3, .hosts_per_machine = 1, .io_nodes_per_machine = 1});
  site.provision("acme", 18);
  for (const Json& customer : site.customers()) {
    std::set<char> machines;
    for (const char* seat : {"gate", "owner", "shadow"}) machines.insert(customer.value(seat, "").back());
    EXPECT_EQ(machines.size(), 3U) << customer;
  }
  for (const char* node : {"io-0", "host-0"}) site.power_off(node);
  EXPECT_TRUE(site.within(30s, [&] { return site.served() == 18; })) << site.get("/v1/status");
}

TEST(DefaultRacks, LeaveSitesOfFewMachinesHealthyAndPatchable) {
  for (const auto& [hosts, io_nodes] : {std::pair{4, 2}, {2, 1}, {2, 2}, {4, 1}, {1, 1}}) {
    SCOPED_TRACE(fmt::format("{} hosts and {} I/O nodes to a machine", hosts, io_nodes));
    TestSite site({.hosts_per_machine = hosts, .io_nodes_per_machine = io_nodes});
    site.provision("acme", 8);
    for (const char* node : {"host-0", "host-3", "io-0", "io-1"}) {
      site.call("POST", "/v1/drain", {{"nodes", {node}}, {"for_patch", true}});
      ASSERT_TRUE(site.drain_becomes("done", {node}));
      site.post("undrain", {node});
      site.run_for(5s);
      ASSERT_TRUE(site.settles());
      EXPECT_EQ(site.get("/v1/status")["problems"], Json::array());
    }
  }
}

TEST(DefaultRacks, DoNotKeepAnIoNodeEmptyForARiskThatNoGateCanLower) {
  for (const Shape& shape : {Shape{.hosts_per_machine = 2, .io_nodes_per_machine = 2}, Shape{.racks = 1}}) {
    TestSite site(shape);
    site.provision("acme", 40);
    site.post("drain", {"io-0"});
    ASSERT_TRUE(site.drain_becomes("done", {"io-0"}));
    site.post("undrain", {"io-0"});
    site.run_for(10s);
    EXPECT_GE(site.node("io-0")["gates"], 10);
  }
}

}  // namespace
}  // namespace perch::controller::test
