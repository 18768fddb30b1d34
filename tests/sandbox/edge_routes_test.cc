// Floating static routes, BFD for static routes, multihop sessions, and link-local addresses on many
// circuits.

#include <gmock/gmock.h>

#include "forwarding/publisher.h"
#include "net/vpn.h"

namespace perch::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kOffice = "172.24.0.0/24";
constexpr std::string_view kEastPe = "100.64.1.1";
constexpr std::string_view kWestPe = "100.64.2.1";

std::vector<std::string> next_hops(Vpn& vpn, const Router& edge, std::string_view to,
                                   const char* key = "address") {
  std::vector<std::string> found;
  const nlohmann::json shown = edge.show(vpn.now, "fib", {{"prefix", to}});
  for (const auto& route : shown["fib"]) {
    for (const auto& next : route["next_hops"]) found.push_back(next.value(key, "discard"));
  }
  return found;
}

void set_routes(Vpn& vpn, Router& edge, const std::vector<config::StaticRoute>& routes) {
  edge.configure(vpn.now, [&](config::Customer& customer) { customer.static_routes = routes; });
}

void move_west(Vpn& vpn) {
  vpn.west.start_shadow(4096);
  vpn.run_for(200ms);
  vpn.west.hand_over(vpn.now);
  vpn.west.start_shadow(4096);
}

void cut(Vpn& vpn, uint32_t vni) {
  vpn.drops = [vni](const Sent& frame) { return frame.port.vni == Vni{vni}; };
}

TEST(FloatingRoute, BacksUpABranchAtAnotherPeAndGivesWayAgain) {
  Vpn vpn;
  const std::string branch = to_string(Vpn::route(0, 0));
  set_routes(vpn, vpn.west, {{prefix(branch), {ip("192.168.2.2")}, 250}});
  vpn.run_for(10s);
  EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre(kEastPe));
  cut(vpn, 100);
  vpn.run_for(3s);
  move_west(vpn);
  EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre("192.168.2.2"));
  EXPECT_THAT(next_hops(vpn, vpn.east, branch), ElementsAre(kWestPe));
  vpn.drops = {};
  vpn.run_for(20s);
  EXPECT_THAT(next_hops(vpn, vpn.east, branch), ElementsAre("192.168.0.2"));
  EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre(kEastPe));
}

TEST(FloatingRoute, CompetesByDistance) {
  Vpn vpn;
  vpn.run_for(10s);
  const auto wins = [&](uint8_t branch, uint8_t distance) {
    set_routes(vpn, vpn.west,
               {{Vpn::route(branch, 0), {ip("192.168.2.2")}, 254}, {Vpn::route(branch, 0), {}, distance}});
    return next_hops(vpn, vpn.west, to_string(Vpn::route(branch, 0))).at(0) == "discard";
  };
  EXPECT_FALSE(wins(1, 21));
  EXPECT_TRUE(wins(1, 20));
  EXPECT_FALSE(wins(0, 201));
  EXPECT_TRUE(wins(0, 200));
  EXPECT_TRUE(wins(7, 253));
}

TEST(FloatingRoute, SettlesWhenTwoPesHaveOne) {
  Vpn vpn;
  vpn.run_for(10s);
  set_routes(vpn, vpn.west, {{prefix(kOffice), {ip("192.168.2.2")}, 250}});
  set_routes(vpn, vpn.east, {{prefix(kOffice), {ip("192.168.0.2")}, 250}});
  for (int round = 0; round < 100; ++round) {
    vpn.run_round();
    ASSERT_THAT(next_hops(vpn, vpn.west, kOffice), ElementsAre("192.168.2.2"));
    ASSERT_THAT(next_hops(vpn, vpn.east, kOffice), ElementsAre("192.168.0.2"));
  }
  set_routes(vpn, vpn.east, {{prefix(kOffice), {ip("192.168.0.2")}, 240}});
  vpn.run_for(1s);
  EXPECT_THAT(next_hops(vpn, vpn.west, kOffice), ElementsAre(kEastPe));
}

