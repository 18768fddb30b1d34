// One revision both takes something away and gives something new. The two must never meet.

#include <gtest/gtest.h>

#include "bgp/message.h"
#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr uint32_t kRoutes = 20'000;  // so that a walk of the table takes many slices

const config::ExtendedCommunity kSellers = extended("target:64500:7");
const config::ExtendedCommunity kBuyers = extended("target:64500:8");

// Router 0 is the seller's, and router 1 the buyer's.
class Sale : public ::testing::Test, protected Sim {
 protected:
  struct Party {
    config::Circuit circuit;
    config::Neighbour neighbour;
    config::ExtendedCommunity target;
  };

  Sale() : Sim(default_config(2)) {
    give_to(seller);
    start();
  }

  void give_to(const Party& party) {
    config.customer.circuits = {party.circuit};
    config.customer.neighbours = {party.neighbour};
    config.customer.vpn.import_targets = config.customer.vpn.export_targets = {party.target};
    configure(now);
  }

  // Counts, at each step, the routes that a reflector has from that AS under that target.
  void watch_for(config::Asn asn, config::ExtendedCommunity target) {
    after_step = [=, this](const std::vector<Packet>& /*sent*/) {
      leaked += std::ranges::count_if(reflector(0).routes, [&](const auto& route) {
        return route.second.attributes.as_path.count(asn) != 0 && route.second.attributes.has(target);
      });
    };
  }

  void run_until_established(FakeRouter& router) {
    for (int step = 0; step < 10'000 && !router.established; ++step) run_for(1ms);
    ASSERT_TRUE(router.established);
  }

  const Party seller{config.customer.circuits[0], neighbour(0), kSellers};
  const Party buyer{config.customer.circuits[1], neighbour(1), kBuyers};
  size_t leaked = 0;
};

TEST_F(Sale, TheBuyersRouterIsSentNoneOfTheSellersRoutes) {
  ce(0).announce(many_prefixes(kRoutes), via_ases({65001}));
  reflector(0).announce(many_prefixes(kRoutes, kRoutes), from_backbone());
  run_for(2s);
  give_to(buyer);
  run_until_established(ce(1));
  ASSERT_TRUE(table().is_revising());
  run_for(2s);
  EXPECT_EQ(ce(1).announced, 0U);
  EXPECT_TRUE(ce(1).has_end_of_rib(AfiSafi::ipv4));
}

TEST_F(Sale, TheBuyersVpnIsSentNoneOfTheSellersRoutes) {
  ce(0).announce(many_prefixes(kRoutes), via_ases({65001}));
  run_for(2s);
  watch_for(65001, kBuyers);
  give_to(buyer);
  run_for(2s);
  EXPECT_EQ(leaked, 0U);
  EXPECT_TRUE(reflector(0).routes.empty());
}

// The reflector is slow, so its sweep is still under way when the table has been walked.
TEST_F(Sale, TheSellersVpnIsSentNoneOfTheBuyersRoutes) {
  ce(0).announce(many_prefixes(kRoutes), via_ases({65001}));
  run_for(2s);
  config.customer.advertise_connected = true;
  config.customer.static_routes = {{prefix("99.0.0.0/8")}};
  reflector(0).messages_per_poll = 1;
  bool has_sent_own_route = false;
  after_step = [&](const std::vector<Packet>& /*sent*/) {
    for (const char* own : {"99.0.0.0/8", "10.0.1.0/24", "98.0.0.0/8"})
      has_sent_own_route |= reflector(0).has(own) && reflector(0).route(own).attributes.has(kSellers);
  };
  give_to(buyer);
  run_until_established(ce(1));
  ce(1).announce("98.0.0.0/8");
  run_for(5s);
  EXPECT_FALSE(has_sent_own_route);
  EXPECT_EQ(reflector(0).routes.size(), 4U);  // with the circuit's IPv6 subnet
}

TEST_F(Sale, IsUndoneAtAnyMomentWithoutALeak) {
  for (const Duration sold_for : {0ms, 20ms, 500ms, 3000ms}) {
    ce(0).announce(many_prefixes(kRoutes / 4), via_ases({65001}));
    run_for(2s);
    watch_for(65002, kSellers);
    give_to(buyer);
    if (sold_for > 0ms) run_until_established(ce(1));
    if (ce(1).established) ce(1).announce(many_prefixes(kRoutes / 4, kRoutes), via_ases({65002}));
    run_for(sold_for);
    give_to(seller);
    run_for(10s);
    ASSERT_TRUE(ce(0).established);
    EXPECT_EQ(ce(0).announced, 0U);
    EXPECT_EQ(leaked, 0U);
  }
}

TEST_F(Sale, TheBuyersRouterIsNotReadWhileTheSellersPeIsKnown) {
  reflector(0).announce(many_prefixes(kRoutes), from_backbone());
  run_for(2s);
  give_to(buyer);
  run_until_established(ce(1));
  ce(1).announce("98.0.0.0/8");
  for (int step = 0; step < 2000 && !routes("98.0.0.1"); ++step) run_for(1ms);
  EXPECT_TRUE(routes("98.0.0.1"));
  EXPECT_FALSE(table().known_pes().contains(Time{1s}, ip("100.65.0.9").v4()));
}

// Both routers are of one office.
class RenumberedOffice : public ::testing::Test, protected Sim {
 protected:
  void start_with_routes() {
    set_site_of_origin(7);
    start();
    ce(0).announce(many_prefixes(kRoutes), via_ases({65001}));
    run_for(2s);
  }

  void set_site_of_origin(int number) {
    neighbour(0).site_of_origin = neighbour(1).site_of_origin =
        extended(fmt::format("origin:64500:{}", number));
  }

