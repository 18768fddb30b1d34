#include "net/vpn.h"

namespace perch::test {
namespace {

constexpr config::Asn kProviderAsn = 64500;
constexpr uint8_t kFirstBranchId = 10;

const std::vector<Endpoint> kSwitches{{ip("198.51.100.1").v4(), 4789}};

enum End { kProvider = 1, kCustomer = 2 };

IpAddress address(uint8_t branch, End end, Family family) {
  return ip(family == Family::ipv4 ? fmt::format("192.168.{}.{}", branch, int{end})
                                   : fmt::format("2001:db8:{}::{}", branch, int{end}));
}

Ipv4Address core_address(uint8_t id) { return ip(fmt::format("100.64.{}.1", id)).v4(); }

config::Router bare_router(uint8_t id, config::Asn asn, Vni core, uint8_t reflector) {
  config::Router router{.id = CustomerId{id}, .revision = Revision{1}};
  router.site = {.name = "lab", .number = 1, .asn = asn, .reflectors = {core_address(reflector)}};
  router.site.core = {.vni = core,
                      .switches = kSwitches,
                      .subnet = prefix("100.64.0.0/16"),
                      .sandbox_addresses = {IpAddress::from(Ipv4Address{core_address(id).value - 1}), 24},
                      .gateways = router.site.reflectors};
  router.customer.name = fmt::format("router-{}", id);
  router.customer.tenant = "acme";
  router.customer.identity = {core_address(id), mac(id), config::RouteDistinguisher{0xfbf400000000u + id},
                              config::Label{100u + id}};
  router.customer.vpn.import_targets =
      router.customer.vpn.export_targets = {config::ExtendedCommunity{0x0002fbf400000001}};
  router.customer.policies = {{"in", {{.name = "all"}}}, {"out", {{.name = "all"}}}};
  return router;
}

void attach(config::Customer& customer, uint8_t branch, End end, const VpnShape& shape) {
  config::Circuit circuit{
      .name = fmt::format("branch-{}", branch), .vni = Vni{100u + branch}, .switches = kSwitches};
  for (const Family family : kFamilies) {
    if (family == Family::ipv6 && !shape.every_feature) break;
    circuit.addresses.push_back({address(branch, end, family), uint8_t(family == Family::ipv4 ? 24 : 64)});
    config::Neighbour neighbour{.address = address(branch, end == kProvider ? kCustomer : kProvider, family),
                                .asn = end == kProvider ? 65000u + branch : kProviderAsn,
                                .hold_s = 9,
                                .import_policy = "in",
                                .export_policy = "out"};
    if (family == Family::ipv4 && shape.every_feature) {
      neighbour.md5_password = "open sesame";
      neighbour.bfd = config::Bfd{};
    }
    customer.neighbours.push_back(neighbour);
  }
  customer.circuits.push_back(circuit);
}

uint32_t routes_of(uint8_t branch, const VpnShape& shape) {
  return branch <= 1 ? shape.routes : shape.other_routes;
}

config::Router branch_router(uint8_t branch, const VpnShape& shape) {
  config::Router router = bare_router(kFirstBranchId + branch, 65000u + branch, Vni{1000u + branch}, 0);
  config::Customer& customer = router.customer;
  attach(customer, branch, kCustomer, shape);
  for (uint32_t i = 0; i < routes_of(branch, shape); ++i)
    customer.static_routes.push_back({Vpn::route(branch, i)});
  if (shape.every_feature)
    customer.static_routes.push_back({prefix(fmt::format("2001:db8:f{}::/48", branch))});
  // Some routes get attributes of their own, so that a table takes many UPDATEs.
  std::vector<config::Term>& terms = customer.policies[1].terms;
  for (uint32_t i = 0; i < 20; ++i) {
    const Prefix block = Prefix{Vpn::route(branch, i * 64).address, 22}.network();
    terms.insert(
        terms.begin(),
        {.name = fmt::format("block-{}", i), .match = {.prefixes = {{block, 22, 32}}}, .set = {.med = i}});
  }
  return router;
}

}  // namespace

Prefix Vpn::route(uint8_t branch, uint32_t index) {
  return {IpAddress::from(Ipv4Address{(20u + branch) << 24 | index << 4}), 28};
}

config::Router Vpn::provider_edge(uint8_t number, const VpnShape& shape) {
  config::Router router = bare_router(1 + number, kProviderAsn, Vni{1}, 2 - number);
  for (uint8_t branch = number; branch <= number * shape.west_branches; ++branch)
    attach(router.customer, branch, kProvider, shape);
  return router;
}

Vpn::Vpn(VpnShape shape)
    : shape(shape), east(add(provider_edge(0, shape))), west(add(provider_edge(1, shape))) {
  for (uint8_t branch = 0; branch <= shape.west_branches; ++branch) add(branch_router(branch, shape));
}

bool Vpn::converged() {
  const auto own = [&](uint8_t number) { return routes_of(number, shape) + (shape.every_feature ? 1 : 0); };
  uint64_t all = 0;
  for (uint8_t number = 0; number <= shape.west_branches; ++number) all += own(number);
  for (uint8_t number = 0; number <= shape.west_branches; ++number) {
    if (branch(number).owner().summary().routes != all - own(number)) return false;
  }
  return std::ranges::all_of(std::array{&east, &west}, [&](Router* edge) {
    const sandbox::Summary summary = edge->owner().summary();
    return summary.routes == all && summary.established == summary.sessions && !summary.recovering;
  });
}

Sent Vpn::packet(uint8_t from_branch, uint8_t to_branch, Family family) const {
  const auto host = [&](uint8_t branch) {
    return family == Family::ipv4 ? fmt::format("{}.0.0.1", 20 + branch)
                                  : fmt::format("2001:db8:f{}::1", branch);
  };
  const wire::Hop hop{
      {Vni{100u + from_branch}}, mac(kFirstBranchId + from_branch), mac(from_branch == 0 ? 1 : 2)};
  return frame_of(hop, udp({host(from_branch), host(to_branch)}));
}

uint64_t Vpn::arrived(uint8_t number) {
  return branch(number).show(now, "circuits")["drops"].value("blackhole", 0u);
}

}  // namespace perch::test
