// Which last routes a change of config takes away.

#include "io/tables/route_sources.h"

#include "../fib/restarted_gate.h"
#include "config/schema.h"
#include "io/tables/key_effects.h"

namespace perch::io {
namespace {

using fib::by_pe;
using fib::by_router;
using test::ip;
using test::prefix;

template <class T>
void expect_all_keys_listed() {
  if constexpr (config::kIsOptional<T> || config::kIsList<T>) {
    expect_all_keys_listed<typename T::value_type>();
  } else if constexpr (config::HasSchema<T>) {
    config::for_each_key<T>([](const auto& key) {
      const std::optional<KeyEffect> effect = listed_effect(config::Schema<T>::kName, key.name);
      EXPECT_TRUE(effect) << "say in io/tables/key_effects.cc which routes a change of "
                          << config::Schema<T>::kName << "." << key.name << " may take away";
      if (effect == KeyEffect::nested)
        expect_all_keys_listed<std::remove_cvref_t<decltype(std::declval<T>().*key.member)>>();
    });
  } else {
    ADD_FAILURE() << "a key is listed as nested, but has no keys";
  }
}

TEST(KeyEffects, AreListedForEveryKey) {
  expect_all_keys_listed<config::Customer>();
  expect_all_keys_listed<config::Site>();
}

constexpr config::ExtendedCommunity kTarget{0x0002fbf400000001};
constexpr config::ExtendedCommunity kOtherTarget{0x0002fbf400000002};

class ChangeInARecovery : public testing::Test {
 protected:
  ChangeInARecovery() {
    config.revision = Revision{1};
    config.site.borders.emplace().internet_targets = {
        config::ExtendedCommunity{11}, config::ExtendedCommunity{12}, config::ExtendedCommunity{13}};
    customer.name = "bank";
    customer.internet = config::Internet::full;
    customer.vpn.import_targets = {kTarget};
    customer.vpn.shared_targets = {{kTarget, {"florist", "shop"}}};
    customer.vpn.extranet_targets = std::vector{kTarget};
    customer.neighbours = {{ip("192.0.2.2"), 65001}, {ip("192.0.2.3"), 65002}, {ip("198.51.100.2"), 65003}};
    customer.neighbours[2].blackhole = true;
    customer.static_routes = {{prefix("10.4.0.0/16"), {ip("192.0.2.2")}}, {prefix("10.5.0.0/16")}};
    sources.configure(config);
  }

  // The names of the last routes that go when the gate gets `config`.
  std::string takes() {
    const std::vector<std::pair<std::string, fib::NextHop>> routes{
        {"west", by_router("192.0.2.2", fib::kWest)},
        {"beside", by_router("192.0.2.3", fib::kWest)},
        {"third-party", by_router("192.0.2.9", fib::kWest)},
        {"east", by_router("198.51.100.2", fib::kEast)},
        {"static", by_router("192.0.2.2", fib::kWest)},
        {"discard", {}},
        {"blackhole", {}},
        {"vpn", by_pe("100.64.0.7")},
        {"internet", by_pe("100.64.0.9", /*is_internet=*/true)}};
    fib::RestartedGate gate;
    for (size_t i = 0; i < routes.size(); ++i)
      gate.publish(fmt::format("10.{}.0.0/16", i), {routes[i].second});
    gate.apply({.neighbours = resolved});
    gate.vrf().begin_overlay();

    config.revision = Revision{raw(config.revision) + 1};
    sources.configure(config);
    const std::optional<fib::Forbidden> forbidden = sources.forbidden_since(Revision{1});
    if (!forbidden) return "all";
    gate.vrf().remove_last_routes(*forbidden);
    gate.settle();
    std::string taken;
    for (size_t i = 0; i < routes.size(); ++i) {
      if (gate.next_hops(fmt::format("10.{}.0.1", i)) == "none")
        taken += (taken.empty() ? "" : " ") + routes[i].first;
    }
    return taken;
  }

  void resolve(std::string_view address, uint8_t station) {
    resolved.push_back(
        {fib::kWest, ip(address), fib::Neighbour::State::reachable, {{2, 0, 0, 0, 7, station}}});
  }

