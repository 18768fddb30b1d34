// What a sandbox that is still relearning may do to its gate's last routes.

#include "restarted_gate.h"

namespace perch::fib {
namespace {

class LastRoutes : public testing::Test, protected RestartedGate {
 protected:
  void restart(const Awaited& awaited) {
    vrf().begin_overlay();
    apply({.awaited = awaited});
  }

  NextHop west = by_router("192.0.2.2", kWest);
  NextHop east = by_router("198.51.100.2", kEast);
  NextHop pe = by_pe("100.64.0.7");
  NextHop internet = by_pe("100.64.0.9", /*is_internet=*/true);
};

TEST_F(LastRoutes, GiveWayToAnotherPathOnlyOnceTheirRouterHasSentItsTable) {
  for (const auto& [lan, host] : {std::pair("10.2.0.0/16", "10.2.0.1"), {"2001:db8::/32", "2001:db8::1"}}) {
    publish(lan, {east});
    restart({.circuits = {kEast}, .backbone = true});
    publish(lan, {pe});
    EXPECT_EQ(next_hops(host), "198.51.100.2");
    publish(lan, {west});
    EXPECT_EQ(next_hops(host), "198.51.100.2");
    apply({.awaited = Awaited{.backbone = true}});
    EXPECT_EQ(next_hops(host), "192.0.2.2");
  }
}

TEST_F(LastRoutes, GiveWayOnceTheirNextHopIsSettledThoughItsCircuitIsAwaited) {
  publish("10.1.0.0/16", {by_router("198.51.100.3", kEast)});
  publish("10.2.0.0/16", {east});
  restart({.circuits = {kEast}});
  for (const char* prefix : {"10.1.0.0/16", "10.2.0.0/16"}) publish(prefix, {west});
  apply({.awaited = Awaited{.circuits = {kEast}, .settled = {east}}});
  EXPECT_EQ(next_hops("10.1.0.1"), "198.51.100.3");
  EXPECT_EQ(next_hops("10.2.0.1"), "192.0.2.2");
}

TEST_F(LastRoutes, OutliveAPathThatComesAndGoes) {
  publish("10.2.0.0/16", {east});
  restart({.circuits = {kEast}});
  publish("10.2.0.0/16", {pe});
  publish("10.2.0.0/16", {});
  EXPECT_EQ(next_hops("10.2.0.1"), "198.51.100.2");
  apply({.awaited = Awaited{}});
  EXPECT_EQ(next_hops("10.2.0.1"), "none");
}

TEST_F(LastRoutes, AreNeitherReplacedNorConfirmedByAFloatingRoute) {
  publish("10.2.0.0/16", {east});
  restart({.circuits = {kEast}});
  publish("10.2.0.0/16", {east}, Precedence::floating);
  publish("10.2.0.0/16", {NextHop{}}, Precedence::floating);
  EXPECT_EQ(next_hops("10.2.0.1"), "198.51.100.2");
  vrf().sweep();
  settle();
  EXPECT_EQ(next_hops("10.2.0.1"), "discard");
}

TEST_F(LastRoutes, AreNotShadowedByTheInternet) {
  publish("0.0.0.0/0", {east});
  publish("25.0.0.0/8", {east});
  publish("26.0.0.0/8", {pe});
  restart({.circuits = {kEast}, .backbone = true});
  for (const char* prefix : {"0.0.0.0/0", "25.1.0.0/16", "26.1.0.0/16", "27.1.0.0/16"})
    publish(prefix, {internet});
  EXPECT_EQ(next_hops("10.7.0.1"), "198.51.100.2");
  EXPECT_EQ(next_hops("25.1.0.1"), "198.51.100.2");
  EXPECT_EQ(next_hops("26.1.0.1"), "100.64.0.7");
  EXPECT_EQ(next_hops("27.1.0.1"), "100.64.0.9") << "an own default route filters nothing";
}

TEST_F(LastRoutes, KeepAllTheirAwaitedNextHops) {
  publish("10.2.0.0/16", {west, east});
  restart({.circuits = {kEast}});
  publish("10.2.0.0/16", {west});
  EXPECT_EQ(next_hops("10.2.0.1"), "192.0.2.2 198.51.100.2");
}

TEST_F(LastRoutes, FollowTheSandboxOnceItHasConfirmedThem) {
  publish("10.2.0.0/16", {east});
  restart({.circuits = {kEast}});
  publish("10.2.0.0/16", {pe});
  publish("10.2.0.0/16", {east});
  publish("10.2.0.0/16", {});
  EXPECT_EQ(next_hops("10.2.0.1"), "none");
  apply({.awaited = Awaited{}});
  EXPECT_EQ(next_hops("10.2.0.1"), "none");
}

TEST_F(LastRoutes, HoldUpNoChangeThatAnAwaitedRouterCannotUndo) {
  publish("10.1.0.0/16", {west});
  publish("10.2.0.0/16", {east});
  publish("10.3.0.0/16", {east});
  restart({.circuits = {kEast}});
  publish("10.1.0.0/16", {pe});
  publish("10.2.1.0/24", {pe});
  publish("10.3.0.0/16", {west}, Precedence::above_bgp);
  EXPECT_EQ(next_hops("10.1.0.1"), "100.64.0.7");
  EXPECT_EQ(next_hops("10.2.1.1"), "100.64.0.7");
  EXPECT_EQ(next_hops("10.3.0.1"), "192.0.2.2");
}

TEST_F(LastRoutes, GiveWayAtOnceIfTheyFloat) {
  publish("10.1.0.0/16", {NextHop{}}, Precedence::floating);
  publish("10.2.0.0/16", {east}, Precedence::floating);
  publish("10.3.0.0/16", {NextHop{}});
  restart({.circuits = {kEast}, .discards = true});
  for (const char* prefix : {"10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16"}) publish(prefix, {west});
  EXPECT_EQ(next_hops("10.1.0.1"), "192.0.2.2");
  EXPECT_EQ(next_hops("10.2.0.1"), "192.0.2.2");
  EXPECT_EQ(next_hops("10.3.0.1"), "discard") << "a blackhole";
}

TEST_F(LastRoutes, FollowTheBackboneThoughTheirBackupIsAwaited) {
  const GroupId id{100};
  apply({.groups = {{.id = id, .next_hops = {pe}, .own_next_hops = {east}}},
         .routes = {{test::prefix("10.2.0.0/16"), id}}});
  restart({.circuits = {kEast}});
  publish("10.2.0.0/16", {pe});
  publish("10.2.0.0/16", {by_pe("100.64.0.8")});
  EXPECT_EQ(next_hops("10.2.0.1"), "100.64.0.8");
}

TEST_F(LastRoutes, OutliveASecondReplacement) {
  publish("10.2.0.0/16", {east});
  for (int replacement = 0; replacement < 2; ++replacement) {
    restart({.circuits = {kEast}});
    publish("10.2.0.0/16", {pe});
    EXPECT_EQ(next_hops("10.2.0.1"), "198.51.100.2");
  }
}

TEST_F(LastRoutes, AllGiveWayAtTheSweepThoughThatTakesSeveralSlices) {
  constexpr size_t kRoutes = 3000;
  const auto publish_all = [this](const NextHop& hop) {
    for (size_t i = 0; i < kRoutes; ++i) publish(fmt::format("10.{}.{}.0/24", i / 100, i % 100), {hop});
  };
  publish_all(east);
  restart({.circuits = {kEast}});
  publish_all(pe);
  vrf().sweep();
  settle();
  EXPECT_EQ(vrf().routes(), kRoutes);
  EXPECT_EQ(next_hops("10.29.99.1"), "100.64.0.7");
}

}  // namespace
}  // namespace perch::fib
