#include <absl/container/flat_hash_set.h>

#include "config/chains.h"
#include "config/checker.h"
#include "config/circuit_key_text.h"
#include "config/in_service.h"
#include "config/subnets.h"
#include "config/validate.h"

namespace perch::config {
namespace {

constexpr size_t kMaxCircuits = 1024;
constexpr size_t kMaxAddresses = 16;  // on one circuit
constexpr size_t kMaxNeighbours = 1024;
constexpr size_t kMaxStaticRoutes = 10'000;
constexpr size_t kMaxAggregates = 256;
constexpr size_t kMaxChain = 16;
constexpr size_t kMaxPaths = 64;
constexpr size_t kMaxTargets = 64;
constexpr size_t kMaxPublicPrefixes = 64;
constexpr size_t kMaxServers = 8;  // for DHCP or DNS, on one circuit

class CustomerChecker {
 public:
  CustomerChecker(const Customer& customer, Checker check) : customer_(customer), check_(std::move(check)) {}

  std::optional<Problem> run() {
    const Customer& c = customer_;
    check_.name("name", c.name);
    check_.description(c.description);
    if (!c.tenant.empty()) check_.name("tenant", c.tenant);
    filters_ = check_filters(check_, c);
    check_uses_of_conditions(check_, c, {});
    check_.within("identity", [&] { check_identity(c.identity); });
    check_.within("vpn", [&] { check_vpn(c.vpn); });
    check_public_prefixes();
    check_.each("circuits", c.circuits, kMaxCircuits, [&](const auto& item) { check_circuit(item); });
    check_.each("circuits", c.circuits, kMaxCircuits, [&](const auto& item) { check_dhcp_relay(item); });
    check_.each("neighbours", c.neighbours, kMaxNeighbours, [&](const auto& item) { check_neighbour(item); });
    check_.each("static_routes", c.static_routes, kMaxStaticRoutes,
                [&](const auto& item) { check_route(item); });
    check_.each("neighbours", c.neighbours, kMaxNeighbours, [&](const auto& item) { check_route_to(item); });
    check_aggregates();
    check_.range("max_paths", c.max_paths, 1, kMaxPaths);
    check_.within("limits", [&] { check_limits(c.limits); });
    if (!c.preferred_host.empty()) check_.name("preferred_host", c.preferred_host);
    check_.range("border_pair", c.pair(), 1, kMostPairs);
    return check_.problem();
  }

 private:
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
    // `internet` joins the customer to the Internet. It is off, so that a VPN stays private. Set it for a
    // customer that has bought access. See journal/internet-access.md.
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
    check_chain("import_policy", policies_in(session.import_policy));
    check_chain("export_policy", policies_in(session.export_policy));
  }

  void check_chain(std::string_view key, const std::vector<std::string_view>& names) {
    check_.require(names.size() <= kMaxChain, key, "has {} policies; the most is {}", names.size(),
                   kMaxChain);
    for (const std::string_view name : names) check_.reference(key, name, filters_.policies, "policies");
  }

  void check_aggregates() {
    std::set<Prefix> seen;
    check_.each("aggregates", customer_.aggregates, kMaxAggregates, [&](const Prefix& prefix) {
      check_.network("", prefix);
      check_.unique("", seen, prefix);
      check_.require(prefix.length < address_bits(prefix.family()), "", "{} has no room for a longer route",
                     prefix);
    });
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
    if (circuit.router_advertisements)
      check_.within("router_advertisements",
                    [&] { check_advertisements(circuit, *circuit.router_advertisements); });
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
    if (const auto other = subnets_.add(subnet))
      check_.require(/*holds=*/false, "", "{} overlaps {} on circuit {}", subnet.ours, other->ours,
                     other->circuit->name);
  }

  // `dhcp_relay` lets hosts lease addresses from servers anywhere in the customer's network. It is off, as
  // only the customer knows them. Set it for a circuit with hosts and no server. See
  // journal/hosts-on-circuits.md.
  void check_dhcp_relay(const Circuit& circuit) {
    std::set<IpAddress> seen;
    check_.each("dhcp_relay", circuit.dhcp_relay, kMaxServers, [&](const IpAddress& server) {
      check_.unicast("", server);
      check_.unique("", seen, server);
      check_.require(!server.is_link_local(), "", "{} is link-local, so no route leads to it", server);
      if (subnets_.contains(server)) check_adjacent("", server, {});
      const auto can_be_answered = [&](const Prefix& ours) {
        return ours.family() == server.family && !ours.address.is_link_local();
      };
      check_.require(std::ranges::any_of(circuit.addresses, can_be_answered), "",
                     "the circuit has no routable {} address for the server to answer to", server.family);
    });
  }

