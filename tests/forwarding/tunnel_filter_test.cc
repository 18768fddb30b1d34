// Who may send into a VPN from the backbone. Edge sends each frame by the fast path too, and fails if that
// forwards what the slow path drops.

#include <gmock/gmock.h>

#include "edge.h"

namespace perch::test {
namespace {

constexpr auto kStranger = "203.0.113.77";

class TunnelSources : public testing::Test {
 protected:
  bool is_let_in(std::string_view pe) {
    const auto sent = edge.send(kCore, labelled(pe, "100.64.0.10", 100, udp({"10.9.0.1", "10.1.0.1"})));
    return !sent.empty();
  }

  routing::PeerId add_reflector(routing::Policy policy = routing::Policy::accept_all()) {
    return edge.table.add_peer(ip("100.64.0.4"), routing::Protocol::ibgp, {std::move(policy)});
  }

  // With a preference that loses to any other path.
  void announce(routing::PeerId reflector, std::string_view route) {
    const routing::Via via{
        .next_hop = {routing::NextHop::Kind::backbone, ip(kStranger), {}, config::Label{300}}};
    edge.table.set_time(edge.now);
    edge.table.announce(reflector, via, {.local_pref = 1}, std::array{prefix(route)});
  }

  void withdraw(routing::PeerId reflector, std::string_view route) {
    edge.table.set_time(edge.now);
    edge.table.withdraw(reflector, {}, std::array{prefix(route)});
  }

  Edge edge;
};

TEST_F(TunnelSources, AreNextHopsAndReflectorsAndNobodyElse) {
  EXPECT_TRUE(is_let_in("203.0.113.9"));
  EXPECT_TRUE(is_let_in("100.64.0.3"));
  for (const char* other : {kStranger, "100.64.0.1", "100.64.0.10", "100.64.0.11", "192.0.2.2", "0.0.0.0"})
    EXPECT_FALSE(is_let_in(other)) << other;
  EXPECT_EQ(edge.drops(), "unknown_pe 6");
}

TEST_F(TunnelSources, ThatAreUnknownGetNoAnswerAndCauseNoArp) {
  for (const Buffer& inner :
       {icmp("10.9.0.1", "192.0.2.1", wire::kEchoRequest), udp({"10.9.0.1", "192.0.2.77"}),
        udp({.from = "10.2.0.1", .to = "10.1.0.1", .ttl = 1}), udp({"2001:db8:900::1", "2001:db8:100::1"})}) {
    EXPECT_THAT(edge.send(kCore, labelled(kStranger, "100.64.0.10", 100, inner)), testing::IsEmpty());
  }
  EXPECT_EQ(edge.drops(), "unknown_pe 4");
}

TEST_F(TunnelSources, IncludeTheNextHopOfAPathThatIsNotTheBest) {
  announce(add_reflector(), "10.9.0.0/16");
  ASSERT_EQ(edge.table.lookup(ip("10.9.0.1")).front().address, ip("203.0.113.9"));
  EXPECT_TRUE(is_let_in(kStranger));
}

TEST_F(TunnelSources, DoNotIncludeTheNextHopOfAFilteredPath) {
  announce(add_reflector(routing::Policy()), "10.8.0.0/16");
  EXPECT_FALSE(is_let_in(kStranger));
}

TEST_F(TunnelSources, LastFor120SecondsAfterTheirLastRoute) {
  const routing::PeerId reflector = add_reflector();
  announce(reflector, "10.7.0.0/16");
  announce(reflector, "2001:db8:700::/48");
  withdraw(reflector, "10.7.0.0/16");
  edge.run_for(200s);
  withdraw(reflector, "2001:db8:700::/48");
  edge.run_for(120s - 1ms);
  EXPECT_TRUE(is_let_in(kStranger));
  edge.run_for(1ms);
  EXPECT_FALSE(is_let_in(kStranger));
}

TEST_F(TunnelSources, DoNotExpireOnceARouteIsBack) {
  const routing::PeerId reflector = add_reflector();
  announce(reflector, "10.7.0.0/16");
  withdraw(reflector, "10.7.0.0/16");
  edge.run_for(60s);
  announce(reflector, "10.7.0.0/16");
  edge.run_for(300s);
  edge.table.set_time(edge.now);
  EXPECT_TRUE(is_let_in(kStranger));
}

TEST_F(TunnelSources, FollowTheConfig) {
  config::Router config = edge_config();
  config.customer.vpn.tunnel_sources = {prefix("203.0.113.76/31"), prefix("198.18.0.1/32")};
  edge.configure(config);
  for (const char* named : {"203.0.113.76", kStranger, "198.18.0.1"}) EXPECT_TRUE(is_let_in(named)) << named;
  for (const char* other : {"203.0.113.75", "203.0.113.78", "198.18.0.0"})
    EXPECT_FALSE(is_let_in(other)) << other;
  config.customer.vpn.tunnel_sources = {prefix("0.0.0.0/0")};
  edge.configure(config);
  EXPECT_TRUE(is_let_in("198.18.0.0"));
  edge.configure(edge_config());
  EXPECT_FALSE(is_let_in(kStranger));
}

TEST(TunnelPort, IsOutOfReachOfCustomersWhateverTheirRoutesSay) {
  config::Router config = edge_config();
  config.site.core.remote_subnets = {prefix("10.9.5.0/24")};
  config.customer.static_routes.push_back({prefix("0.0.0.0/0"), {ip("198.51.100.2")}});
  Edge edge(config);
  const Buffer forged = labelled("100.64.0.3", "100.64.0.11", 101, udp({"10.9.0.1", "10.1.0.1"}));
  EXPECT_THAT(edge.send(kWest, forged), testing::IsEmpty());
  EXPECT_THAT(edge.send(kCore, labelled("203.0.113.9", "100.64.0.10", 100, forged)), testing::IsEmpty());
  EXPECT_THAT(edge.send(kWest, udp({"10.1.0.1", "10.9.5.1", wire::kMplsInUdpPort})), testing::IsEmpty());
  EXPECT_THAT(edge.send(kWest, udp({.from = "100.64.0.3",
                                    .to = "100.64.0.11",
                                    .port = wire::kMplsInUdpPort,
                                    .fragmentation = wire::kMoreFragments})),
              testing::IsEmpty());
  EXPECT_EQ(edge.drops(), "tunnel_port 4");

  EXPECT_THAT(edge.send(kWest, udp({"10.1.0.1", "100.64.0.11", 53, wire::kMplsInUdpPort})),
              testing::SizeIs(1));
  EXPECT_THAT(edge.send(kWest, udp({"10.1.0.1", "10.9.6.1", wire::kMplsInUdpPort})), testing::SizeIs(1));
}

TEST(TunnelPort, IsClosedEverywhereIfTheSiteDoesNotSayWhereThePesAre) {
  config::Router config = edge_config();
  config.site.core.remote_subnets.clear();
  Edge edge(config);
  const Buffer tunnel = udp({"10.1.0.1", "10.2.0.1", wire::kMplsInUdpPort});
  EXPECT_THAT(edge.send(kWest, tunnel), testing::IsEmpty());

  config.site.core.remote_subnets = {config.site.core.subnet};
  edge.configure(config);
  EXPECT_THAT(edge.send(kWest, tunnel), testing::SizeIs(1));
  EXPECT_EQ(edge.drops(), "tunnel_port 1");
}

}  // namespace
}  // namespace perch::test
