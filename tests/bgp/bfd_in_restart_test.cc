// What BFD and ARP do to the routes of a peer whose session says that it still forwards.

#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr auto kDualHomed = "20.0.0.1";
constexpr auto kSingleHomed = "20.0.1.1";

// Customer router 0 is the best way to both hosts, and router 1 a longer way to one of them.
PeerKey start_with_a_backup(Sim& sim) {
  sim.start();
  sim.ce(0).announce("20.0.0.0/24");
  sim.ce(0).announce("20.0.1.0/24");
  sim.ce(1).announce("20.0.0.0/24", via_ases({65002, 65001}));
  sim.settle();
  return {sim.ce(0).envelope.circuit, sim.neighbour(0).address};
}

void lose_bgp_and_then_bfd(Sim& sim, const PeerKey& primary) {
  sim.ce(0).listens = false;
  sim.ce(0).close();
  sim.run_for(2s);
  EXPECT_EQ(sim.lookup(kDualHomed).at(0).address, primary.address);
  sim.speaker().on_bfd(sim.now, primary, false);
  sim.settle();
}

void lose_arp(Sim& sim, const PeerKey& peer) {
  sim.speaker().set_dead_next_hops(sim.now, {{{peer.circuit, peer.address}, peer.address}});
  sim.settle();
}

TEST(BfdInRestart, MakesStaleRoutesALastResortUntilThePeerIsBack) {
  Sim sim;
  const PeerKey primary = start_with_a_backup(sim);
  lose_bgp_and_then_bfd(sim, primary);
  EXPECT_EQ(sim.lookup(kDualHomed).at(0).address, sim.neighbour(1).address);
  EXPECT_TRUE(sim.routes(kSingleHomed));

  sim.move();
  sim.ce(0).connect();
  sim.settle();
  EXPECT_EQ(sim.lookup(kDualHomed).at(0).address, primary.address);
  EXPECT_EQ(sim.reflector(0).withdrawn, 0);
}

TEST(BfdInRestart, FlushesStaleRoutesForGoodIfArpFailsToo) {
  Sim sim;
  const PeerKey primary = start_with_a_backup(sim);
  lose_bgp_and_then_bfd(sim, primary);
  lose_arp(sim, primary);
  EXPECT_FALSE(sim.routes(kSingleHomed));
  sim.speaker().set_dead_next_hops(sim.now, {});
  sim.settle();
  EXPECT_FALSE(sim.routes(kSingleHomed));
}

TEST(PeerThatIgnoresArp, IsALastResortWhileItsSessionIsUp) {
  Sim sim;
  const PeerKey primary = start_with_a_backup(sim);
  lose_arp(sim, primary);
  EXPECT_EQ(sim.lookup(kDualHomed).at(0).address, sim.neighbour(1).address);
  EXPECT_TRUE(sim.routes(kSingleHomed));
  sim.speaker().set_dead_next_hops(sim.now, {});
  sim.settle();
  EXPECT_EQ(sim.lookup(kDualHomed).at(0).address, primary.address);
}

TEST(PeerThatIgnoresArp, HasARouteThatBeatsItsOwnEchoAtAnotherPe) {
  constexpr auto kPrefix = "20.0.1.0/24";
  Sim home;
  lose_arp(home, start_with_a_backup(home));
  Sim other;
  other.neighbour(1).allowas_in = 1;
  other.start();
  other.reflector(0).announce(kPrefix, home.reflector(0).route(kPrefix).attributes);
  other.settle();
  routing::Attributes echo = other.ce(1).route(kPrefix).attributes;
  echo.as_path.prepend(65002);
  echo.extended_communities.clear();  // with our mark it would be no candidate at all
  other.ce(1).announce(kPrefix, echo);
  other.settle();
  EXPECT_EQ(other.peer(other.ce(1))["accepted"], 1);
  EXPECT_TRUE(other.ce(1).has(kPrefix)) << "its withdrawal would end the echo, and so bring the route back";
}

TEST(PeerThatIgnoresArp, HasARouteThatBeatsItsOwnEchoAtItsOwnPe) {
  constexpr auto kPrefix = "20.0.1.0/24";
  Sim sim;
  sim.neighbour(1).allowas_in = 1;
  lose_arp(sim, start_with_a_backup(sim));
  routing::Attributes echo = sim.ce(1).route(kPrefix).attributes;
  echo.as_path.prepend(65002);
  sim.ce(1).announce(kPrefix, echo);
  sim.settle();
  EXPECT_TRUE(sim.ce(1).has(kPrefix)) << "the echo has won";
}

}  // namespace
}  // namespace perch::bgp::testing
