// Routes leave a next hop that stops answering ARP or neighbour discovery, and return to it when it answers.

#include <gmock/gmock.h>

#include "net/vpn.h"

namespace perch::test {
namespace {

using testing::ElementsAre;

// The west's static routes lead to routers that speak no BGP, on the circuits of its two branches.
class DeadNextHop : public testing::TestWithParam<Family> {
 protected:
  DeadNextHop() {
    add_router(1);
    add_router(2);
  }

  static bool is_ipv4() { return GetParam() == Family::ipv4; }
  static std::string hop(int branch) {
    return is_ipv4() ? fmt::format("192.168.{}.9", branch) : fmt::format("2001:db8:{}::9", branch);
  }
  static std::string office() { return is_ipv4() ? "172.24.0.0/24" : "2001:db8:ab00::/48"; }
  static std::string region() { return is_ipv4() ? "172.24.0.0/16" : "2001:db8:ab00::/40"; }
  static std::string host() { return is_ipv4() ? "172.24.0.1" : "2001:db8:ab00::1"; }

  Vpn& vpn() { return vpn_; }
  Router& router(int branch) { return vpn_.routers[vpn_.routers.size() - 3 + branch]; }

  void start(const std::vector<config::StaticRoute>& routes) {
    vpn_.west.configure(vpn_.now, [&](config::Customer& customer) { customer.static_routes = routes; });
    vpn_.west.start_shadow(4096);
    vpn_.run_for(5s);
  }

  std::vector<std::string> next_hops_at(const Router& edge) {
    std::vector<std::string> addresses;
    const nlohmann::json shown = edge.show(vpn_.now, "fib", {{"prefix", host()}});
    for (const auto& route : shown["fib"]) {
      for (const auto& next : route["next_hops"]) addresses.push_back(next["address"]);
    }
    return addresses;
  }

  nlohmann::json paths() {
    return vpn_.west.show(vpn_.now, "routes", {{"prefix", office()}})["routes"][0]["paths"];
  }

 private:
  void add_router(uint8_t branch) {
    config::Router config = vpn_.branch(branch).config();
    config.customer.identity.mac = mac(0x90 + branch);
    config.customer.neighbours.clear();
    config.customer.circuits[0].addresses = {prefix(hop(branch) + (is_ipv4() ? "/24" : "/64"))};
    vpn_.add(config);
  }

