#include <map>
#include <set>

#include <gmock/gmock.h>

#include "base/archive.h"
#include "base/random.h"
#include "lab/check/record.h"
#include "lab/model/routes.h"
#include "lab/scenario/parse.h"

namespace perch::lab {
namespace {

CustomerPlan customer_with(uint32_t routes, uint64_t seed = 1) {
  return {.seed = seed,
          .routes = routes,
          .routers = 28,
          .from_backbone = 0.2,
          .ipv6 = 0.1,
          .policy_terms = 10,
          .vpn = {0}};
}

std::map<Prefix, RouteIndex> listed(const Table& table) {
  std::map<Prefix, RouteIndex> prefixes;
  for (RouteIndex route = 0; route < table.size(); ++route) prefixes[table.prefix_of(route).widen()] = route;
  return prefixes;
}

TEST(Table, FindsEveryRouteByItsPrefix) {
  for (const uint32_t size : {1u, 2u, 3u, 50u, 4096u, 900'000u}) {
    const Table table(customer_with(size));
    ASSERT_EQ(table.size(), size);
    for (RouteIndex route = 0; route < size; ++route) ASSERT_EQ(table.find(table.prefix_of(route)), route);
  }
}

TEST(Table, GivesEachRouteToTheOnePeerThatAnnouncesIt) {
  for (const uint32_t size : {7u, 50u, 10'000u}) {
    const Table table(customer_with(size));
    uint32_t announced = 0;
    for (const Family family : kFamilies) {
      for (PeerIndex peer = 1; peer < 30; ++peer) {
        const Origin origin{0, is_reflector(peer) ? 0 : peer};
        const RouteRange range = table.routes_of(family, origin);
        for (RouteIndex route = range.begin; route < range.end; ++route)
          ASSERT_EQ(table.set_of(route).origin, origin);
        announced += range.size();
      }
    }
    EXPECT_EQ(announced, size);
  }
}

TEST(Table, LooksLikeTheInternet) {
  const Table table(customer_with(900'000));
  std::map<int, double> lengths;
  double sets = 0;
  const uint32_t ipv4 = table.routes_of(Family::ipv4).size();
  for (RouteIndex route = 0; route < ipv4; ++route) {
    const Prefix prefix = table.prefix_of(route).widen();
    const uint8_t octet = prefix.address.octets[0];
    ASSERT_TRUE(octet > 10 && octet != 127 && octet < 169) << to_string(prefix);
    ++lengths[prefix.length];
    sets += table.set_of(route).first == route;
  }
  EXPECT_NEAR(lengths[24] / ipv4, 0.606, 0.001);
  EXPECT_NEAR(lengths[16] / ipv4, 0.0145, 0.001);
  EXPECT_GT(lengths[8], 10);
  EXPECT_NEAR(ipv4 / sets, 6, 0.01);
}

TEST(Table, OverlapsAnothersWithoutBeingLikeIt) {
  const auto first = listed(Table(customer_with(2000, 1)));
  const auto second = listed(Table(customer_with(2000, 2)));
  const auto shared =
      std::ranges::count_if(first, [&](const auto& entry) { return second.contains(entry.first); });
  EXPECT_GT(shared, 40);
  EXPECT_LT(shared, 400);
}

TEST(Routes, AgreeWithASearchOfEveryPrefix) {
  Routes routes(customer_with(3000));
  const Table& table = routes.table();
  Random random{1};
  for (int i = 0; i < 500; ++i)
    routes.change({}, static_cast<RouteIndex>(random.below(table.size())), {.withdrawn = true}, false);
  const auto prefixes = listed(table);
  int nested = 0;
  for (int i = 0; i < 2000; ++i) {
    ShortPrefix address = table.prefix_of(static_cast<RouteIndex>(random.below(table.size())));
    address.bits |= random.next() >> address.length;
    std::map<uint8_t, Origin> matches;
    for (const auto& [prefix, route] : prefixes) {
      if (!prefix.contains(address.widen().address) || routes.state_of(route).withdrawn) continue;
      const AttributeSet set = table.set_of(route);
      if (table.import_policy().accepts(set.tag)) matches[prefix.length] = set.origin;
    }
    nested += matches.size() > 1;
    ASSERT_EQ(routes.look_up(Time{1h}, address).origin,
              matches.empty() ? std::nullopt : std::optional(matches.rbegin()->second));
  }
  EXPECT_GT(nested, 400) << "or the longest match would hardly be tested";
}

// A packet that was sent at kSent and arrived at kArrived, to an address under two nested routes.
class NestedRoutes : public testing::Test {
 protected:
  static constexpr Time kSent{1h};
  static constexpr Time kArrived = kSent + 1400ms;

  void SetUp() override {
    const Table& table = routes.table();
    for (RouteIndex route = 0; route < table.size(); ++route) {
      address = table.prefix_of(route);
      std::vector<RouteIndex> matches;
      table.covering(address, [&](RouteIndex match) {
        if (table.import_policy().accepts(table.set_of(match).tag)) matches.push_back(match);
        return false;
      });
      if (matches.size() < 2) continue;
      longer = matches[0];
      shorter = matches[1];
      return;
    }
    FAIL() << "no two routes are nested";
  }

  void withdraw(RouteIndex route, Time at) { routes.change(at, route, routes.state_of(route).gone(), false); }
  void announce(RouteIndex route, Time at) {
    routes.change(at, route, routes.state_of(route).announced_anew(), false);
  }
  [[nodiscard]] bool overtaken() const { return routes.overtaken(kSent, kArrived, address); }

  Routes routes{customer_with(3000)};
  ShortPrefix address;
  RouteIndex longer = 0;
  RouteIndex shorter = 0;
};

// The lab reads a packet some time after the kernel has stamped its arrival.
TEST_F(NestedRoutes, AWithdrawalOvertakesAPacketThoughTheRouteIsBackWhenThePacketIsRead) {
  withdraw(longer, kSent + 300ms);
  announce(longer, kArrived + 80ms);
  EXPECT_TRUE(overtaken());
}

TEST_F(NestedRoutes, AnAnnouncementOvertakesAPacketThoughTheAttributesChangeNext) {
  withdraw(longer, kSent - 5s);
  announce(longer, kSent + 300ms);
  announce(longer, kSent + 900ms);
  EXPECT_TRUE(overtaken());
}

TEST_F(NestedRoutes, ChangesBeforeAndAfterAPacketsFlightDoNotOvertakeIt) {
  withdraw(longer, kSent - 5s);
  announce(longer, kSent - 4s);
  withdraw(longer, kArrived + 1ms);
  EXPECT_FALSE(overtaken());
  announce(longer, kArrived + 1s);
  EXPECT_FALSE(overtaken());
}

TEST_F(NestedRoutes, NewAttributesDoNotOvertakeAPacket) {
  announce(longer, kSent + 300ms);
  EXPECT_FALSE(overtaken());
}

TEST_F(NestedRoutes, AShorterPrefixDoesNotCountIfTheLongerWasWithdrawnOnlyAfterTheArrival) {
  withdraw(shorter, kSent + 300ms);
  withdraw(longer, kArrived + 80ms);
  EXPECT_FALSE(overtaken());
}

TEST_F(NestedRoutes, AShorterPrefixCountsIfTheLongerCameBackOnlyAfterTheArrival) {
  withdraw(longer, kSent - 5s);
  withdraw(shorter, kSent + 300ms);
  announce(longer, kArrived + 80ms);
  EXPECT_TRUE(overtaken());
}

TEST_F(NestedRoutes, AShorterPrefixIsInDoubtWhileItsWithdrawalHasNotReachedTheSandbox) {
  withdraw(shorter, kSent - 5s);
  routes.await(shorter);
  withdraw(longer, kSent + 700ms);
  EXPECT_TRUE(routes.is_in_doubt_since(shorter, kSent));
}

TEST_F(NestedRoutes, AShorterPrefixIsNotInDoubtOnceAPeerHasHeardOfItsWithdrawal) {
  withdraw(shorter, kSent - 1s);
  routes.await(shorter);
  routes.stop_awaiting(kSent - 60ms, shorter, /*heard=*/true);
  withdraw(longer, kSent + 700ms);
  EXPECT_FALSE(routes.is_in_doubt_since(shorter, kSent));
}

TEST_F(NestedRoutes, APeerThatHasYetToHearOfAWithdrawalProlongsNoDoubt) {
  withdraw(shorter, kSent - 1s);
  routes.await(shorter);
  routes.await(shorter);
  routes.stop_awaiting(kSent - 60ms, shorter, /*heard=*/true);
  EXPECT_FALSE(routes.is_in_doubt_since(shorter, kSent));
  routes.stop_awaiting(kSent + 100ms, shorter, /*heard=*/true);
  EXPECT_FALSE(routes.is_in_doubt_since(shorter, kSent));
  EXPECT_TRUE(routes.is_in_doubt_since(shorter, kSent - 20ms));
}

TEST_F(NestedRoutes, NewAttributesThatAreUnderWayPutNoRouteInDoubt) {
  announce(shorter, kSent - 1s);
  routes.await(shorter);
  EXPECT_FALSE(routes.is_in_doubt_since(shorter, kSent));
}

TEST(Plan, SpreadsASiteEvenlyOverItsShards) {
  const Scenario scenario = *load_scenario("scenarios/drain-150.yaml");
  const Plan plan(scenario, 3);
  std::array<double, 3> traffic{};
  std::set<uint32_t> vnis;
  for (const CustomerPlan& customer : plan.customers()) {
    EXPECT_EQ(plan.index_of(customer.name), customer.index);
    traffic[customer.shard] += customer.traffic_share;
    for (uint32_t i = 0; i < customer.routers; ++i)
      EXPECT_TRUE(vnis.insert(raw(customer.first_vni) + i).second);
  }
  EXPECT_NEAR(traffic[0] + traffic[1] + traffic[2], 1, 1e-9);
  EXPECT_THAT(traffic, testing::Each(testing::DoubleNear(0.33, 0.15)));
}

TEST(Plan, KeepsEachShardToOneSiteThoughVpnsSpanThem) {
  const Plan plan(*load_scenario("scenarios/two-sites-cut-off.yaml"), 5);
  for (const CustomerPlan& customer : plan.customers()) EXPECT_EQ(customer.shard % 2, customer.name.site);
}

TEST(Histogram, NeverUnderstatesAQuantileNorOverstatesItByMuch) {
  Histogram histogram;
  for (int micros = 1; micros <= 100'000; ++micros) histogram.add(micros * 1us);
  for (const double share : {0.0001, 0.5, 0.99, 1.0}) {
    EXPECT_GE(histogram.quantile(share), share * 100ms);
    EXPECT_LE(histogram.quantile(share), share * 107ms + 1us);
  }
}

TEST(Record, MergesAcrossMachines) {
  Record one{.windows = {{.packets_lost = 1, .worst_gap = 5ms, .backbone_updates_by_second = {{3, 10}}}}};
  const Record other{
      .windows = {{.packets_lost = 2, .worst_gap = 4ms, .backbone_updates_by_second = {{3, 5}, {4, 12}}}}};
  one.merge(load<Record>(save(other)).value());
  EXPECT_EQ(one.total().packets_lost, 3);
  EXPECT_EQ(one.total().worst_gap, 5ms);
  EXPECT_EQ(one.total().backbone_peak_per_s(), 15);
}

}  // namespace
}  // namespace perch::lab
