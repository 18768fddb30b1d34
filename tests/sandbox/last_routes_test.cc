// A replacement publishes into the table that its gate has kept from before the crash.

#include "../fib/restarted_gate.h"
#include "fib/stream.h"
#include "forwarding/publisher.h"
#include "net/vpn.h"
#include "sandbox/state.h"

namespace perch::test {
namespace {

constexpr Vni kFirstBranch{101};
constexpr std::string_view kItsRouter = "192.168.1.2";

class Replacement : public testing::Test {
 protected:
  void add_route(Router& edge, const config::StaticRoute& route) {
    edge.configure(vpn.now, [&](config::Customer& customer) { customer.static_routes.push_back(route); });
  }

  // The first branch's router goes on answering ARP, but opens no session.
  void crash_with_a_slow_router() {
    vpn.run_for(20s);
    gate_ = std::make_unique<fib::RestartedGate>(vpn.west.config());
    open_stream(/*is_overlay=*/false);
    ASSERT_EQ(next_hop(), kItsRouter);
    vpn.drops = [](const Sent& frame) {
      return frame.port.vni == kFirstBranch && wire::parse_ip(frame.ethernet());
    };
    vpn.west.start_replacement(vpn.now, 1s);
    gate_->vrf().begin_overlay();
    open_stream(/*is_overlay=*/true);
  }

  // Of the first branch's LAN, at the gate.
  std::string next_hop() {
    const forwarding::FibSource source = vpn.west.owner().fib_source(vpn.now);
    while (publisher_.has_updates(source))
      gate_->apply(fib::decode(fib::encode(publisher_.take(source, 1200))).value());
    return gate_->next_hops(to_string(lan.address), kFirstBranch);
  }

  void expect_last_route_for(Duration duration) {
    for (const Time end = vpn.now + duration; vpn.now < end; vpn.run_round())
      ASSERT_EQ(next_hop(), kItsRouter);
  }

  bool relearns() {
    return vpn.run_until([&] { return !vpn.west.owner().summary().relearning; });
  }

  fib::RestartedGate& gate() { return *gate_; }

  void open_stream(bool is_overlay) {
    vpn.west.owner().fib_log().enable(true);
    publisher_ =
        forwarding::Publisher(vpn.west.owner().fib_source(vpn.now), is_overlay, /*gate_heeds_awaited=*/true);
  }

  Vpn vpn;
  Prefix lan = Vpn::route(1, 0);