  Vpn vpn_;
};

constexpr Duration kDetection = 25s;
constexpr Duration kRevival = 5s;

TEST_P(DeadNextHop, LeavesAStaticRouteAndReturnsAlsoAfterAMove) {
  start({{prefix(office()), {ip(hop(1)), ip(hop(2))}}});
  for (const auto& path : paths()) EXPECT_EQ(path["reason"], "one of 2 equal next hops of the static route");

  router(1).crash();
  vpn().run_for(kDetection);
  EXPECT_THAT(next_hops_at(vpn().west), ElementsAre(hop(2)));
  EXPECT_THAT(paths()[1]["reason"].get<std::string>(), testing::StartsWith("its next hop does not answer"));

  vpn().west.start_shadow(4096);
  ASSERT_TRUE(vpn().run_until([&] { return vpn().west.has_shadow(); }));
  vpn().west.hand_over(vpn().now);
  EXPECT_THAT(next_hops_at(vpn().west), ElementsAre(hop(2)));

  router(1).start_replacement(vpn().now, kDetection);
  vpn().run_for(kRevival);
  EXPECT_THAT(next_hops_at(vpn().west), ElementsAre(hop(1), hop(2)));
}

TEST_P(DeadNextHop, GivesWayToAShorterPrefixAndStaysDeadThroughARestart) {
  router(1).crash();
  start({{prefix(office()), {ip(hop(1))}}, {prefix(region()), {ip(hop(2))}}});
  vpn().run_for(kDetection);
  EXPECT_THAT(next_hops_at(vpn().west), ElementsAre(hop(2)));

  vpn().west.crash();
  vpn().west.restart_shadow(vpn().now, 1s);
  for (int second = 0; second < 10; ++second) {
    vpn().run_for(1s);
    EXPECT_THAT(next_hops_at(vpn().west), ElementsAre(hop(2)));
  }
}

TEST_P(DeadNextHop, IsWithdrawnSoThatAnotherPeServes) {
  start({{prefix(office()), {ip(hop(1))}}});
  ASSERT_THAT(next_hops_at(vpn().east), ElementsAre("100.64.2.1"));
  router(1).crash();
  vpn().run_for(kDetection);
  EXPECT_THAT(next_hops_at(vpn().east), ElementsAre());

  vpn().east.configure(vpn().now,
                       [](config::Customer& customer) { customer.static_routes = {{prefix(office())}}; });
  vpn().run_for(1s);
  EXPECT_THAT(next_hops_at(vpn().west), ElementsAre("100.64.1.1"));

  router(1).start_replacement(vpn().now, kDetection);
  vpn().run_for(kRevival);
  EXPECT_THAT(next_hops_at(vpn().west), ElementsAre(hop(1)));
}

TEST_P(DeadNextHop, IsNotSuspectedWhileTheSandboxItselfIsCutOff) {
  start({{prefix(office()), {ip(hop(1))}}});
  vpn().loss = 1;
  for (int tenth = 0; tenth < 600; ++tenth) {
    if (tenth == 400) vpn().loss = 0;
    vpn().run_for(100ms);
    ASSERT_THAT(next_hops_at(vpn().west), ElementsAre(hop(1))) << tenth;
  }
}

TEST_P(DeadNextHop, IsNotSuspectedWhenBfdFailsBecauseTheSandboxIsCutOff) {
  const std::string peer = is_ipv4() ? "192.168.1.2" : "2001:db8:1::2";
  start({{prefix(office()), {ip(peer)}}});
  for (const int tenths_cut_off : {11, 15, 20, 50}) {
    for (int tenth = 0; tenth < 200; ++tenth) {
      vpn().loss = tenth < tenths_cut_off ? 1 : 0;
      vpn().run_for(100ms);
      ASSERT_THAT(next_hops_at(vpn().west), ElementsAre(peer)) << tenth << " of " << tenths_cut_off;
    }
  }
}

// The branch's IPv4 session has BFD, and its IPv6 address has the same MAC.
TEST_P(DeadNextHop, IsFoundSoonAfterBfdWithItsRouterFails) {
  start({{prefix(office()), {ip(is_ipv4() ? "192.168.1.2" : "2001:db8:1::2"), ip(hop(2))}}});
  vpn().branch(1).crash();
  vpn().run_for(2500ms);
  EXPECT_THAT(next_hops_at(vpn().west), ElementsAre(hop(2)));
}

TEST_P(DeadNextHop, IsNotSuspectedWhileBfdWithItIsUp) {
  const std::string peer = is_ipv4() ? "192.168.1.2" : "2001:db8:1::2";
  for (Router* end : {&vpn().west, &vpn().branch(1)})
    end->configure(vpn().now, [](config::Customer& customer) { customer.neighbours[1].bfd = config::Bfd{}; });
  start({{prefix(office()), {ip(peer)}}});
  vpn().drops = [](const Sent& frame) {  // as a policer at the router would
    const auto packet = wire::parse_ip(frame.ethernet());
    return frame.port.vni == Vni{101} && (!packet || wire::is_nd(*packet));
  };
  for (int tenth = 0; tenth < 300; ++tenth) {
    vpn().run_for(100ms);
    ASSERT_THAT(next_hops_at(vpn().west), ElementsAre(peer)) << tenth;
  }
}

INSTANTIATE_TEST_SUITE_P(Families, DeadNextHop, testing::Values(Family::ipv4, Family::ipv6));

}  // namespace
}  // namespace perch::test