  std::vector<fib::Neighbour> resolved;
  config::Router config = fib::config_of(1);
  config::Customer& customer = config.customer;
  RouteSources sources;
};

using NewCircuitAtTheGate = ChangeInARecovery;

TEST_F(NewCircuitAtTheGate, IsDarkUntilTheTableIsThroughAllThatWasTakenAwayBeforeIt) {
  const auto add_circuit = [&](uint32_t vni) {
    customer.circuits.push_back({.vni = Vni{vni}});
    config.revision = Revision{raw(config.revision) + 1};
    sources.configure(config);
  };
  add_circuit(902);
  EXPECT_TRUE(sources.dark_circuits(Revision{1}).empty());
  customer.vpn.import_targets = {kOtherTarget};
  add_circuit(903);
  add_circuit(904);
  EXPECT_EQ(sources.dark_circuits(Revision{2}), (std::vector{Vni{903}, Vni{904}}));
  EXPECT_TRUE(sources.dark_circuits(Revision{3}).empty());
  EXPECT_EQ(sources.dark_circuits(Revision{}).size(), customer.circuits.size())
      << "it never saw those configs";
}

TEST_F(ChangeInARecovery, ThatUnlistsSandboxesTakesTheVpnsRoutesIfAPolicyHeedsTenants) {
  config.site.core.sandbox_addresses = prefix("100.64.128.0/17");
  customer.policies = {{"whose", {{.match = {.tenants = {"florist"}}}}}};
  customer.vpn.import_policy = "whose";
  config.site.core.other_sandboxes = {prefix("100.65.128.0/17")};
  sources = {};
  sources.configure(config);
  config.site.core.other_sandboxes.push_back(prefix("100.66.128.0/17"));
  EXPECT_EQ(takes(), "");
  config.site.core.other_sandboxes.clear();
  EXPECT_EQ(takes(), "vpn");
}

TEST_F(ChangeInARecovery, ThatListsTheSameSandboxesOtherwiseTakesNothing) {
  config.site.core.sandbox_addresses = prefix("100.64.128.0/17");
  customer.policies = {{"whose", {{.match = {.tenants = {"florist"}}}}}};
  customer.vpn.import_policy = "whose";
  std::vector<Prefix>& pools = config.site.core.other_sandboxes;
  pools = {prefix("100.65.128.0/18")};
  sources = {};
  sources.configure(config);
  pools = {prefix("100.65.128.0/17")};
  EXPECT_EQ(takes(), "");
  pools = {prefix("100.65.128.0/18"), prefix("100.65.192.0/19"), prefix("100.65.224.0/19")};
  EXPECT_EQ(takes(), "");
  pools[0] = prefix("100.65.128.0/19");
  EXPECT_EQ(takes(), "vpn");
}

TEST_F(ChangeInARecovery, ThatUnlistsSandboxesTakesNothingForAPolicyThatIsNotInUse) {
  config.site.core.sandbox_addresses = prefix("100.64.128.0/17");
  customer.policies = {{"unused", {{.match = {.tenants = {"florist"}}}}}};
  config.site.core.other_sandboxes = {prefix("100.65.128.0/17")};
  sources = {};
  sources.configure(config);
  config.site.core.other_sandboxes.clear();
  customer.policies.clear();
  EXPECT_EQ(takes(), "");
}

TEST_F(ChangeInARecovery, ThatOnlyAddsTakesNothing) {
  customer.description = "new";
  customer.vpn.import_targets.push_back(kOtherTarget);
  customer.vpn.shared_targets[0].with.emplace_back("baker");
  customer.neighbours.push_back({ip("192.0.2.4"), 65004});
  customer.static_routes.push_back({prefix("10.99.0.0/16")});
  EXPECT_EQ(takes(), "");
}

TEST_F(ChangeInARecovery, OfANeighbourSparesAnotherRoutersSecondAddress) {
  resolve("192.0.2.2", 1);
  resolve("192.0.2.9", 1);
  customer.neighbours[1].shutdown = true;
  EXPECT_EQ(takes(), "beside");
}

TEST_F(ChangeInARecovery, OfOneOfARoutersSessionsTakesItsSecondAddress) {
  for (const char* address : {"192.0.2.2", "192.0.2.3", "192.0.2.9"}) resolve(address, 1);
  customer.neighbours[1].shutdown = true;
  EXPECT_EQ(takes(), "beside third-party");
}

TEST_F(ChangeInARecovery, OfAPartnerTakesTheVpnsRoutes) {
  customer.vpn.shared_targets[0].with.pop_back();
  EXPECT_EQ(takes(), "vpn");
}

TEST_F(ChangeInARecovery, OfAnExtranetTakesTheVpnsRoutes) {
  customer.vpn.extranet_targets.reset();
  EXPECT_EQ(takes(), "vpn");
}

TEST_F(ChangeInARecovery, OfTheTenantTakesTheBackbonesRoutes) {
  customer.tenant = "other";
  EXPECT_EQ(takes(), "vpn internet");
}

TEST_F(ChangeInARecovery, OfAnInternetTargetTakesTheInternetsRoutes) {
  config.site.borders.value().internet_targets.value().defaults = kOtherTarget;
  EXPECT_EQ(takes(), "internet");
}

TEST_F(ChangeInARecovery, OfANeighbourSparesTheOthersRoutes) {
  customer.neighbours[0].shutdown = true;
  EXPECT_EQ(takes(), "west third-party");
  customer.neighbours.pop_back();
  EXPECT_EQ(takes(), "west third-party east blackhole");
}

TEST_F(ChangeInARecovery, OfMultihopTakesThatNeighboursRoutes) {
  customer.neighbours[1].multihop = 2;
  EXPECT_EQ(takes(), "beside third-party");
}

TEST_F(ChangeInARecovery, OfStaticRoutesTakesOnlyThose) {
  customer.static_routes.clear();
  EXPECT_EQ(takes(), "static discard");
}

// All neighbours accept a list with the routes "west", "beside" and "third-party", and then all else.
class PolicyChangeInARecovery : public ChangeInARecovery {
 protected:
  PolicyChangeInARecovery() {
    customer.prefix_lists = {{"ours", {only("10.0.0.0/16"), only("10.1.0.0/16"), only("10.2.0.0/16")}}};
    customer.policies = {{"in", {{.match = {.prefix_list = "ours"}}, {.set = {.local_pref = 50}}}}};
    for (config::Neighbour& peer : customer.neighbours) peer.import_policy = "in";
    sources = {};
    sources.configure(config);
  }

