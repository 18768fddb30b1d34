#include <map>

#include <absl/container/flat_hash_set.h>

#include "config/checker.h"
#include "config/circuit_key_text.h"
#include "config/in_service.h"
#include "config/validate.h"

namespace perch::config {
namespace {

constexpr size_t kMaxCircuits = 1024;
constexpr size_t kMaxAddresses = 16;  // on one circuit
constexpr size_t kMaxNeighbours = 1024;
constexpr size_t kMaxStaticRoutes = 10'000;
constexpr size_t kMaxPaths = 64;
constexpr size_t kMaxTargets = 64;
constexpr size_t kMaxPublicPrefixes = 64;

class CustomerChecker {
 public:
  CustomerChecker(const Customer& customer, Checker check) : customer_(customer), check_(std::move(check)) {}

  std::optional<Problem> run() {
    const Customer& c = customer_;
    check_.name("name", c.name);
    check_.description(c.description);
    if (!c.tenant.empty()) check_.name("tenant", c.tenant);
    filters_ = check_filters(check_, c);
    check_.within("identity", [&] { check_identity(c.identity); });
    check_.within("vpn", [&] { check_vpn(c.vpn); });
    check_public_prefixes();
    check_.each("circuits", c.circuits, kMaxCircuits, [&](const auto& item) { check_circuit(item); });
    check_.each("neighbours", c.neighbours, kMaxNeighbours, [&](const auto& item) { check_neighbour(item); });
    check_.each("static_routes", c.static_routes, kMaxStaticRoutes,
                [&](const auto& item) { check_route(item); });
    check_.range("max_paths", c.max_paths, 1, kMaxPaths);
    check_.within("limits", [&] { check_limits(c.limits); });
    if (!c.preferred_host.empty()) check_.name("preferred_host", c.preferred_host);
    return check_.problem();
  }

 private:
  struct Subnet {
    Prefix ours;
    const Circuit* circuit;
  };

  void check_identity(const Identity& identity) {
    if (identity.address) check_.unicast("address", IpAddress::from(*identity.address));
    if (identity.mac) {
      check_.require(!identity.mac->is_multicast() && *identity.mac != MacAddress{}, "mac",
                     "{} is not a unicast address", *identity.mac);
    }
    if (identity.label) check_.range("label", raw(*identity.label), kMinLabel, kMaxLabel);
  }

  void check_vpn(const Vpn& vpn) {
    check_targets("import_targets", vpn.import_targets);
    check_targets("export_targets", vpn.export_targets);
    check_policies(vpn);
    if (vpn.hold_s != 0) check_.hold_time("hold_s", vpn.hold_s);
    check_shared_targets(check_, customer_);
    check_.within("backbone_filter", [&] { check_backbone_filter(check_, vpn.backbone_filter); });
    check_.backbone_prefixes("tunnel_sources", vpn.tunnel_sources);
  }

  void check_public_prefixes() {
    check_.require(customer_.public_prefixes.empty() || customer_.internet == Internet::default_route ||
                       customer_.internet == Internet::full,
                   "public_prefixes", "needs `internet: default` or `internet: full`");
    std::set<Prefix> seen;
    check_.each("public_prefixes", customer_.public_prefixes, kMaxPublicPrefixes, [&](const Prefix& prefix) {
      check_.network("", prefix);
      check_.unicast("", prefix.address);
      check_.unique("", seen, prefix);
    });
  }

  void check_targets(std::string_view key, const std::vector<ExtendedCommunity>& targets) {
    std::set<std::string> seen;
    check_.each(key, targets, kMaxTargets, [&](auto target) { check_.unique("", seen, to_string(target)); });
  }

  void check_policies(const auto& session) {
    check_.reference("import_policy", session.import_policy, filters_.policies, "policies");
    check_.reference("export_policy", session.export_policy, filters_.policies, "policies");
  }

  void check_circuit(const Circuit& circuit) {
    check_.name("name", circuit.name);
    check_.description(circuit.description);
    check_.unique("name", circuit_names_, circuit.name);
    check_key(circuit.vni);
    check_.switches(circuit.switches);
    check_.require(!circuit.addresses.empty(), "addresses", "needs at least one address");
    check_.each("addresses", circuit.addresses, kMaxAddresses, [&](const Prefix& ours) {
      add_subnet({ours, &circuit});
    });
    check_.range("mtu", circuit.mtu, has_family(circuit, Family::ipv6) ? 1280 : 576, 9000);
    check_.reference("acl_in", circuit.acl_in, filters_.acls, "acls");
    check_.reference("acl_out", circuit.acl_out, filters_.acls, "acls");
    if (circuit.priority) check_.within("priority", [&] { check_priority(circuit, *circuit.priority); });
  }

  // Many switches take both kinds of outer tag alike, so the kind tells no two circuits apart.
  void check_key(CircuitKey key) {
    check_.range("vni", vni_of(key), 1, kMaxVni);
    if (vlan_of(key) == 0) {
      check_.require(inner_vlan_of(key) == 0, "inner_vlan", "needs a vlan around it");
      check_.require(vlan_protocol_of(key) == VlanProtocol::dot1q, "vlan_protocol", "needs a vlan");
      return check_.unique("vni", untagged_vnis_, vni_of(key));
    }
    check_.unique(inner_vlan_of(key) == 0 ? "vlan" : "inner_vlan", vlans_,
                  describe(circuit_key(vni_of(key), vlan_of(key), inner_vlan_of(key))));
  }

