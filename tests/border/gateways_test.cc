// Routes pass inside a site and between two, though a gateway is narrow or half dead.

#include "sites.h"

namespace perch::test {
namespace {

class Gateways : public Sites, public testing::WithParamInterface<uint8_t> {
 protected:
  void SetUp() override {
    Sites::SetUp();
    for (Router& router : routers) {
      router.configure_site(now, [](config::Site& site) {
        site.core.gateways.push_back(ip("100.64.0.2").v4());
        for (config::BorderPeer& peer : site.borders->peers) peer.bfd = config::Bfd{};
      });
    }
    for (Router* router : {west, borders[0]}) give_shadow(router);
    run_for(5s);
  }

  void drop_at_one_gateway(const std::function<bool(const wire::IpPacket&)>& test) {
    cuts = [test](const Sent& frame) {
      const auto packet = wire::parse_ip(frame.ethernet());
      return packet && frame.ethernet().destination == mac(GetParam()) && test(*packet);
    };
  }

  // By both borders.
  void expect_new_routes_within(Duration limit, uint32_t more) {
    set_routes(west, kRoutes + more);
    const auto has_all = [&](Router* office) {
      return office->owner().summary().routes == 4ULL * kRoutes + 2ULL * more;
    };
    EXPECT_TRUE(run_until([&] { return has_all(west_annex) && has_all(east); }, limit));
  }

  uint64_t resets() {
    uint64_t sum = 0;
    for (Router* border : borders) {
      const nlohmann::json page = border->show(now, "peers");
      for (const auto& row : page["peers"]) sum += row["resets"].get<uint64_t>();
    }
    return sum;
  }
};

TEST_P(Gateways, OneThatDropsBgpResetsNothing) {
  drop_at_one_gateway([](const wire::IpPacket& packet) { return packet.protocol == wire::Protocol::tcp; });
  expect_new_routes_within(5s, 100);
  for (Router* router : {west, borders[0]}) router->hand_over(now);
  run_for(30s);
  expect_new_routes_within(100ms, 200);
  EXPECT_EQ(resets(), 0);
}

TEST_P(Gateways, OneThatForwardsNothingCostsNoSessionForGood) {
  drop_at_one_gateway([](const wire::IpPacket& /*packet*/) { return true; });
  run_for(20s);
  const uint64_t by_bfd = resets();
  expect_new_routes_within(100ms, 100);
  run_for(30s);
  EXPECT_EQ(resets(), by_bfd);
}

TEST_P(Gateways, OneThatDropsBgpLetsANewSandboxIn) {
  drop_at_one_gateway([](const wire::IpPacket& packet) { return packet.protocol == wire::Protocol::tcp; });
  west->crash();
  west->start_replacement(now, 1s);
  expect_new_routes_within(8s, 100);
}

TEST_P(Gateways, OneThatFiltersIcmpTakesTheSessionsWhenTheOtherDropsBgp) {
  bool drops_bgp = false;
  cuts = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    const MacAddress to = frame.ethernet().destination;
    if (!packet) return false;
    if (to == mac(GetParam())) return packet->protocol == wire::icmp_protocol(Family::ipv4);
    return drops_bgp && to == mac(3 - GetParam()) && packet->protocol == wire::Protocol::tcp;
  };
  run_for(20s);
  drops_bgp = true;
  expect_new_routes_within(2s, 100);
  run_for(30s);
  expect_new_routes_within(100ms, 200);
  EXPECT_EQ(resets(), 0);
}

TEST_P(Gateways, ThatAreAllNarrowResetNothing) {
  cuts = [](const Sent& frame) { return frame.bytes.size() > wire::kEthernetHeaderBytes + 576; };
  expect_new_routes_within(5s, 1000);
  for (Router* router : {west, borders[0]}) router->hand_over(now);
  expect_new_routes_within(500ms, 2000);
  run_for(20s);
  EXPECT_EQ(resets(), 0);
}

INSTANTIATE_TEST_SUITE_P(Either, Gateways, testing::Values(1, 2));

}  // namespace
}  // namespace perch::test