  void renumber(int number, Duration then) {
    set_site_of_origin(number);
    configure(now);
    run_for(then);
  }

  void expect_each_office_to_have_its_routes() {
    run_for(5s);
    EXPECT_TRUE(ce(1).established);
    EXPECT_EQ(ce(1).announced, 0U);
    EXPECT_EQ(ce(2).routes.size(), kRoutes);
    EXPECT_EQ(ce(2).withdrawn, 0U);
  }
};

TEST_F(RenumberedOffice, SendsNoRouteBackInAFirstTable) {
  neighbour(1).shutdown = true;
  start_with_routes();
  neighbour(1).shutdown = false;
  renumber(8, 1ms);
  ce(1).connect();
  run_for(20ms);
  ASSERT_TRUE(ce(1).established && table().is_revising());
  expect_each_office_to_have_its_routes();
}

TEST_F(RenumberedOffice, SendsNoRouteBackInARefresh) {
  start_with_routes();
  Buffer request;
  encode_route_refresh(request, AfiSafi::ipv4);
  ce(1).send(request);
  run_for(3ms);
  renumber(8, 30ms);
  renumber(7, 0s);
  expect_each_office_to_have_its_routes();
}

// Each sweep gets a little less far than the one before, so they pile up.
TEST_F(RenumberedOffice, SendsNoRouteBackThroughManyRevisions) {
  start_with_routes();
  for (int number = 8; number < 24; ++number) {
    set_site_of_origin(number);
    configure(now);
    for (int step = 0; step < 1000 && table().is_revising(); ++step) run_for(1ms);
    neighbour(1).as_override = !neighbour(1).as_override;
    reconfigure();
  }
  for (int number = 30; number < 46; ++number) renumber(number, (50 - number) * 4ms);
  expect_each_office_to_have_its_routes();
}

// A service imports a bank's target and a florist's.
class FormerPartner : public ::testing::Test, protected Sim {
 protected:
  static constexpr auto kBank = "100.64.9.1";
  static constexpr auto kFlorist = "100.64.9.2";

  FormerPartner() {
    config.customer.vpn.import_targets = {banks, florists};
    start();
    announce_from(kBank, "20.0.0.0/8", banks);
    announce_from(kFlorist, "30.0.0.0/8", florists);
  }

  void announce_from(const char* pe, const char* text, config::ExtendedCommunity target) {
    routing::Attributes attributes = via_ases({65100});
    attributes.add(target);
    reflector(0).next_hops.ipv4 = ip(pe);
    reflector(0).announce(text, attributes);
    settle();
  }

  void withdraw_all() {
    for (const char* text : {"20.0.0.0/8", "30.0.0.0/8"}) reflector(0).withdraw(text);
    settle();
  }

  // The table's clock stands at zero here.
  bool is_known(const char* pe, Duration after = 1s) {
    return table().known_pes().contains(Time{after}, ip(pe).v4());
  }

  const config::ExtendedCommunity banks = extended("target:64500:11");
  const config::ExtendedCommunity florists = extended("target:64500:12");
};

TEST_F(FormerPartner, IsRevokedWithItsTarget) {
  config.customer.vpn.import_targets = {banks};
  reconfigure();
  EXPECT_FALSE(is_known(kFlorist));
  EXPECT_TRUE(is_known(kBank, 1h));
}

TEST_F(FormerPartner, IsRevokedByAPolicy) {
  const config::Term no_florist{.match = {.communities = {.extended = {florists}}},
                                .action = config::Action::reject};
  config.customer.policies.push_back({"partners", {no_florist, {}}});
  config.customer.vpn.import_policy = "partners";
  reconfigure();
  EXPECT_FALSE(is_known(kFlorist));
  EXPECT_TRUE(is_known(kBank, 1h));
}

TEST_F(FormerPartner, IsRevokedThoughItHadWithdrawnItsRoutesAndAnotherKeepsItsGrace) {
  withdraw_all();
  ASSERT_TRUE(is_known(kFlorist, 119s));
  move();
  config.customer.vpn.import_targets = {banks};
  reconfigure();
  EXPECT_FALSE(is_known(kFlorist));
  EXPECT_TRUE(is_known(kBank, 119s));
  EXPECT_FALSE(is_known(kBank, 120s));
}

TEST_F(FormerPartner, KeepsItsGraceThroughAPolicyThatWouldAcceptItsRoutes) {
  withdraw_all();
  config.customer.policies.push_back({"preference", {{.set = {.local_pref = 50}}}});
  config.customer.vpn.import_policy = "preference";
  reconfigure();
  EXPECT_TRUE(is_known(kBank)) << "the bank is cut off";
}

TEST_F(FormerPartner, LosesItsGraceToAPolicyThatWouldRejectItsLastRoute) {
  withdraw_all();
  move();
  config.customer.policies.push_back({"banks", {{.match = {.communities = {.extended = {banks}}}}}});
  config.customer.vpn.import_policy = "banks";
  reconfigure();
  EXPECT_TRUE(is_known(kBank));
  EXPECT_FALSE(is_known(kFlorist));
}

TEST_F(FormerPartner, IsRevokedThoughItsWithdrawalOvertakesTheWalk) {
  reflector(1).announce(many_prefixes(kRoutes), [&] {
    routing::Attributes attributes = via_ases({65100});
    attributes.add(banks);
    return attributes;
  }());
  run_for(2s);
  config.customer.vpn.import_targets = {banks};
  configure(now);
  withdraw_all();
  run_for(2s);
  EXPECT_FALSE(is_known(kFlorist));
  EXPECT_TRUE(is_known(kBank, 119s));
}

}  // namespace
}  // namespace perch::bgp::testing
