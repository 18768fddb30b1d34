#include <set>

#include <gtest/gtest.h>

#include "base/random.h"
#include "fixtures.h"

namespace perch::routing::testing {
namespace {

class AggregatesTest : public ::testing::Test {
 protected:
  AggregatesTest() {
    table.set_export_view(listener,
                          view_of(policy_of({{.match = {.protocol = config::RouteProtocol::aggregate}}})));
  }

  void set(PeerId peer, const Prefix& route, bool is_announced) {
    const Via via{.next_hop = peer == router ? NextHop{NextHop::Kind::neighbour, address("192.0.2.1"), Vni{1}}
                                             : NextHop{NextHop::Kind::backbone, address("100.64.0.9")}};
    is_announced ? table.announce(peer, via, through({65001}), {&route, 1})
                 : table.withdraw(peer, {}, {&route, 1});
  }

  std::set<Prefix> sent() {
    out.catch_up(table, listener);
    std::set<Prefix> prefixes;
    for (const auto& [each, attributes] : out.routes) prefixes.insert(each);
    return prefixes;
  }

  Table table;
  PeerId router = table.add_peer(address("192.0.2.1"), Protocol::ebgp, {.policy = Policy::accept_all()});
  PeerId reflector = table.add_peer(address("100.64.0.1"), Protocol::ibgp, {.policy = Policy::accept_all()});
  PeerId listener = table.add_peer(address("192.0.2.2"), Protocol::ebgp, {});
  AdjRibOut out;
};

TEST_F(AggregatesTest, FollowTheOwnRoutesInsideThemThroughConfigsAndCopies) {
  const std::vector all{prefix("1.0.0.0/8"), prefix("1.0.0.0/22"), prefix("1.0.4.0/22"),
                        prefix("1.0.6.0/23")};
  for (uint32_t number = 0; number < 20'000; ++number) set(reflector, slash24(number), true);
  Random random{1};
  config::Customer customer;
  std::set<Prefix> own;
  for (int step = 0; step < 3000; ++step) {
    const Prefix route = slash24(random.chance(0.1) ? 19'999 : static_cast<uint32_t>(random.below(8)));
    const bool is_announced = random.chance(0.2);
    set(router, route, is_announced);
    is_announced ? void(own.insert(route)) : void(own.erase(route));
    if (random.chance(0.05)) {
      customer.aggregates.clear();
      std::ranges::copy_if(all, std::back_inserter(customer.aggregates),
                           [&](auto) { return random.chance(0.8); });
      table.configure(customer);
    }
    if (random.chance(0.3)) table.work();
    if (random.chance(0.005)) table = copy_at_once(table).value();
    if (!random.chance(0.2)) continue;
    finish_work(table);
    std::set<Prefix> expected;
    for (const Prefix& each : customer.aggregates) {
      if (std::ranges::any_of(own, [&](const Prefix& inner) { return each.contains(inner); }))
        expected.insert(each);
    }
    ASSERT_EQ(sent(), expected) << "at step " << step;
  }
}

TEST_F(AggregatesTest, ComeWithTheirFirstRouteAndDoNotFlapWithAnother) {
  table.configure({.aggregates = {prefix("1.0.0.0/8")}});
  set(router, slash24(1), true);
  EXPECT_EQ(sent().size(), 1);
  EXPECT_EQ(table.lookup(address("1.9.9.9")).front().kind, NextHop::Kind::discard);
  set(router, slash24(2), true);
  set(router, slash24(1), false);
  EXPECT_EQ(sent().size(), 1);
  finish_work(table);
  EXPECT_EQ(sent().size(), 1);
  EXPECT_EQ(out.announced + out.withdrawn, 1);
}

TEST_F(AggregatesTest, GiveWayToANeighbourButNotToAnotherPe) {
  const Prefix whole = prefix("1.0.0.0/8");
  table.configure({.static_routes = {{slash24(1)}}, .aggregates = {whole}});
  set(reflector, whole, true);
  EXPECT_EQ(sent(), std::set{whole});
  set(router, whole, true);
  EXPECT_EQ(sent(), std::set<Prefix>{});
}

}  // namespace
}  // namespace perch::routing::testing