TEST(FloatingRoute, SettlesWhenTheRouterBesideItIsDrained) {
  Vpn vpn;
  const std::string branch = to_string(Vpn::route(1, 0));
  set_routes(vpn, vpn.west, {{prefix(branch), {ip("192.168.2.2")}, 210}});
  set_routes(vpn, vpn.east, {{prefix(branch), {ip("192.168.0.2")}, 220}});
  vpn.run_for(10s);
  vpn.west.configure(vpn.now,
                     [](config::Customer& customer) { customer.neighbours[0].graceful_shutdown = true; });
  for (int round = 0; round < 100; ++round) vpn.run_round();
  for (int round = 0; round < 100; ++round) {
    vpn.run_round();
    ASSERT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre(kEastPe));
    ASSERT_THAT(next_hops(vpn, vpn.east, branch), ElementsAre("192.168.0.2"));
  }
}

TEST(FloatingRoute, TakesOverFromASilentRouterAtAnotherPe) {
  for (const char* export_policy : {"out", "primary"}) {
    SCOPED_TRACE(export_policy);
    Vpn vpn({.every_feature = false});
    const std::string branch = to_string(Vpn::route(1, 0));
    vpn.branch(1).configure(vpn.now, [](config::Customer& customer) { customer.neighbours[0].hold_s = 600; });
    vpn.west.configure(vpn.now, [&](config::Customer& customer) {
      customer.neighbours[0].hold_s = 600;
      customer.policies.push_back({"primary", {{.set = {.local_pref = 200}}}});
      customer.vpn.export_policy = export_policy;
    });
    set_routes(vpn, vpn.east, {{prefix(branch), {ip("192.168.0.2")}, 254}});
    vpn.run_for(20s);
    ASSERT_THAT(next_hops(vpn, vpn.east, branch), ElementsAre(kWestPe));
    cut(vpn, 101);
    vpn.run_for(75s);
    EXPECT_THAT(next_hops(vpn, vpn.east, branch), ElementsAre("192.168.0.2"));
    EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre(kEastPe));
    move_west(vpn);
    vpn.drops = {};
    vpn.run_for(10s);
    EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre("192.168.1.2"));
    EXPECT_THAT(next_hops(vpn, vpn.east, branch), ElementsAre(kWestPe));
  }
}

TEST(FloatingRoute, DoesNotOverlayTheGatesLastRoutesAfterACrash) {
  Vpn vpn;
  set_routes(vpn, vpn.west, {{prefix(kOffice), {}, 250}});
  vpn.run_for(10s);
  vpn.west.start_replacement(vpn.now, 1s);
  sandbox::Sandbox& west = vpn.west.owner();
  west.fib_log().enable(true);
  forwarding::Publisher publisher(west.fib_source(vpn.now), /*is_overlay=*/true);
  const auto is_published = [&] {
    const fib::Update update = publisher.take(west.fib_source(vpn.now), 1 << 20);
    return std::ranges::any_of(update.routes,
                               [](const auto& route) { return route.prefix == prefix(kOffice); });
  };
  EXPECT_FALSE(is_published());
  ASSERT_TRUE(vpn.run_until([&] { return !west.summary().relearning; }));
  EXPECT_TRUE(is_published());
}

// The first branch has no BGP, and runs BFD for a static route as the west does.
void use_static_bfd(Vpn& vpn) {
  vpn.west.configure(vpn.now, [](config::Customer& customer) {
    customer.neighbours.erase(customer.neighbours.begin(), customer.neighbours.begin() + 2);
    customer.static_routes = {{.prefix = prefix(kOffice), .via = {ip("192.168.1.2")}, .bfd = config::Bfd{}},
                              {prefix(kOffice), {ip("192.168.2.2")}, 5}};
  });
  vpn.branch(1).configure(vpn.now, [](config::Customer& customer) {
    customer.neighbours.clear();
    customer.static_routes = {
        {.prefix = prefix("0.0.0.0/0"), .via = {ip("192.168.1.1")}, .bfd = config::Bfd{}}};
  });
}

