// A sandbox imports another sandbox's route only if it is of the same tenant, or of a partner.

#include <gmock/gmock.h>

#include "config/route_targets.h"
#include "sim.h"

namespace perch::bgp::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::IsSupersetOf;
using ::testing::Not;

constexpr auto kPrefix = "198.51.100.0/24";
constexpr auto kHost = "198.51.100.1";

config::ExtendedCommunity target(int number = 7) { return extended(fmt::format("target:64500:{}", number)); }

config::Router customer(const std::string& name, const std::vector<std::string>& with = {}) {
  config::Router router = default_config();
  router.site.core.sandbox_addresses = prefix("100.64.128.0/17");
  router.customer.name = name;
  if (!with.empty()) router.customer.vpn.shared_targets = {{target(), with}};
  return router;
}

config::Router of_tenant(const std::string& tenant, config::Router router) {
  router.customer.tenant = tenant;
  return router;
}

config::Router upgraded(config::Router router) {
  config::upgrade_to_tenants(router.customer);
  return router;
}

// What a reflector is sent by the sandbox of `sender`, when that one's router has announced `attributes`.
routing::Attributes route_of(config::Router sender,
                             const routing::Attributes& attributes = via_ases({65001})) {
  sender.customer.identity.address = ip("100.64.128.9").v4();
  Sim sim(std::move(sender));
  sim.start();
  sim.ce(0).announce(kPrefix, attributes);
  sim.settle();
  return sim.reflector(0).route(kPrefix).attributes;
}

void offer(Sim& sim, const routing::Attributes& attributes) {
  sim.reflector(0).next_hops.ipv4 = ip("100.64.128.9");
  sim.reflector(0).announce(kPrefix, attributes);
  sim.settle();
}

bool imports(config::Router receiver, const routing::Attributes& attributes) {
  Sim sim(std::move(receiver));
  sim.start();
  offer(sim, attributes);
  EXPECT_EQ(sim.ce(1).has(kPrefix), sim.routes(kHost));
  return sim.routes(kHost);
}

TEST(Tenants, ExchangeRoutesOnlyAmongTheirOwnSandboxes) {
  const routing::Attributes route = route_of(customer("bank"));
  EXPECT_TRUE(imports(customer("bank"), route));
  EXPECT_TRUE(imports(of_tenant("bank", customer("branch")), route));
  EXPECT_FALSE(imports(customer("florist"), route));
  EXPECT_FALSE(imports(of_tenant("florist", customer("bank")), route));
}

TEST(Tenants, AreToldApartByEveryCharacterOfANameOfAnyLengthInAnyOrder) {
  for (size_t length = 1; length <= 63; ++length) {
    const std::string name(length, 'a');
    routing::Attributes route = route_of(customer(name));
    std::ranges::reverse(route.extended_communities);
    EXPECT_TRUE(imports(customer(name), route)) << length;
    EXPECT_FALSE(imports(customer(name.substr(1) + "b"), route)) << length;
    EXPECT_FALSE(imports(customer(name + "a"), route)) << length;
  }
}

TEST(Tenants, ArePartnersIfEachNamesTheOther) {
  const routing::Attributes route = route_of(customer("bank-7", {"hub"}));
  EXPECT_TRUE(imports(customer("hub", {"bank-7"}), route));
  EXPECT_TRUE(imports(customer("hub", {"bank-*"}), route));
  EXPECT_TRUE(imports(customer("hub", {"*"}), route));
  EXPECT_FALSE(imports(customer("hub"), route));
  EXPECT_FALSE(imports(customer("hub", {"bank", "florist-*"}), route));
}

TEST(Tenants, OnOneTargetAnnounceOnlyWhatTheImportPolicyGivesEach) {
  config::Router service = customer("service", {"*"});
  service.customer.vpn.import_policy = "whose";
  service.customer.policies.push_back({"whose", {{.match = {.tenants = {"acme", "shop-*"}}}}});
  EXPECT_TRUE(imports(service, route_of(customer("acme", {"*"}))));
  EXPECT_TRUE(imports(service, route_of(customer("shop-7", {"*"}))));
  EXPECT_FALSE(imports(service, route_of(customer("bank", {"*"}))));

  routing::Attributes of_another_vendor = via_ases({65001});
  of_another_vendor.add(target());
  EXPECT_FALSE(imports(service, of_another_vendor));
  service.customer.policies.back().terms[0].match.tenants = {""};
  EXPECT_TRUE(imports(service, of_another_vendor));
  EXPECT_FALSE(imports(service, route_of(customer("acme", {"*"}))));
}

