#include "io/tables/key_effects.h"

#include <algorithm>
#include <vector>

namespace perch::io {
namespace {

struct Keys {
  std::string_view structure;
  KeyEffect effect;
  std::vector<std::string_view> names;
};

// Filters, rates and switches have no effect here, as the gate takes them from its own config. Nodes are
// given a customer with what it uses of `shared` and of its templates written out.
const std::vector<Keys>& listed_keys() {
  using enum KeyEffect;
  static const std::vector<Keys> kListed{
      {"Customer", nested, {"vpn", "circuits", "neighbours", "static_routes"}},
      {"Customer",
       modelled,
       {"name", "tenant", "internet", "public_prefixes", "prefix_lists", "policies", "aggregates"}},
      {"Customer",
       none,
       {"description", "identity", "advertise_connected", "max_paths", "acls", "limits", "expected_routes",
        "preferred_host", "border_pair"}},

      {"Vpn",
       modelled,
       {"import_targets", "import_policy", "shared_targets", "extranet_targets", "external"}},
      {"Vpn", none, {"export_targets", "export_policy", "hold_s", "backbone_filter", "tunnel_sources"}},

      {"Circuit", modelled, {"vni", "vlan", "inner_vlan", "vlan_protocol", "addresses", "shutdown"}},
      {"Circuit",
       none,
       {"name", "description", "switches", "framing", "mtu", "acl_in", "acl_out", "urpf", "rate_kbps",
        "rate_out_kbps", "priority", "dhcp_relay", "router_advertisements"}},

      {"Neighbour",
       own_routes,
       {"asn", "families", "blackhole", "allowas_in", "local_as", "max_prefix", "multihop"}},
      {"Neighbour",
       modelled,
       {"address", "circuit", "import_policy", "shutdown", "enforce_first_as", "origin_validation"}},
      {"Neighbour",
       none,
       {"description", "template", "hold_s", "export_policy", "default_originate", "passive",
        "shutdown_message", "graceful_restart", "graceful_shutdown", "as_override", "site_of_origin",
        "remove_private_as", "md5_password", "ttl_security", "send_hold_s", "bfd", "local_address"}},

      {"StaticRoute", own_routes, {"distance"}},
      {"StaticRoute", modelled, {"prefix", "via", "circuit"}},
      {"StaticRoute", none, {"bfd", "communities"}},

      {"Site", all_routes, {"asn"}},
      {"Site", nested, {"core", "borders"}},
      {"Site", modelled, {"rpki_caches"}},
      {"Site",
       none,
       {"name", "number", "reflectors", "hold_s", "recovery_updates_per_s", "bmp", "forwarding", "shared",
        "evpn", "own_rds"}},
      {"Core", modelled, {"sandbox_addresses", "other_sandboxes"}},
      {"Core", none, {"vni", "switches", "framing", "subnet", "gateways", "mtu", "remote_subnets"}},
      {"Borders", modelled, {"internet_targets", "peers"}},
      {"Borders", none, {"pairs", "addresses", "memory_mb", "client_password"}},
  };
  return kListed;
}

}  // namespace

std::optional<KeyEffect> listed_effect(std::string_view structure, std::string_view key) {
  for (const Keys& keys : listed_keys()) {
    if (keys.structure == structure && std::ranges::count(keys.names, key) != 0) return keys.effect;
  }
  return std::nullopt;
}

}  // namespace perch::io
