// One of the links among which the underlay shares source ports is dead. A gate can steer only what it sends.

#include "seated_site_fixture.h"
#include "wire/bfd.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

class DeadLink : public SeatedSiteTest {
 protected:
  DeadLink() : SeatedSiteTest(one_customer({.name = "c", .routes = {20, 20}}), {.io_nodes = 2}) {}

  void SetUp() override {
    start_customers();
    timeline.run_for(5s);
  }

  // At every I/O node, unless one is named.
  void kill_port(uint8_t port, std::optional<Ipv4Address> at = {}) {
    underlay.set_filter([port, at](Ipv4Address from, const Datagram& datagram) {
      return datagram.flow_port == port && at.value_or(from) == from;
    });
  }

  std::string gate() { return call("GET", "customers/c-0").at("gate"); }

  Random random{1};
};

TEST_F(DeadLink, OfTheGateAloneMovesTheCustomerWithinThreeSeconds) {
  for (const uint8_t port : {1, 6, 11, 16}) {
    const std::string first = gate();
    kill_port(port, machine(first).address());
    timeline.run_for(3s);
    EXPECT_NE(gate(), first) << +port;
    underlay.set_filter({});
    timeline.run_for(60s);
  }
}

// The parameters are BFD's interval, and the number of customers.
class DeadLinkUnderBfd : public SeatedSiteTest,
                         public testing::WithParamInterface<std::tuple<uint32_t, uint32_t>> {
 protected:
  DeadLinkUnderBfd() : SeatedSiteTest(scenario(), {.io_nodes = 2}) {}

  static lab::Scenario scenario() {
    const auto [ms, customers] = GetParam();
    lab::Scenario scenario =
        one_customer({.name = "c", .count = customers, .routes = {20, 20}, .bfd = 1, .bfd_ms = ms});
    scenario.load.framing = lab::LoadFraming::plain;
    return scenario;
  }

  void SetUp() override {
    start_customers();
    timeline.run_for(20s);
  }

  static bool is_bfd(const Datagram& datagram) {
    if (datagram.peer.port == kFabricPort) return false;
    const auto ethernet = wire::parse_ethernet(datagram.bytes.subspan(wire::kVxlanHeaderBytes));
    const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
    return packet && wire::parse_bfd(*packet, wire::kBfdPort);
  }

  Machine& gate() { return holder_of("gate"); }
  uint64_t resets() { return outside.shard().progress().session_resets; }

  const Ipv4Address its_switch = switch_address(lab::SwitchRole::customers);
};

TEST_P(DeadLinkUnderBfd, ThatTheRoutersPacketsTakeResetsNoSession) {
  for (const uint8_t port : {1, 4, 6, 11, 13, 16}) {
    const Ipv4Address first = gate().address();
    underlay.set_filter([=, this](Ipv4Address from, const Datagram& datagram) {
      if (from == first) return datagram.flow_port == port;
      return from == its_switch && datagram.peer.address == first && is_bfd(datagram);
    });
    timeline.run_for(1s);
    EXPECT_NE(gate().address(), first) << +port;
    underlay.set_filter({});
    timeline.run_for(40s);
    ASSERT_EQ(resets(), 0U) << +port;
  }
}

TEST_P(DeadLinkUnderBfd, IsNotBlamedForARouterThatFallsSilent) {
  const Ipv4Address first = gate().address();
  underlay.set_filter(
      [this](Ipv4Address from, const Datagram& datagram) { return from == its_switch && is_bfd(datagram); });
  timeline.run_for(std::get<0>(GetParam()) * 3ms + 30ms);
  EXPECT_GE(resets(), std::get<1>(GetParam()));
  EXPECT_EQ(gate().address(), first);
}

INSTANTIATE_TEST_SUITE_P(MsAndCustomers, DeadLinkUnderBfd,
                         testing::Combine(testing::Values(100, 300), testing::Values(1, 32)));