// The route has all that a sandbox's has, which any router behind another vendor's PE can copy.
class NameFromElsewhere : public ::testing::Test, protected Sim {
 protected:
  static config::Router service() {
    config::Router router = customer("service", {"*"});
    router.site.core.sandbox_addresses = prefix("100.64.128.0/29");
    router.customer.vpn.import_policy = "whose";
    router.customer.policies.push_back({"whose", {{.match = {.tenants = {"acme"}}}}});
    return router;
  }

  NameFromElsewhere() : Sim(service()) {
    start();
    offer(*this, route_of(customer("acme", {"*"})));
  }

  void list(std::vector<Prefix> pools) {
    config.site.core.other_sandboxes = std::move(pools);
    reconfigure();
    settle();
  }
};

TEST_F(NameFromElsewhere, IsBelievedOnlyWhileItsNextHopIsInAPoolOfSandboxes) {
  EXPECT_FALSE(routes(kHost));
  list({prefix("100.64.128.8/29")});
  EXPECT_TRUE(routes(kHost));
  list({prefix("100.64.128.16/29")});
  EXPECT_FALSE(routes(kHost));
}

TEST_F(NameFromElsewhere, KeepsNoTunnelOpenOnceItIsNoLongerBelieved) {
  const Ipv4Address pe = ip("100.64.128.9").v4();
  list({prefix("100.64.128.8/29")});
  reflector(0).withdraw(kPrefix);
  settle();
  EXPECT_TRUE(table().known_pes().contains(Time{1s}, pe));
  list({});
  EXPECT_FALSE(table().known_pes().contains(Time{1s}, pe));
}

TEST(Tenants, CannotTakeTheRoutesOfOneThatNamesOnlyOthers) {
  const routing::Attributes route = route_of(customer("hub", {"bank", "shop-*"}));
  for (const char* name : {"bank", "shop-", "shop-12"})
    EXPECT_TRUE(imports(customer(name, {"*"}), route)) << name;
  for (const char* name : {"ban", "banker", "shop", "florist"})
    EXPECT_FALSE(imports(customer(name, {"*"}), route)) << name;
}

TEST(Tenants, CannotTakeTheRoutesOfOneThatNamesAllThePartnersThatItMay) {
  config::Router hub = customer(std::string(63, 'h'));
  hub.customer.vpn.backbone_filter.max_attribute_bytes = 900;
  std::vector<std::string> spokes(63);
  for (size_t n = 0; n < spokes.size(); ++n) spokes[n] = fmt::format("spoke-{}", n);
  hub.customer.vpn.export_targets = {target(4), target(5), target(6), target()};
  for (const auto each : hub.customer.vpn.export_targets)
    hub.customer.vpn.shared_targets.push_back({each, spokes});
  const routing::Attributes route = route_of(hub);
  EXPECT_TRUE(imports(customer("spoke-62", {"h*"}), route));
  EXPECT_FALSE(imports(customer("florist", {"h*"}), route));

  // As an earlier release may have stored it. Its partners crowd out no route that its filter passes.
  hub.customer.vpn.backbone_filter = {};
  routing::Attributes tagged = via_ases({65001});
  for (uint32_t n = 0; n < 480; ++n) tagged.add(config::Community{0x00010000 + n});
  EXPECT_TRUE(imports(customer("spoke-62", {"h*"}), route_of(hub, tagged)));
}