void expect_primary_for(Vpn& vpn, Duration duration) {
  for (const Time end = vpn.now + duration; vpn.now < end; vpn.run_for(20ms))
    ASSERT_THAT(next_hops(vpn, vpn.west, kOffice), ElementsAre("192.168.1.2"));
}

bool is_ip_on_first_branch(const Sent& frame) {
  return frame.port.vni == Vni{101} && wire::parse_ip(frame.ethernet());
}

TEST(StaticBfd, TakesARouteOutOfUseThoughArpIsAnswered) {
  Vpn vpn;
  use_static_bfd(vpn);
  expect_primary_for(vpn, 7s);
  move_west(vpn);
  vpn.drops = is_ip_on_first_branch;
  vpn.run_for(950ms);
  EXPECT_THAT(next_hops(vpn, vpn.west, kOffice), ElementsAre("192.168.2.2"));
  move_west(vpn);
  vpn.run_for(10s);
  EXPECT_EQ(vpn.west.show(vpn.now, "routes", {{"prefix", kOffice}})["routes"][0]["paths"][1]["reason"],
            "BFD to its next hop is down");
  vpn.drops = {};
  vpn.run_for(2s);
  expect_primary_for(vpn, 1s);
}

// Replaces the west's sandbox, and follows the office's route in the table that its gate still has.
class GateAfterCrash {
 public:
  explicit GateAfterCrash(Vpn& vpn) : vpn_(vpn), next_hop_(next_hops(vpn, vpn.west, kOffice).at(0)) {
    vpn.west.start_replacement(vpn.now, 100ms);
    vpn.west.owner().fib_log().enable(true);
    publisher_ = forwarding::Publisher(vpn.west.owner().fib_source(vpn.now), /*is_overlay=*/true);
  }

  std::string next_hop() {
    const fib::Update update = publisher_.take(vpn_.west.owner().fib_source(vpn_.now), 1 << 20);
    for (const fib::Group& group : update.groups)
      groups_[group.id] = to_string(group.next_hops.at(0).address);
    for (const auto& route : update.routes) {
      if (route.prefix != prefix(kOffice)) continue;
      next_hop_ = groups_[route.group];
      is_stale_ = false;
    }
    const bool is_swept = is_stale_ && !vpn_.west.owner().summary().relearning;
    return is_swept ? "" : next_hop_;
  }

 private:
  Vpn& vpn_;
  std::string next_hop_;
  bool is_stale_ = true;
  forwarding::Publisher publisher_{uint64_t{0}};
  std::map<fib::GroupId, std::string> groups_;
};

TEST(StaticBfd, KeepsItsRouteThroughACrashButNotIfItNeverComesUp) {
  Vpn vpn;
  use_static_bfd(vpn);
  vpn.run_for(7s);
  GateAfterCrash gate(vpn);
  for (const Time end = vpn.now + 8s; vpn.now < end; vpn.run_round()) {
    ASSERT_EQ(gate.next_hop(), "192.168.1.2");
    ASSERT_THAT(next_hops(vpn, vpn.east, kOffice), ElementsAre(kWestPe));
  }
  expect_primary_for(vpn, 1s);
  vpn.drops = is_ip_on_first_branch;
  GateAfterCrash again(vpn);
  vpn.run_for(5100ms);
  EXPECT_EQ(again.next_hop(), "192.168.2.2");
  EXPECT_THAT(next_hops(vpn, vpn.west, kOffice), ElementsAre("192.168.2.2"));
}