  void check_advertisements(const Circuit& circuit, const RouterAdvertisements& advertisements) {
    check_.require(has_family(circuit, Family::ipv6), "", "the circuit has no IPv6 address");
    check_.range("interval_s", advertisements.interval_s, 4, 1800);  // RFC 4861, 6.2.1
    check_.each("dns_servers", advertisements.dns_servers, kMaxServers, [&](const IpAddress& server) {
      check_.require(server.family == Family::ipv6, "", "{} is not an IPv6 address", server);
      check_.unicast("", server);
    });
  }

  // Returns the circuit that leads to it, if any.
  const Circuit* check_adjacent(std::string_view key, const IpAddress& address, std::string_view circuit) {
    const Result<Subnet> subnet = subnets_.find(address, circuit);
    if (!subnet) {
      check_.require(/*holds=*/false, key, "{}", subnet.error().message);
      return nullptr;
    }
    check_.host_of(key, address, subnet->ours);
    check_.require(address != subnet->ours.address, key, "{} is our own address on circuit {}", address,
                   subnet->circuit->name);
    return subnet->circuit;
  }

  // Returns the circuit that has our end of the session, if any.
  const Circuit* check_ends(const Neighbour& neighbour) {
    if (neighbour.multihop == 0) {
      check_.require(!neighbour.local_address, "local_address", "needs `multihop`");
      return check_adjacent("address", neighbour.address, neighbour.circuit);
    }
    check_.require(neighbour.circuit.empty(), "circuit",
                   "a multihop session takes whichever circuit its route does");
    check_.unicast("address", neighbour.address);
    check_.require(!neighbour.address.is_link_local(), "multihop", "{} is link-local", neighbour.address);
    if (subnets_.contains(neighbour.address)) check_adjacent("address", neighbour.address, {});
    const Result<Subnet> subnet = subnets_.of_session(neighbour);
    if (!subnet) check_.require(/*holds=*/false, "local_address", "{}", subnet.error().message);
    return subnet ? subnet->circuit : nullptr;
  }

  void check_route_to(const Neighbour& neighbour) {
    if (neighbour.multihop == 0 || subnets_.contains(neighbour.address)) return;
    for (int length = address_bits(neighbour.address.family); length >= 0; --length) {
      if (routed_.contains(Prefix{neighbour.address, static_cast<uint8_t>(length)}.network())) return;
    }
    check_.require(/*holds=*/false, "address", "no static route leads to {}", neighbour.address);
  }

  void check_neighbour(const Neighbour& neighbour) {
    if (neighbour.from_template != TemplateUse{}) {
      check_.name("template", neighbour.from_template.name);
      if (!check_.has_templates_filled_in) return;
    }
    const Circuit* circuit = check_ends(neighbour);
    if (!circuit) return;
    const Circuit* scope = neighbour.address.is_link_local() ? circuit : nullptr;
    check_.require(neighbours_.emplace(neighbour.address, scope).second, "address", "{} is given twice",
                   neighbour.address);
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
  }

  void check_route(const StaticRoute& route) {
    check_.network("prefix", route.prefix);
    const uint8_t distance = route.distance.value_or(kStaticDistance);
    check_.range("distance", distance, 1, UINT8_MAX - 1);
    check_.require(static_routes_.emplace(route.prefix, distance, route.circuit).second, "prefix",
                   "{} is given twice", route.prefix);
    check_.require(!route.via.empty() || !route.bfd, "bfd", "needs `via`");
    check_.require(!route.via.empty() || route.circuit.empty(), "circuit", "needs `via`");
    check_.bfd(route.bfd);
    check_communities_of_route(check_, route.communities);
    if (!route.via.empty()) routed_.insert(route.prefix);
    std::set<IpAddress> seen;
    check_.each("via", route.via, kMaxPaths, [&](const IpAddress& via) {
      check_.require(via.family == route.prefix.family(), "", "{} is of another family than the prefix", via);
      check_adjacent("", via, route.circuit);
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
  Subnets subnets_;
  std::set<std::string_view> circuit_names_;
  std::set<uint32_t> untagged_vnis_;
  std::set<std::string> vlans_;
  absl::flat_hash_set<std::pair<IpAddress, const Circuit*>> neighbours_;
  absl::flat_hash_set<std::tuple<Prefix, uint8_t, std::string_view>>
      static_routes_;                   // with distance and circuit
  absl::flat_hash_set<Prefix> routed_;  // by a static route with a next hop
};

}  // namespace

void check_session_options(Checker& check, const Neighbour& neighbour) {
  check.range("allowas_in", neighbour.allowas_in, 0, 10);
  check.hold_time("hold_s", neighbour.hold_s);
  check.require(neighbour.send_hold_s == 0 || neighbour.send_hold_s > neighbour.hold_s, "send_hold_s",
                "must be more than hold_s, which is {}", neighbour.hold_s);  // RFC 9687
  check.password("md5_password", neighbour.md5_password);
  check.max_prefix(neighbour.max_prefix);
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