  void check_priority(const Circuit& circuit, const Priority& priority) {
    std::set<unsigned> seen;
    check_.require(!priority.dscp.empty(), "dscp", "needs at least one value");
    check_.each("dscp", priority.dscp, kMaxDscp + 1, [&](uint8_t dscp) { check_.unique("", seen, dscp); });
    const auto check_within = [&](std::string_view name, uint32_t kbps) {
      check_.require(kbps == 0 || priority.rate_kbps <= kbps, "rate_kbps",
                     "{} is more than the circuit's {}, {}, of which it is a share", priority.rate_kbps, name,
                     kbps);
    };
    check_within("rate_kbps", circuit.rate_kbps);
    check_within("rate_out_kbps", circuit.rate_out_kbps);
  }

  void add_subnet(const Subnet& subnet) {
    const Prefix network = subnet.ours.network();
    check_.require(network.length != 0, "", "a subnet cannot have length 0");
    check_.host_of("", subnet.ours.address, network);
    const Subnet* other = subnet_of(network.address);
    if (const auto after = subnets_.lower_bound(network.address);
        after != subnets_.end() && network.contains(after->first))
      other = &after->second;
    if (other)
      check_.require(false, "", "{} overlaps {} on circuit {}", subnet.ours, other->ours,
                     other->circuit->name);
    subnets_.emplace(network.address, subnet);
  }

  [[nodiscard]] const Subnet* subnet_of(const IpAddress& address) const {
    auto after = subnets_.upper_bound(address);
    if (after == subnets_.begin()) return nullptr;
    const Subnet& subnet = (--after)->second;
    return subnet.ours.contains(address) ? &subnet : nullptr;
  }

  // Returns the circuit that leads to it, if any.
  const Circuit* check_adjacent(std::string_view key, const IpAddress& address) {
    const Subnet* subnet = subnet_of(address);
    check_.require(subnet != nullptr, key, "{} is not on the subnet of any circuit", address);
    if (!subnet) return nullptr;
    check_.host_of(key, address, subnet->ours);
    check_.require(address != subnet->ours.address, key, "{} is our own address on circuit {}", address,
                   subnet->circuit->name);
    return subnet->circuit;
  }

  void check_neighbour(const Neighbour& neighbour) {
    const Circuit* circuit = check_adjacent("address", neighbour.address);
    if (!circuit) return;
    check_.unique("address", neighbours_, neighbour.address);
    check_.asn("asn", neighbour.asn);
    if (neighbour.local_as) check_.asn("local_as", *neighbour.local_as);
    check_.require(neighbour.local_as != neighbour.asn, "local_as",
                   "is the neighbour's AS, but sessions are eBGP");
    std::set<Family> families;
    check_.each("families", neighbour.families, kFamilies.size(), [&](Family family) {
      check_.unique("", families, family);
      check_.require(has_family(*circuit, family), "", "circuit {} has no {} address to give as the next hop",
                     circuit->name, family);
    });
    check_policies(neighbour);
    check_session_options(check_, neighbour);
    check_.description(neighbour.description);
    check_.description(neighbour.shutdown_message, "shutdown_message");
    if (neighbour.from_template != TemplateUse{}) check_.name("template", neighbour.from_template.name);
  }

  void check_route(const StaticRoute& route) {
    check_.network("prefix", route.prefix);
    check_.unique("prefix", static_routes_, route.prefix);
    std::set<IpAddress> seen;
    check_.each("via", route.via, kMaxPaths, [&](const IpAddress& via) {
      check_.require(via.family == route.prefix.family(), "", "{} is of another family than the prefix", via);
      check_adjacent("", via);
      if (route.via.size() > 1) check_.unique("", seen, via);
    });
  }

  void check_limits(const Limits& limits) {
    check_.range("routes", limits.routes, 1, UINT32_MAX);
    check_.range("memory_mb", limits.memory_mb, 1, 1 << 20);
    check_.range("cpu_percent", limits.cpu_percent, 1, 100);
    check_.range("control_pps", limits.control_pps, 1, UINT32_MAX);
  }

  static bool has_family(const Circuit& circuit, Family family) {
    return std::ranges::count(circuit.addresses, family, &Prefix::family) != 0;
  }

  const Customer& customer_;
  Checker check_;
  Filters filters_;
  std::map<IpAddress, Subnet> subnets_;  // by network address
  std::set<std::string_view> circuit_names_;
  std::set<uint32_t> untagged_vnis_;
  std::set<std::string> vlans_;
  std::set<IpAddress> neighbours_;
  absl::flat_hash_set<Prefix> static_routes_;
};

}  // namespace

void check_session_options(Checker& check, const Neighbour& neighbour) {
  check.range("allowas_in", neighbour.allowas_in, 0, 10);
  check.hold_time("hold_s", neighbour.hold_s);
  check.require(neighbour.send_hold_s == 0 || neighbour.send_hold_s > neighbour.hold_s, "send_hold_s",
                "must be more than hold_s, which is {}", neighbour.hold_s);  // RFC 9687
  check.password("md5_password", neighbour.md5_password);
  if (neighbour.max_prefix) {
    check.range("max_prefix.limit", neighbour.max_prefix->limit, 1, UINT32_MAX);
    check.range("max_prefix.warn_percent", neighbour.max_prefix->warn_percent, 1, 100);
  }
  check.bfd(neighbour.bfd);
}

std::optional<Problem> check_customer(Checker check, const Customer& customer) {
  return CustomerChecker(customer, std::move(check)).run();
}

std::optional<Problem> validate(const Customer& customer) {
  auto problem = check_customer({}, customer);
  if (problem || std::ranges::none_of(customer.circuits, &Circuit::shutdown)) return problem;
  problem = check_customer({}, in_service(customer));
  if (!problem) return std::nullopt;
  return Problem{"circuits", "without those that are shut down, " + to_string(*problem)};
}

}  // namespace perch::config