  static config::PrefixRange only(std::string_view text) { return {prefix(text), 16, 16}; }

  void reject(const config::Match& match) {
    std::vector<config::Term>& terms = customer.policies[0].terms;
    terms.insert(terms.begin(), {.match = match, .action = config::Action::reject});
  }
};

TEST_F(PolicyChangeInARecovery, TakesOnlyWhatANewTermCanMatch) {
  reject({.prefixes = {only("10.60.0.0/16")}});
  EXPECT_EQ(takes(), "");
  reject({.prefixes = {{prefix("10.0.0.0/8"), 17, 32}}});
  EXPECT_EQ(takes(), "");
  reject({.prefixes = {only("10.1.0.0/16"), only("10.6.0.0/16"), only("10.7.0.0/16")}});
  EXPECT_EQ(takes(), "beside blackhole");
  reject({.prefixes = {{prefix("10.2.0.0/15"), 15, 24}}});
  EXPECT_EQ(takes(), "beside third-party east blackhole");
}

TEST_F(PolicyChangeInARecovery, TakesOnlyWhatAListGainsOrLoses) {
  customer.prefix_lists[0].prefixes.push_back(only("10.60.0.0/16"));
  EXPECT_EQ(takes(), "");
  std::erase(customer.prefix_lists[0].prefixes, only("10.1.0.0/16"));
  EXPECT_EQ(takes(), "beside");
}

TEST_F(PolicyChangeInARecovery, TakesAllThatAChangedTermMatches) {
  customer.policies[0].terms[0].action = config::Action::reject;
  EXPECT_EQ(takes(), "west beside third-party");
}

TEST_F(PolicyChangeInARecovery, TakesAllOfItsNeighboursIfATermNamesNoPrefix) {
  reject({.as_path = "_64999_"});
  EXPECT_EQ(takes(), "west beside third-party east blackhole");
}

TEST_F(PolicyChangeInARecovery, TakesAllOfItsNeighboursIfAListIsTooLongToKeep) {
  customer.prefix_lists[0].prefixes.resize(kMostRangesKept + 1, only("10.60.0.0/16"));
  EXPECT_EQ(takes(), "west beside third-party east blackhole");
}

TEST_F(PolicyChangeInARecovery, SparesNothingOfANeighbourThatHasChangedOtherwise) {
  reject({.prefixes = {only("10.60.0.0/16")}});
  ++customer.neighbours[2].asn;
  EXPECT_EQ(takes(), "east blackhole");
  reject({.prefixes = {only("10.61.0.0/16")}});
  EXPECT_EQ(takes(), "east blackhole");
}

TEST_F(ChangeInARecovery, OfTheSitesAsTakesAll) {
  ++config.site.asn;
  EXPECT_EQ(takes(), "all");
}

TEST_F(ChangeInARecovery, WhoseDetailsAreForgottenTakesAll) {
  customer.static_routes.clear();
  ASSERT_EQ(takes(), "static discard");
  sources.forget_details_through(config.revision);
  EXPECT_EQ(takes(), "all");
}

}  // namespace
}  // namespace perch::io