// Packets that no gate's table decides wait for this. The neighbour first needs 900 ms to miss the old
// session.
TEST(StaticBfd, IsBackInTheNewSandboxWithinASecond) {
  Vpn vpn;
  use_static_bfd(vpn);
  vpn.run_for(7s);
  vpn.west.start_replacement(vpn.now, 100ms);
  vpn.run_for(1s);
  expect_primary_for(vpn, 7s);
}

TEST(StaticBfd, WithdrawsNoOnlyRouteAfterACrash) {
  Vpn vpn;
  use_static_bfd(vpn);
  vpn.west.configure(vpn.now, [](config::Customer& customer) { customer.static_routes.pop_back(); });
  vpn.run_for(7s);
  GateAfterCrash gate(vpn);
  for (const Time end = vpn.now + 8s; vpn.now < end; vpn.run_round()) {
    ASSERT_EQ(gate.next_hop(), "192.168.1.2");
    ASSERT_THAT(next_hops(vpn, vpn.east, kOffice), ElementsAre(kWestPe));
  }
  EXPECT_FALSE(vpn.west.owner().summary().recovering);
}

// Bug G430.
TEST(StaticBfd, UsesNoFailedNextHopAfterACrash) {
  Vpn vpn;
  use_static_bfd(vpn);
  vpn.drops = is_ip_on_first_branch;
  vpn.run_for(7s);
  GateAfterCrash gate(vpn);
  for (const Time end = vpn.now + 8s; vpn.now < end;) {
    ASSERT_EQ(gate.next_hop(), "192.168.2.2");
    vpn.run_round();
    ASSERT_THAT(next_hops(vpn, vpn.west, kOffice), ElementsAre("192.168.2.2"));
  }
}

TEST(StaticBfd, TakesNoTrafficFromAnotherPesBackupAfterACrash) {
  Vpn vpn;
  use_static_bfd(vpn);
  vpn.west.configure(vpn.now, [](config::Customer& customer) { customer.static_routes.pop_back(); });
  set_routes(vpn, vpn.east, {{prefix(kOffice), {ip("192.168.0.2")}, 250}});
  vpn.drops = is_ip_on_first_branch;
  vpn.run_for(7s);
  GateAfterCrash gate(vpn);
  for (const Time end = vpn.now + 8s; vpn.now < end; vpn.run_round()) {
    ASSERT_EQ(gate.next_hop(), kEastPe);
    ASSERT_THAT(next_hops(vpn, vpn.east, kOffice), ElementsAre("192.168.0.2"));
  }
}

TEST(StaticBfd, UsesANextHopThatCameUpInTheOutageThoughAPeerStaysAway) {
  Vpn vpn;
  use_static_bfd(vpn);
  vpn.drops = is_ip_on_first_branch;
  vpn.run_for(7s);
  cut(vpn, 102);
  GateAfterCrash gate(vpn);
  for (const Time end = vpn.now + 3s; vpn.now < end; vpn.run_round()) gate.next_hop();
  EXPECT_TRUE(vpn.west.owner().summary().relearning);
  EXPECT_EQ(gate.next_hop(), "192.168.1.2");
}

// The first branch takes over the second's circuit, and the two ends peer between loopbacks.
void peer_over_both_circuits(Vpn& vpn) {
  const auto peer = [](config::Customer& customer, int own, int other) {
    const IpAddress loopback = ip(fmt::format("10.255.0.{}", own));
    const IpAddress remote = ip(fmt::format("10.255.0.{}", other));
    customer.circuits[0].addresses.push_back({loopback, 32});
    customer.static_routes.push_back(
        {.prefix = {remote, 32},
         .via = {ip(fmt::format("192.168.1.{}", other)), ip(fmt::format("192.168.2.{}", other))},
         .bfd = config::Bfd{100}});
    customer.neighbours.resize(1);
    customer.neighbours[0].address = remote;
    customer.neighbours[0].multihop = 2;
    customer.neighbours[0].local_address = loopback;
    customer.neighbours[0].bfd = config::Bfd{500};
  };
  vpn.west.configure(vpn.now, [&](config::Customer& customer) { peer(customer, 1, 2); });
  vpn.branch(1).configure(vpn.now, [&](config::Customer& customer) {
    customer.circuits.push_back(vpn.branch(2).config().customer.circuits[0]);
    peer(customer, 2, 1);
  });
  vpn.branch(2).crash();
}

