// The paths that ASBRs give a prefix.

#include <gmock/gmock.h>

#include "config/asbrs.h"
#include "fixtures.h"
#include "routing/claimed_tenant.h"

namespace perch::routing::testing {
namespace {

using ::testing::ElementsAre;

constexpr ExtendedCommunity kCrossing{0x0002'fbf4'0000'0001};
constexpr ExtendedCommunity kInner{0x0002'fbf4'0000'0002};

Ipv4Address asbr(uint32_t number) { return {0x64400000 + number}; }

class AsbrPaths : public ::testing::Test {
 protected:
  static ImportRules rules(std::initializer_list<uint32_t> asbrs) {
    ImportRules rules{.policy = Policy::accept_all(), .targets = {{kCrossing, kInner}}};
    for (const uint32_t number : asbrs) rules.asbrs.push_back({asbr(number), {kCrossing}});
    return rules;
  }

  static ImportRules rules_of(const Policy& policy) {
    return {.policy = policy, .sandbox_pools = {prefix("0.0.0.0/0")}};
  }

  static config::RouteDistinguisher rd_of(uint32_t by, uint64_t rd) {
    return config::rd_by_way_of(asbr(by), config::RouteDistinguisher{rd});
  }

  void announce(uint32_t by, config::RouteDistinguisher rd, size_t path_length = 1,
                ExtendedCommunity target = kCrossing) {
    Attributes attributes;
    for (size_t i = 0; i < path_length; ++i) attributes.as_path.prepend(64600);
    attributes.add(target);
    const Via via{rd, {NextHop::Kind::backbone, IpAddress::from(asbr(by)), {}, config::Label{100 + by}}};
    table.announce(border, via, attributes, {&route, 1});
  }

  // Each next hop's number, negative for a backup.
  std::vector<int> hops() const {
    std::vector<int> numbers;
    for (const NextHop& hop : table.lookup(route.address)) {
      EXPECT_EQ(raw(hop.label) - 100, hop.address.octets[3]);
      numbers.push_back(hop.is_backup ? -hop.address.octets[3] : hop.address.octets[3]);
    }
    return numbers;
  }

  Table table;
  PeerId border = table.add_peer(address("100.64.9.1"), Protocol::ibgp, rules({1, 2, 3}));
  Prefix route = prefix("10.0.0.0/24");
};

TEST_F(AsbrPaths, TheBestByAnotherIsTheBackupHoweverManyThereAre) {
  for (size_t length = 1; length <= 6; ++length) announce(1, rd_of(1, length), length);
  EXPECT_THAT(hops(), ElementsAre(1));
  announce(3, rd_of(3, 1), 9);
  EXPECT_THAT(hops(), ElementsAre(1, -3));
  announce(2, rd_of(2, 1), 8);
  EXPECT_THAT(hops(), ElementsAre(1, -2));
  table.withdraw(border, rd_of(2, 1), {&route, 1});
  EXPECT_THAT(hops(), ElementsAre(1, -3));
  EXPECT_THAT(table.lookup_from_backbone(route.address, asbr(1), {&kCrossing, 1}).next_hops,
              ::testing::IsEmpty());
}

TEST_F(AsbrPaths, ATenantsNameKeepsThemOutButLetsNoneIn) {
  const auto is_accepted = [&](std::vector<config::Term> terms, config::RouteDistinguisher rd = rd_of(1, 1)) {
    const Policy policy(Policy::Definition{.terms = std::move(terms)});
    const Via via{.rd = rd, .tenant_mark = Shared(TenantMark{"north"})};
    return policy.accepts(
        policy.decide(narrow_import(rules_of(policy), Family::ipv4, {}, {}, via, Protocol::ibgp), route));
  };
  const auto term = [](std::vector<std::string> tenants, config::Action action = config::Action::accept) {
    return config::Term{.match = {.tenants = std::move(tenants)}, .action = action};
  };
  EXPECT_TRUE(is_accepted({term({"north"})}, {}));
  EXPECT_FALSE(is_accepted({term({"north"})}));
  EXPECT_FALSE(is_accepted({term({""})}));
  EXPECT_TRUE(is_accepted({term({"north", ""})}));
  for (const char* name : {"north", ""}) {
    EXPECT_TRUE(is_accepted({term({name}), term({})}));
    EXPECT_FALSE(is_accepted({term({name}, config::Action::reject), term({})}));
  }
}

// Every policy of three such terms, against the plain policy run once under each name.
TEST_F(AsbrPaths, ATenantsNameChangesNothingOnARouteThatGetsIn) {
  using enum config::Action;
  const Prefix other = Prefix::parse("198.51.100.0/24").value();
  std::vector<config::Term> kinds;
  for (const std::vector<std::string>& tenants : {std::vector<std::string>{}, {""}, {"north"}}) {
    for (const config::Action action : {next, accept, reject}) {
      kinds.push_back({.match = {.tenants = tenants}, .action = action});
      kinds.push_back(kinds.back());
      kinds.back().match.prefixes.push_back({route, route.length, route.length});
    }
  }
  const Via via{.rd = rd_of(1, 1), .tenant_mark = Shared(TenantMark{"north"})};
  const size_t count = kinds.size();
  for (size_t n = 0; n < count * count * count; ++n) {
    const Policy policy(
        Policy::Definition{.terms = {kinds[n % count], kinds[n / count % count], kinds[n / count / count]}});
    const Policy::Terms narrowed = narrow_import(rules_of(policy), Family::ipv4, {}, {}, via, Protocol::ibgp);
    for (const Prefix& prefix : {route, other}) {
      const auto as = [&](std::string_view tenant) {
        return policy.decide(policy.narrow(Family::ipv4, {}, {}, tenant, Protocol::ibgp), prefix);
      };
      const Policy::Terms matched =
          policy.decide(narrowed, policy.depends_on_prefix(narrowed) ? prefix : Prefix{});
      ASSERT_EQ(matched, as(policy.accepts(as("north")) ? "" : "north")) << n;
    }
  }
}

TEST_F(AsbrPaths, EqualOnesShareTheRds) {
  int by_first = 0;
  for (uint64_t rd = 0; rd < 200; ++rd) {
    for (const uint32_t by : {1, 2}) announce(by, rd_of(by, rd));
    EXPECT_THAT(hops(), ::testing::AnyOf(ElementsAre(1, -2), ElementsAre(2, -1)));
    by_first += hops().front() == 1;
    for (const uint32_t by : {1, 2}) table.withdraw(border, rd_of(by, rd), {&route, 1});
  }
  EXPECT_NEAR(by_first, 100, 25);
}

TEST_F(AsbrPaths, TwoThatShareAPrefixNeedNoBackup) {
  table.configure({.max_paths = 2});
  for (const uint32_t by : {1, 2}) announce(by, rd_of(by, 1));
  EXPECT_THAT(hops(), ::testing::UnorderedElementsAre(1, 2));
}

TEST_F(AsbrPaths, OnlyItsOwnWordByATargetThatCrossesLeadsToOne) {
  announce(1, config::RouteDistinguisher{1});
  announce(1, rd_of(2, 2));
  announce(4, rd_of(4, 3));
  announce(1, rd_of(1, 4), 1, kInner);
  EXPECT_EQ(table.routes(), 0);
}

TEST_F(AsbrPaths, OneThatTheConfigRemovesIsNoLongerAKnownPe) {
  announce(1, rd_of(1, 1));
  table.configure({});
  table.set_import_rules(border, rules({2}));
  while (table.has_work()) table.work();
  EXPECT_EQ(table.routes(), 0);
  EXPECT_FALSE(table.known_pes().contains(Time{1s}, asbr(1)));
}

}  // namespace
}  // namespace perch::routing::testing
