#include "configs.h"

#include "config/cost.h"
#include "config/validate.h"
#include "frames.h"

namespace perch::cost_fuzz {
namespace {

using test::ip;

bool is_accepted(const config::Customer& customer) {
  return !config::validate(customer) && !config::check_cost(customer);
}

std::vector<Endpoint> switches(size_t count) {
  std::vector<Endpoint> all;
  for (uint32_t i = 0; i < count; ++i) all.push_back({{ip("198.51.100.1").v4().value + i}, 4789});
  return all;
}

// Each size is multiplied by `scale`, so that the same draws can be made smaller until they are accepted.
class FilterWriter {
 public:
  FilterWriter(Dice dice, double scale, config::Customer& customer)
      : dice_(dice), scale_(scale), customer_(customer) {}

  void run() {
    customer_.prefix_lists.clear();
    customer_.policies.resize(1);
    customer_.static_routes.clear();
    customer_.acls.clear();
    for (const auto add : {&FilterWriter::add_lists, &FilterWriter::add_policies,
                           &FilterWriter::add_static_routes, &FilterWriter::add_acls}) {
      Dice part(dice_.next());
      if (part.chance(add == &FilterWriter::add_policies ? 0.8 : 0.3)) (this->*add)(part);
    }
    attach_policies(dice_);
  }

 private:
  [[nodiscard]] size_t scaled(size_t size) const {
    return static_cast<size_t>(std::ceil(static_cast<double>(size) * scale_));
  }

  static std::vector<config::PrefixRange> ranges(Dice& dice, size_t count) {
    const Shape shape = draw_shape(dice);
    const auto first = static_cast<uint32_t>(dice.below(4));
    const auto stride = static_cast<uint32_t>(1 + dice.below(3));
    std::vector<config::PrefixRange> all;
    for (uint32_t i = 0; i < count; ++i) {
      const Prefix prefix = prefix_of(shape, first + stride * i);
      all.push_back({prefix, prefix.length,
                     static_cast<uint8_t>(address_bits(prefix.family()) - (prefix.length < 32 ? i % 2 : 0))});
    }
    return all;
  }