TEST(Multihop, FollowsTheStaticRouteToItsPeerWithoutAReset) {
  Vpn vpn;
  peer_over_both_circuits(vpn);
  const std::string branch = to_string(Vpn::route(1, 0));
  vpn.run_for(10s);
  EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre("192.168.1.2"));
  move_west(vpn);
  cut(vpn, 101);
  vpn.run_for(400ms);
  EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre("192.168.2.2"));
  vpn.run_for(15s);
  vpn.drops = {};
  vpn.run_for(5s);
  EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre("192.168.1.2"));

  vpn.west.configure(vpn.now,
                     [](config::Customer& customer) { customer.static_routes[0].via = {ip("192.168.2.2")}; });
  vpn.run_for(100ms);
  EXPECT_THAT(next_hops(vpn, vpn.west, branch), ElementsAre("192.168.2.2"));
  EXPECT_EQ(vpn.west.show(vpn.now, "peers", {{"peer", "10.255.0.2"}})["peers"][0]["bfd"]["state"], "up");
  EXPECT_EQ(vpn.west.owner().resets(), 0);

  cut(vpn, 102);
  vpn.run_for(400ms);
  EXPECT_THAT(next_hops(vpn, vpn.east, branch), IsEmpty());
}

void use_link_local(config::Customer& customer, int own, int other) {
  for (size_t index = 0; index < customer.circuits.size(); ++index) {
    config::Circuit& circuit = customer.circuits[index];
    circuit.addresses = {prefix(fmt::format("169.254.0.{}/30", own)),
                         prefix(fmt::format("fe80::{}/64", own))};
    for (const Family family : kFamilies) {
      config::Neighbour& neighbour = customer.neighbours[2 * index + raw(family)];
      neighbour.address = ip(fmt::format("{}{}", family == Family::ipv4 ? "169.254.0." : "fe80::", other));
      neighbour.circuit = circuit.name;
      neighbour.bfd = config::Bfd{};
    }
  }
}

TEST(LinkLocal, PeersOfOneAddressHaveTheirOwnSessionsBfdAndRoutes) {
  Vpn vpn;
  vpn.west.configure(vpn.now, [](config::Customer& customer) { use_link_local(customer, 1, 2); });
  for (const uint8_t branch : {1, 2})
    vpn.branch(branch).configure(vpn.now, [](config::Customer& customer) { use_link_local(customer, 2, 1); });
  ASSERT_TRUE(vpn.run_until([&] { return vpn.converged(); }));
  move_west(vpn);
  vpn.run_for(3s);
  EXPECT_THAT(next_hops(vpn, vpn.west, "2001:db8:f1::1", "circuit"), ElementsAre("branch-1"));
  cut(vpn, 101);
  vpn.run_for(1500ms);
  EXPECT_THAT(next_hops(vpn, vpn.west, "2001:db8:f1::1"), IsEmpty());
  EXPECT_THAT(next_hops(vpn, vpn.west, "2001:db8:f2::1", "circuit"), ElementsAre("branch-2"));
  EXPECT_THAT(next_hops(vpn, vpn.west, "22.0.0.1", "circuit"), ElementsAre("branch-2"));
  const nlohmann::json peers = vpn.west.show(vpn.now, "peers", {{"peer", "fe80::2"}})["peers"];
  EXPECT_EQ(peers.at(0).at("bfd").at("state"), "down");
  EXPECT_EQ(peers.at(1).at("bfd").at("state"), "up");
}

}  // namespace
}  // namespace perch::test