TEST(Tenants, CanHaveMorePartnersAndTargetsThanARouteCanName) {
  config::Router hub = customer(std::string(63, 'h'));
  std::vector<std::string> spokes(64);
  for (size_t n = 0; n < spokes.size(); ++n) spokes[n] = fmt::format("spoke-{}", n);
  hub.customer.vpn.export_targets.clear();
  for (int n = 0; n < 64; ++n) {
    hub.customer.vpn.export_targets.push_back(target(n));
    hub.customer.vpn.shared_targets.push_back({target(n), spokes});
  }
  const routing::Attributes route = route_of(upgraded(hub));
  EXPECT_TRUE(imports(customer("spoke-63", {"h*"}), route));
  EXPECT_FALSE(imports(customer("florist"), route));
}

TEST(Tenants, CannotTakeTheRoutesOfOneThatSharesTheTargetWithNobody) {
  config::Router bank = customer("bank");
  bank.customer.vpn.export_targets.push_back(target(9));
  bank.customer.vpn.shared_targets = {{target(9), {"*"}}};
  EXPECT_FALSE(imports(customer("florist", {"bank"}), route_of(bank)));
  EXPECT_FALSE(imports(customer("florist", {"*"}), route_of(bank)));
}

TEST(Tenants, CanShareATargetThatAPolicyAdds) {
  config::Router bank = customer("bank", {"hub"});
  bank.customer.vpn.export_targets = {target(9)};
  bank.customer.policies.push_back({"tag", {{.set = {.add_communities = {.extended = {target()}}}}}});
  bank.customer.vpn.export_policy = "tag";
  EXPECT_TRUE(imports(customer("hub", {"bank"}), route_of(bank)));
}

TEST(Tenants, TakeTheRoutesOfOtherVendorsAndOfSitesThatAreNotUpgraded) {
  routing::Attributes route = from_backbone();
  EXPECT_TRUE(imports(customer("bank"), route));
  route.add(extended("0xc050644080090000"));
  EXPECT_TRUE(imports(customer("bank"), route));
}

TEST(Tenants, ThatSharedATargetBeforeTheUpgradeStillDoButAdmitNoNewcomer) {
  const config::Router ams = upgraded(customer("acme-ams"));
  EXPECT_TRUE(imports(ams, route_of(upgraded(customer("acme-fra")))));
  EXPECT_FALSE(imports(ams, route_of(customer("florist"))));
  EXPECT_FALSE(imports(customer("florist"), route_of(ams)));

  config::Router older = customer("florist");
  older.customer.vpn = {.import_targets = {target(9)}, .export_targets = {target(9)}};
  older = upgraded(older);
  older.customer.vpn.import_targets = older.customer.vpn.export_targets = {target(9), target()};
  EXPECT_FALSE(imports(ams, route_of(older)));
  EXPECT_FALSE(imports(older, route_of(ams)));
}

// Sites of different releases read each other's marks.
TEST(TenantMark, HasAFixedEncoding) {
  EXPECT_THAT(route_of(upgraded(customer("florist", {"*"}))).extended_communities,
              IsSupersetOf({extended("0xc05100666c6f7269"), extended("0xc051017374000000"),
                            extended("0xc052039828b68cf6")}));
}

TEST(TenantMark, CannotBeForgedByARouterOrAPolicy) {
  const routing::Attributes banks = route_of(upgraded(customer("bank", {"*"})));
  routing::Attributes forged = via_ases({65001});
  forged.extended_communities = banks.extended_communities;
  config::Router florist = customer("florist");
  const routing::Attributes honest = route_of(florist);
  EXPECT_EQ(route_of(florist, forged), honest);

  florist.customer.policies.push_back(
      {"forge", {{.set = {.add_communities = {.extended = {extended("0xc0510062616e6b00")}}}}}});
  florist.customer.vpn.export_policy = "forge";
  EXPECT_EQ(route_of(florist), honest);
}

TEST(TenantMark, IsSeenNeitherByARouterNorInTheTable) {
  Sim sim(customer("hub", {"*"}));
  sim.start();
  offer(sim, route_of(customer("bank", {"hub"})));
  EXPECT_THAT(sim.ce(1).route(kPrefix).attributes.extended_communities, IsEmpty());
  const auto shown = sim.table().read_part(prefix(kPrefix), {.bytes = 4096});
  ASSERT_TRUE(shown);
  EXPECT_THAT(shown->route.paths.at(0).received.extended_communities, ElementsAre(target()));
}