 private:
  std::unique_ptr<fib::RestartedGate> gate_;
  forwarding::Publisher publisher_{uint64_t{0}};
};

TEST_F(Replacement, PutsNoFloatingRouteOverALastRouteThoughItSendsEveryRouteAgain) {
  add_route(vpn.west, {lan, {}, 250});
  crash_with_a_slow_router();
  expect_last_route_for(2s);
  vpn.west.owner().fib_log().add_route(forwarding::kEveryRoute);
  expect_last_route_for(15s);
  vpn.drops = {};
  ASSERT_TRUE(relearns());
  expect_last_route_for(1s);
}

TEST_F(Replacement, SendsNoFloatingRouteToAnEarlierGateOnFindingAStaticNextHopDead) {
  add_route(vpn.west, {lan, {}, 250});
  add_route(vpn.west, {prefix("10.99.0.0/16"), {ip("192.168.2.77")}});
  crash_with_a_slow_router();
  const auto source = [&] { return vpn.west.owner().fib_source(vpn.now); };
  forwarding::Publisher publisher(source(), /*is_overlay=*/true, /*gate_heeds_awaited=*/false);
  const auto times_published = [&] {
    return std::ranges::count(publisher.take(source(), 1 << 20).routes, lan, &fib::Route::prefix);
  };
  EXPECT_EQ(times_published(), 0);
  vpn.run_for(15s);
  EXPECT_EQ(times_published(), 0);
  vpn.run_for(55s);
  ASSERT_TRUE(relearns());
  EXPECT_GT(times_published(), 0);
}

TEST_F(Replacement, UsesAFloatingRouteOnceItHasGivenTheRouterUp) {
  add_route(vpn.west, {lan, {}, 250});
  crash_with_a_slow_router();
  expect_last_route_for(70s);
  ASSERT_TRUE(relearns());
  EXPECT_EQ(next_hop(), "discard");
}

TEST_F(Replacement, PutsNeitherAnotherPesBackupNorItsWithdrawalOverALastRoute) {
  crash_with_a_slow_router();
  add_route(vpn.east, {lan, {ip("192.168.0.2")}});
  expect_last_route_for(10s);
  vpn.east.configure(vpn.now, [](config::Customer& customer) { customer.static_routes.clear(); });
  expect_last_route_for(5s);
}

TEST_F(Replacement, PutsNoStaticRouteByADeadNextHopOverALastRoute) {
  add_route(vpn.west, {lan, {ip("192.168.2.77")}});
  crash_with_a_slow_router();
  vpn.drops = {};
  expect_last_route_for(15s);
  EXPECT_FALSE(vpn.west.owner().summary().recovering);
}

TEST_F(Replacement, TakesOverTheGatesStationsAndForgetsThoseThatDoNotAnswer) {
  crash_with_a_slow_router();
  sandbox::Sandbox& west = vpn.west.owner();
  const fib::Neighbour station{kFirstBranch, ip("192.168.1.77"), fib::Neighbour::State::reachable, mac(0x77),
                               vpn.west.config().customer.circuits[0].switches[0].address};
  gate().apply({.neighbours = {station}});
  gate().vrf().begin_overlay();
  open_stream(/*is_overlay=*/true);
  expect_last_route_for(1s);
  const auto last_neighbours = [&] { return gate().vrf().last_neighbours({}, 100); };
  ASSERT_EQ(std::ranges::count(last_neighbours(), station), 1);

  sandbox::Discard nowhere;
  west.inherit_neighbours(vpn.now, last_neighbours(), {nowhere, nowhere});
  const auto find = [&] {
    return west.fib_source(vpn.now).links.find_neighbour(kFirstBranch, station.address);
  };
  ASSERT_NE(find(), nullptr);
  EXPECT_EQ(find()->mac, station.mac);
  expect_last_route_for(1ms);
  EXPECT_EQ(std::ranges::count(last_neighbours(), station), 0) << "so the sweep spares it";
  vpn.run_for(18s);
  EXPECT_EQ(find(), nullptr);
}

TEST_F(Replacement, FindsAtOnceThatAStationOfTheGateHasGoneFromItsMac) {
  crash_with_a_slow_router();
  sandbox::Sandbox& west = vpn.west.owner();
  const fib::Neighbour station{kFirstBranch, ip("192.168.1.77"), fib::Neighbour::State::reachable, mac(0x77)};
  sandbox::Discard nowhere;
  west.inherit_neighbours(vpn.now, std::vector{station}, {nowhere, nowhere});
  vpn.run_for(1s);
  const auto* known = west.fib_source(vpn.now).links.find_neighbour(kFirstBranch, station.address);
  ASSERT_NE(known, nullptr);
  EXPECT_TRUE(known->is_silent()) << "so it has been asked for by broadcast";
}

TEST_F(Replacement, KnowsWhichNextHopsWereDeadUntilItHasRelearned) {
  const IpAddress hop = ip("192.168.2.77");
  add_route(vpn.west, {prefix("10.99.0.0/16"), {hop}});
  crash_with_a_slow_router();
  const std::vector<fib::Neighbour> last = gate().vrf().last_neighbours({}, 100);
  // As with a third party that only a BGP route names, the next sandbox has no reason to ask for it.
  vpn.west.configure(vpn.now, [](config::Customer& customer) { customer.static_routes.clear(); });
  vpn.west.start_replacement(vpn.now, 1s);
  sandbox::Discard nowhere;
  vpn.west.owner().inherit_neighbours(vpn.now, last, {nowhere, nowhere});
  for (const Duration wait : {Duration{}, Duration{20s}}) {
    vpn.run_for(wait);
    const auto* known = vpn.west.owner().fib_source(vpn.now).links.find_neighbour(Vni{102}, hop);
    ASSERT_NE(known, nullptr);
    EXPECT_TRUE(known->is_dead());
  }
}

TEST_F(Replacement, TurnsToTheBackupOnceTheRouterIsFoundDead) {
  add_route(vpn.west, {lan, {ip("192.168.2.2")}, 250});
  crash_with_a_slow_router();
  vpn.drops = [](const Sent& frame) { return frame.port.vni == kFirstBranch; };
  expect_last_route_for(1s);
  vpn.run_for(7s);
  EXPECT_TRUE(vpn.west.owner().summary().relearning);
  EXPECT_EQ(next_hop(), "192.168.2.2");
}

}  // namespace
}  // namespace perch::test
