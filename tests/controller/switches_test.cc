#include "controller/site/switches.h"

#include <gmock/gmock.h>

namespace perch::controller {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::SizeIs;

constexpr Endpoint kSwitch{{0xc0000201}, 4789};

// Each circuit has one neighbour, and VNIs from `first_vni` on.
config::Customer customer_with(uint32_t circuits, uint32_t first_vni) {
  config::Customer customer;
  for (uint32_t i = 0; i < circuits; ++i) {
    customer.circuits.push_back({.vni = Vni{first_vni + i},
                                 .switches = {kSwitch},
                                 .addresses = {*Prefix::parse(fmt::format("10.0.{}.1/24", i))}});
    customer.neighbours.push_back({.address = *IpAddress::parse(fmt::format("10.0.{}.2", i))});
  }
  return customer;
}

std::vector<uint32_t> probed_vnis(const Switches& switches, size_t first = SIZE_MAX) {
  std::vector<uint32_t> vnis;
  const proto::Switches message = switches.to_proto();
  for (const proto::Switch& its_switch : message.switches()) {
    for (const auto& router : its_switch.routers()) vnis.push_back(router.vni());
  }
  vnis.resize(std::min(first, vnis.size()));
  return vnis;
}

TEST(Switches, TheBordersPeersAreProbedIfTheyAreOnTheCore) {
  const auto address = [](const char* text) { return IpAddress::parse(text)->v4(); };
  config::Site site{.core = {.switches = {kSwitch}, .subnet = *Prefix::parse("100.64.0.0/16")}};
  site.borders.emplace().peers = {{address("100.64.0.2")}, {address("192.0.2.2")}};
  Switches switches;
  switches.set_site(&site);
  EXPECT_THAT(probed_vnis(switches), SizeIs(1));
}

TEST(Switches, AFewRoutersAreProbedAndOfDifferentCustomersHoweverManyThereAre) {
  Switches switches;
  for (uint32_t id = 1; id <= 33; ++id) switches.set_customer(CustomerId{id}, customer_with(50, 100 * id));
  const uint64_t version = switches.version();
  for (uint32_t id = 34; id <= 100; ++id) switches.set_customer(CustomerId{id}, customer_with(50, 100 * id));
  switches.set_customer(CustomerId{1}, customer_with(60, 100));
  EXPECT_THAT(probed_vnis(switches, 4), ElementsAre(100, 200, 300, 400));
  EXPECT_THAT(probed_vnis(switches), SizeIs(Switches::kProbedRouters));
  EXPECT_EQ(switches.version(), version);

  switches.remove_customer(CustomerId{2});
  EXPECT_THAT(probed_vnis(switches, 4), ElementsAre(100, 300, 400, 500));
  EXPECT_GT(switches.version(), version);
}

TEST(Switches, TheLargestMtuIsProbedToo) {
  Switches switches;
  for (uint32_t id = 1; id <= 32; ++id) switches.set_customer(CustomerId{id}, customer_with(1, 100 * id));
  config::Customer jumbo = customer_with(3, 5000);
  jumbo.circuits[2].mtu = 9000;
  switches.set_customer(CustomerId{50}, jumbo);
  EXPECT_THAT(probed_vnis(switches), AllOf(SizeIs(33), Contains(5002)));
  switches.remove_customer(CustomerId{50});
  EXPECT_THAT(probed_vnis(switches), SizeIs(32));
}

TEST(Switches, TheLargestMtuOfAnotherCustomerIsProbedSoThatNoneSetsTheLimitAlone) {
  Switches switches;
  for (uint32_t id = 1; id <= 40; ++id) {
    config::Customer customer = customer_with(3, 100 * id);
    for (config::Circuit& circuit : customer.circuits) circuit.mtu = id == 1 ? 9000 : id == 40 ? 4470 : 1500;
    switches.set_customer(CustomerId{id}, customer);
  }
  EXPECT_THAT(probed_vnis(switches), AllOf(SizeIs(33), Contains(4000)));
  EXPECT_EQ(switches.to_proto().switches(0).routers(32).customer(), 40);
}

TEST(Switches, EveryRouterGetsItsTurnWhileTheSwitchDoesNotAnswer) {
  Switches switches;
  switches.set_customer(CustomerId{1}, customer_with(34, 100));
  switches.probe_other_routers(kSwitch.address);
  EXPECT_THAT(probed_vnis(switches, 4), ElementsAre(132, 133, 100, 101));
  switches.probe_other_routers(kSwitch.address);
  EXPECT_THAT(probed_vnis(switches, 4), ElementsAre(100, 101, 102, 103));
}

TEST(Switches, AHostThatNodesHaveHeardIsProbedIfItIsOnTheCustomersCircuit) {
  Switches switches;
  config::Customer customer = customer_with(1, 100);
  customer.neighbours.clear();
  switches.set_customer(CustomerId{1}, customer);
  const auto hear = [&](uint32_t vni, const char* address) {
    proto::Switch::Router router;
    router.set_customer(1);
    router.set_vni(vni);
    const IpAddress host = *IpAddress::parse(address);
    router.set_address(host.bytes().data(), host.bytes().size());
    switches.keep({{kSwitch.address, {router}}}, [&](CustomerId /*id*/) { return &customer; });
    return switches.size();
  };
  EXPECT_EQ(hear(101, "10.0.0.7") + hear(100, "10.0.1.7") + hear(100, "10.0.0.1"), 0);
  ASSERT_EQ(hear(100, "10.0.0.7"), 1);
  EXPECT_EQ(switches.to_proto().switches(0).routers_size(), 1);
  switches.remove_customer(CustomerId{1});
  EXPECT_EQ(switches.size(), 0);
}

TEST(Switches, AStaticRoutesNextHopIsProbedAndASwitchWithNoRouterIsNot) {
  Switches switches;
  config::Customer customer = customer_with(2, 100);
  customer.static_routes.push_back({.via = {customer.neighbours[1].address}});
  customer.neighbours.clear();
  switches.set_customer(CustomerId{1}, customer);
  EXPECT_THAT(probed_vnis(switches), ElementsAre(101));
  customer.static_routes.clear();
  switches.set_customer(CustomerId{1}, customer);
  EXPECT_EQ(switches.size(), 0);
}

TEST(Switches, NoRouterOfADisabledCircuitIsProbed) {
  config::Customer customer = customer_with(2, 100);
  customer.circuits[0].shutdown = true;
  Switches switches;
  switches.set_customer(CustomerId{1}, customer);
  EXPECT_THAT(probed_vnis(switches), ElementsAre(101));
}

}  // namespace
}  // namespace perch::controller