TEST(TenantMark, ThatIsDamagedIsAStrangers) {
  for (const char* extra : {"0xc05100666c6f7269", "0xc051ff666c6f7269", "0xc05102666c6f7269"}) {
    routing::Attributes route = route_of(customer("bank"));
    route.add(extended(extra));
    EXPECT_FALSE(imports(customer("bank"), route)) << extra;
    std::ranges::reverse(route.extended_communities);
    EXPECT_FALSE(imports(customer("bank"), route)) << extra;
  }
}

TEST(RefusedRoute, IsReportedThroughAMoveUntilItIsWithdrawnAndIsNotKept) {
  Sim sim(customer("bank"));
  sim.start();
  offer(sim, route_of(customer("florist")));
  sim.move();
  EXPECT_EQ(sim.table().routes(), 0);
  const auto refused = sim.speaker().session_states().refused;
  ASSERT_TRUE(refused);
  EXPECT_EQ(refused->tenant, "florist");
  EXPECT_EQ(refused->prefix, prefix(kPrefix));
  EXPECT_EQ(refused->target, target());

  sim.reflector(0).withdraw(kPrefix);
  sim.settle();
  EXPECT_FALSE(sim.speaker().session_states().refused);
}

TEST(Partnership, EndsAndBeginsByConfigAfterAMoveWithNoReset) {
  const routing::Attributes route = route_of(customer("florist", {"bank"}));
  Sim sim(customer("bank", {"florist"}));
  sim.start();
  offer(sim, route);
  ASSERT_TRUE(sim.ce(1).has(kPrefix));
  sim.move();
  const auto shared = std::exchange(sim.config.customer.vpn.shared_targets, {});
  sim.reconfigure();
  EXPECT_FALSE(sim.ce(1).has(kPrefix));
  EXPECT_FALSE(sim.routes(kHost));

  sim.reflector(0).refreshes.clear();
  sim.config.customer.vpn.shared_targets = shared;
  sim.reconfigure();
  ASSERT_THAT(sim.reflector(0).refreshes, Contains(AfiSafi::vpnv4));
  offer(sim, route);
  EXPECT_TRUE(sim.ce(1).has(kPrefix));
  EXPECT_EQ(sim.reflector(0).sessions, 1);
}

// The RDs under which the reflector holds our one prefix. It must never be left with none.
std::set<std::string> rds_at(const FakeRouter& reflector) {
  std::set<std::string> rds;
  for (const Buffer& body : reflector.updates) {
    Update update;
    EXPECT_FALSE(decode_update(body, {reflector.open.families, true, true}, update));
    for (const NlriList& nlri : update.withdrawn) {
      nlri.for_each_run([&](VpnTag tag, std::span<const Prefix>) {
        rds.erase(config::to_string(tag.rd));
        EXPECT_THAT(rds, Not(IsEmpty()));
      });
    }
    for (const Announcement& routes : update.announced)
      routes.nlri.for_each_run(
          [&](VpnTag tag, std::span<const Prefix>) { rds.insert(config::to_string(tag.rd)); });
  }
  return rds;
}

TEST(CollidingRd, IsLeftToAStrangerButSharedWithinAVpn) {
  Sim sim(customer("bank", {"partner"}));
  sim.start();
  sim.ce(0).announce("203.0.113.0/24");
  sim.reflector(0).tag.rd = *sim.config.customer.identity.rd;
  for (const auto& route :
       {from_backbone(), route_of(customer("bank")), route_of(customer("partner", {"bank"}))})
    offer(sim, route);
  EXPECT_THAT(rds_at(sim.reflector(0)), ElementsAre("64500:7"));

  sim.before_step = [&] { sim.move(); };
  offer(sim, route_of(customer("florist")));
  EXPECT_THAT(rds_at(sim.reflector(0)), ElementsAre("100.64.128.1:0"));
  EXPECT_EQ(sim.peer(sim.reflector(0))["replacement_rd"], "100.64.128.1:0");
  EXPECT_EQ(sim.reflector(0).sessions, 1);
}

}  // namespace
}  // namespace perch::bgp::testing