TEST_F(DeadLink, MovesNobodyToALossyStandby) {
  const std::string first = gate();
  const Ipv4Address at_gate = machine(first).address();
  const Ipv4Address at_standby = holder_of("standby").address();
  const Time dies_at = timeline.now() + 15s;
  underlay.set_filter([=, this](Ipv4Address from, const Datagram& datagram) {
    if (datagram.peer.address != switch_address(lab::SwitchRole::customers)) return false;
    if (from == at_standby) return random.chance(0.08);
    return from == at_gate && datagram.flow_port == 6 && timeline.now() >= dies_at;
  });
  for (int look = 0; look < 400; ++look, timeline.run_for(200ms)) ASSERT_EQ(gate(), first) << look;
}

// The parameter is whether the gate's path is as narrow as the standby's.
class DeadLinkBesideANarrowPath : public DeadLink, public testing::WithParamInterface<bool> {};

TEST_P(DeadLinkBesideANarrowPath, MovesTheCustomerUnlessItsPathWouldGetNarrower) {
  const std::string first = gate();
  const Ipv4Address at_gate = machine(first).address();
  const Time dies_at = timeline.now() + 30s;
  underlay.set_filter([=, this](Ipv4Address from, const Datagram& datagram) {
    const bool is_narrow = datagram.peer.address == switch_address(lab::SwitchRole::reflector_0) &&
                           (GetParam() || from != at_gate);
    return (is_narrow && datagram.bytes.size() > 1400) ||
           (from == at_gate && datagram.flow_port == 6 && timeline.now() >= dies_at);
  });
  timeline.run_for(29s);
  ASSERT_EQ(gate(), first);
  timeline.run_for(4s);
  for (int look = 0; look < 100; ++look, timeline.run_for(200ms))
    ASSERT_EQ(gate() != first, GetParam()) << look;
}

INSTANTIATE_TEST_SUITE_P(Shared, DeadLinkBesideANarrowPath, testing::Bool());

TEST_F(DeadLink, ThatAllNodesShareMovesNobody) {
  const std::string first = gate();
  kill_port(6);
  for (int look = 0; look < 300; ++look, timeline.run_for(200ms)) ASSERT_EQ(gate(), first) << look;
}

TEST_F(DeadLink, ADrainSendsNobodyToANodeThatHasFoundItsOwnPathLossy) {
  const std::string first = gate();
  const Ipv4Address lossy = holder_of("standby").address();
  underlay.set_filter([=, this](Ipv4Address from, const Datagram& datagram) {
    return from == switch_address(lab::SwitchRole::customers) && datagram.peer.address == lossy &&
           random.chance(0.3);
  });
  timeline.run_for(4s);
  insist("drain", {{"nodes", {first}}});
  timeline.run_for(20s);
  EXPECT_EQ(gate(), first);
  underlay.set_filter({});
  timeline.run_for(40s);
  EXPECT_NE(gate(), first);
  EXPECT_EQ(finish().total().packets_lost, 0U);
}

// The parameter is whether the drain is a patch's, which waits instead.
class DrainBesideAnUnconfirmedLoss : public DeadLink, public testing::WithParamInterface<bool> {};

TEST_P(DrainBesideAnUnconfirmedLoss, NamesThePathAtOnceAndEndsOnceThatIsMended) {
  const Json request{{"nodes", {gate()}}, {"for_patch", GetParam()}};
  const Ipv4Address lossy = holder_of("standby").address();
  const Ipv4Address its_switch = switch_address(lab::SwitchRole::customers);
  underlay.set_filter([=, this](Ipv4Address from, const Datagram& datagram) {
    return from == its_switch && datagram.peer.address == lossy && random.chance(0.3);
  });
  timeline.run_for(4s);
  insist("drain", request);
  timeline.run_for(500ms);
  const Json drain = call("GET", "drains").at("drains").at(0);
  EXPECT_EQ(drain.at("state"), GetParam() ? "draining" : "blocked");
  EXPECT_NE(drain.dump().find(fmt::format("packets to switch {}", its_switch)), std::string::npos) << drain;
  underlay.set_filter({});
  timeline.run_for(40s);
  EXPECT_EQ(call("GET", "drains").at("drains").at(0).at("state"), "done");
}

INSTANTIATE_TEST_SUITE_P(ForPatch, DrainBesideAnUnconfirmedLoss, testing::Bool());

}  // namespace
}  // namespace perch::sim