  void add_lists(Dice& dice) {
    const size_t lists = dice.size(dice.one_of({2, 1024}));
    const size_t entries = scaled(dice.size(100'000 / (lists + 1)));
    while (customer_.prefix_lists.size() < scaled(lists)) {
      customer_.prefix_lists.push_back(
          {fmt::format("list-{}", customer_.prefix_lists.size()), ranges(dice, entries)});
    }
  }

  static config::Communities communities(Dice& dice, size_t count) {
    config::Communities drawn;
    for (uint32_t i = 0; i < count; ++i)
      drawn.standard.push_back(config::Community(200 << 16 | dice.below(50'000)));
    return drawn;
  }

  static std::string pattern(Dice& dice) {
    const uint64_t asn = 100 + dice.below(60'000);
    switch (dice.below(8)) {
      case 0:
        return fmt::format("1.{{{}}}7$", 1 + dice.below(6));
      case 1:
        return fmt::format("^([0-9]+_)*{}_.*_{}$", asn, asn + 1);
      default:
        return fmt::format("_{}_", asn);
    }
  }

  // Its terms seldom end the policy, so a route goes through them all.
  config::Term term(Dice& dice, uint64_t kind, size_t width) const {
    config::Term term{.action = config::Action::reject};
    if (kind == 0) term.match.as_path = pattern(dice);
    if (kind == 1) term.match.communities = communities(dice, width);
    if (kind < 2) return term;
    term.action = config::Action::next;
    if (kind == 2 || customer_.prefix_lists.empty()) {
      term.match.prefixes = ranges(dice, width);
    } else {
      term.match.prefix_list = customer_.prefix_lists[dice.below(customer_.prefix_lists.size())].name;
    }
    term.set.med = dice.below(1000);
    if (kind == 4) term.set.add_communities = communities(dice, width);
    return term;
  }

  void add_policies(Dice& dice) {
    const size_t policies = dice.size(dice.one_of({2, 1023}));
    const uint64_t kinds = 1 + dice.below(31);
    const size_t terms = dice.size(std::max<size_t>(std::min<size_t>(2000 / policies, 1020), 2));
    const size_t width = dice.size(64);
    while (customer_.policies.size() <= scaled(policies)) {
      config::Policy policy{fmt::format("policy-{}", customer_.policies.size())};
      for (uint64_t kind = 0; policy.terms.size() < scaled(terms); kind = (kind + 1) % 5) {
        if ((kinds >> kind & 1) != 0) policy.terms.push_back(term(dice, kind, width));
      }
      policy.terms.emplace_back();
      customer_.policies.push_back(std::move(policy));
    }
  }

  void add_static_routes(Dice& dice) {
    const size_t hops = dice.chance(0.3) ? 0 : dice.size(64);
    const size_t routes = scaled(dice.size(10'000 / (1 + hops / 4)));
    const Shape shape = dice.one_of({Shape::dense, Shape::scattered, Shape::clustered_ipv6});
    for (uint32_t i = 0; i < routes; ++i) {
      config::StaticRoute route{prefix_of(shape, i)};
      for (uint32_t hop = 0; hop < hops; ++hop)
        route.via.push_back(address_on(0, 2 + (i * hops + hop) % 2000, route.prefix.family()));
      customer_.static_routes.push_back(std::move(route));
    }
  }

  void add_acls(Dice& dice) {
    const size_t acls = dice.size(dice.one_of({64, 1024}));
    const size_t rules = dice.size(acls > 64 ? 64 : 1024);
    const config::AclRule rule{.source = prefix_of(Shape::sparse_ipv6, 1),
                               .destination = prefix_of(Shape::sparse_ipv6, 2)};
    while (customer_.acls.size() < scaled(acls))
      customer_.acls.push_back({fmt::format("acl-{}", customer_.acls.size()), std::vector(rules, rule)});
  }

  void attach_policies(Dice& dice) {
    const auto some = [&](double chance) {
      const size_t drawn = 1 + dice.below(1024);
      const size_t others = customer_.policies.size() - 1;
      return customer_.policies[dice.chance(chance) && others > 0 ? 1 + drawn % others : 0].name;
    };
    const double imports = dice.one_of({0.0, 0.5, 1.0});
    const double exports = dice.one_of({0.0, 0.5, 1.0});
    for (config::Neighbour& neighbour : customer_.neighbours) {
      neighbour.import_policy = some(imports);
      neighbour.export_policy = some(exports);
    }
    customer_.vpn.import_policy = some(imports);
    customer_.vpn.export_policy = some(exports);
    customer_.max_paths = static_cast<uint8_t>(dice.size(64));
  }

  Dice dice_;
  double scale_;
  config::Customer& customer_;
};

}  // namespace

void lay_out(const Topology& topology, config::Customer& customer) {
  customer.circuits.clear();
  customer.neighbours.clear();
  for (uint32_t n = 0; n < topology.circuits; ++n) {
    config::Circuit& circuit = customer.circuits.emplace_back(config::Circuit{
        .name = fmt::format("circuit-{}", n), .vni = Vni{100 + n}, .switches = switches(topology.switches)});
    for (size_t pair = 0; pair < topology.addresses; ++pair) {
      circuit.addresses.push_back({address_on(n + 1024 * pair, 1, Family::ipv4), 21});
      circuit.addresses.push_back({address_on(n + 1024 * pair, 1, Family::ipv6), 64});
    }
  }
  for (uint32_t n = 0; n < topology.neighbours; ++n) {
    customer.neighbours.push_back(
        {.address = address_on(n % topology.circuits, 2 + n / topology.circuits, Family::ipv4),
         .asn = 1000 + n,
         .families = {Family::ipv4, Family::ipv6},
         .import_policy = "all",
         .export_policy = "all",
         .md5_password = topology.signs ? "secret" : ""});
  }
}

config::Router bare_router() {
  config::Router router{.id = CustomerId{1}, .revision = Revision{1}};
  router.site = {.name = "site",
                 .number = 1,
                 .asn = kSiteAsn,
                 .reflectors = {ip("100.64.0.1").v4(), ip("100.64.0.2").v4()}};
  router.site.core = {.vni = Vni{1},
                      .switches = switches(1),
                      .subnet = test::prefix("100.64.0.0/16"),
                      .sandbox_addresses = test::prefix("100.64.128.0/24"),
                      .gateways = router.site.reflectors};

  config::Customer& customer = router.customer;
  customer.name = "hostile";
  customer.identity = {ip("100.64.128.1").v4(), test::mac(1), config::RouteDistinguisher{0xfbf400000001},
                       config::Label{100}};
  customer.vpn = {.import_targets = {kTarget}, .export_targets = {kTarget}};
  customer.policies = {{"all", {config::Term{}}}};
  customer.limits.control_pps = 10'000'000;
  return router;
}

config::Router draw_router(Dice& dice) {
  config::Router router = bare_router();
  if (dice.chance(0.3)) router.site.bmp = {ip("100.64.0.9").v4()};
  config::Customer& customer = router.customer;
  customer.limits.memory_mb = dice.one_of({8, 16, 64, 512});

  Topology topology{.neighbours = 1 + dice.size(dice.one_of({4, 30, 1023})),
                    .circuits = dice.size(dice.one_of({4, 1024})),
                    .addresses = dice.chance(0.2) ? dice.size(8) : 1,
                    .switches = dice.chance(0.2) ? dice.size(256) : 1,
                    .signs = dice.chance(0.2)};
  for (lay_out(topology, customer); !is_accepted(customer); lay_out(topology, customer)) {
    topology.neighbours -= topology.neighbours / 10;
    topology.circuits -= topology.circuits / 10;
  }
  return router;
}

void draw_filters(Dice& dice, config::Customer& customer) {
  const Dice draws(dice.next());
  const config::Customer before = customer;
  for (double scale = 1; scale > 0.001; scale *= 0.85) {
    FilterWriter(draws, scale, customer).run();
    if (is_accepted(customer)) return;
  }
  customer = before;
}

IpAddress address_on(size_t circuit, uint32_t host, Family family) {
  if (family == Family::ipv4)
    return IpAddress::from(Ipv4Address{static_cast<uint32_t>(10 << 24 | circuit << 11 | host)});
  return ip(fmt::format("fd00:{:x}::{:x}", circuit, host));
}

Prefix prefix_of(Shape shape, uint32_t index) {
  if (shape == Shape::dense) return {IpAddress::from(Ipv4Address{(0x140000 + index) << 8}), 24};
  if (shape == Shape::scattered)
    return {IpAddress::from(Ipv4Address{1U << 31 | (index * 2'654'435'761U & 0x3fffffff)}), 32};
  if (shape == Shape::short_ipv4) return {IpAddress::from(Ipv4Address{(0x1400 + index % 0x4000) << 16}), 16};

  // Nine prefixes that differ only in their last octet need a node of the trie for each of the others.
  const uint32_t cluster = shape == Shape::clustered_ipv6 ? index / 9 : index;
  IpAddress address{Family::ipv6};
  store_be(address.octets.data(), uint64_t{0x20} << 56 | mix(cluster) >> 8);
  store_be(address.octets.data() + 8, mix(~uint64_t{cluster}) << 8 | index % 9);
  return {address, 128};
}

Shape draw_shape(Dice& dice) { return static_cast<Shape>(dice.below(5)); }

}  // namespace perch::cost_fuzz
