#include "cli/configuring/reflector.h"

#include <map>

#include <fmt/ranges.h>

#include "cli/failure.h"
#include "config/text.h"

namespace perch::cli {
namespace {

// The longest that a reflector may keep a dead sandbox's routes. Sandboxes themselves ask for less.
constexpr int kStaleS = 120;

// A reflector that restarts waits so long for a sandbox that is absent. The others keep its routes for 115 s.
constexpr int kDeferralS = 60;

constexpr uint64_t kFourByteAsType = 2;  // RFC 5668

struct Sandbox {
  std::string name;
  Ipv4Address address;
  std::vector<std::string> targets;  // as "64500:7"
  // As 64500L:7, with a short AS number in a four-byte field. No daemon has a notation for these.
  std::vector<config::ExtendedCommunity> padded_targets;
  std::vector<config::ExtendedCommunity> all_targets;
};

struct Reflector {
  config::Asn asn;
  Ipv4Address address;
  std::vector<Sandbox> clients;
};

// These let the provider's own AS stand in a path: `allowas_in` admits such routes, and a hub site that
// passes routes back to the backbone makes them. GoBGP can be told to accept them, but never passes them on.

std::string for_bird(const Reflector& reflector) {
  std::string out = fmt::format(R"(router id {0};
graceful restart wait {3};
vpn4 table perch4;
vpn6 table perch6;
protocol device {{}}
protocol direct {{ ipv4; }}  # resolves the sandboxes as next hops

template bgp perch {{
  local {0} as {1};
  rr client;
  passive;
  allow local as;
  error wait time 1, 4;
  graceful restart on;
  long lived graceful restart on;
  long lived stale time {2};
  vpn4 mpls {{ table perch4; import all; }};
  vpn6 mpls {{ table perch6; import all; extended next hop on; }};
}}
)",
                                reflector.address, reflector.asn, kStaleS, kDeferralS);
  for (const Sandbox& client : reflector.clients) {
    std::string accept;
    for (std::string target : client.targets)
      accept += fmt::format("  if (rt, {}) ~ bgp_ext_community then accept;\n",
                            target.replace(target.find(':'), 1, ", "));
    for (const config::ExtendedCommunity target : client.padded_targets)
      accept += fmt::format("  if (generic, {:#x}, {:#x}) ~ bgp_ext_community then accept;\n",
                            raw(target) >> 32, raw(target) & UINT32_MAX);
    std::string id = to_string(client.address);
    std::ranges::replace(id, '.', '_');
    out += fmt::format(R"(
filter to_{0} {{
{1}  reject;
}}
protocol bgp perch_{0} from perch {{
  description "{2}";
  neighbor {3} as {4};
  vpn4 mpls {{ export filter to_{0}; }};
  vpn6 mpls {{ export filter to_{0}; }};
}}
)",
                       id, accept, client.name, client.address, reflector.asn);
  }
  return out;
}

// A sandbox keeps FRR's routes through FRR's restart only if FRR then sets an F bit. It does so for
// long-lived restart; with `preserve-fw-state`, version 8.4 may never select a VPN route. `update-delay`
// holds back its End-of-RIB until the other sandboxes have sent their routes again. FRR sends every route
// anew when its route-map timer runs out, even after a start; a short timer gets that over before the first
// feed. With `suppress-duplicates`, its default, version 8.4 may never pass on a route that comes back.
std::string for_frr(const Reflector& reflector) {
  std::string filters;
  std::string neighbours;
  std::string bindings;
  for (const Sandbox& client : reflector.clients) {
    for (const std::string& target : client.targets)
      filters += fmt::format("bgp extcommunity-list standard to-{} permit rt {}\n", client.address, target);
    filters +=
        client.targets.empty()
            ? fmt::format("route-map to-{} deny 10\nexit\n", client.address)
            : fmt::format("route-map to-{0} permit 10\n match extcommunity to-{0}\nexit\n", client.address);
    // FRR prints both kinds of target alike, so this passes both. The sandbox drops what it does not import.
    for (const config::ExtendedCommunity target : client.padded_targets)
      filters += fmt::format("bgp extcommunity-list expanded like-{} permit RT:{}:{}_\n", client.address,
                             raw(target) >> 16 & UINT32_MAX, raw(target) & UINT16_MAX);
    if (!client.padded_targets.empty())
      filters +=
          fmt::format("route-map to-{0} permit 5\n match extcommunity like-{0}\nexit\n", client.address);
    neighbours += fmt::format(" neighbor {0} peer-group perch\n neighbor {0} description {1}\n",
                              client.address, client.name);
    bindings += fmt::format("  neighbor {0} route-map to-{0} out\n", client.address);
  }
  std::string out = fmt::format(R"(bgp route-map delay-timer 1
{0}router bgp {1}
 bgp router-id {2}
 no bgp default ipv4-unicast
 bgp graceful-restart
 bgp long-lived-graceful-restart stale-time {4}
 no bgp suppress-duplicates
 update-delay 60 15
 neighbor perch peer-group
 neighbor perch remote-as {1}
 neighbor perch update-source {2}
 neighbor perch passive
{3})",
                                filters, reflector.asn, reflector.address, neighbours, kStaleS);
  for (const Family family : kFamilies) {
    out += fmt::format(R"( address-family {} vpn
  neighbor perch activate
  neighbor perch route-reflector-client
  neighbor perch allowas-in 10
{} exit-address-family
)",
                       family, bindings);
  }
  return out + "exit\n";
}

std::string for_openbgpd(const Reflector& reflector) {
  std::string neighbours;
  std::string filters;
  for (const Sandbox& client : reflector.clients) {
    neighbours += fmt::format("  neighbor {}  # {}\n", client.address, client.name);
    for (const std::string& target : client.targets)
      filters += fmt::format("allow to {} ext-community rt {}\n", client.address, target);
    if (!client.padded_targets.empty())
      filters += fmt::format("allow to {}  # imports a target that cannot be written here\n", client.address);
  }
  return fmt::format(R"(# WARNING: OpenBGPD 7.7, which Debian 12 has, ignores every withdrawal of a VPN route,
# and every request to refresh those routes.
AS {0}
router-id {1}
listen on {1}
fib-update no

group perch {{
  remote-as {0}
  local-address {1}
  route-reflector
  passive
  enforce local-as no
  announce IPv4 none
  announce IPv4 vpn
  announce IPv6 vpn
{2}}}

allow from group perch
deny to group perch
{3})",
                     reflector.asn, reflector.address, neighbours, filters);
}

// GoBGP matches a target as it prints it, which for an AS number of four bytes is with a dot.
std::string gobgp_pattern(config::ExtendedCommunity target) {
  const uint64_t bits = raw(target);
  if (bits >> 56 == kFourByteAsType)
    return fmt::format("'rt:^{}[.]{}:{}$'", bits >> 32 & UINT16_MAX, bits >> 16 & UINT16_MAX,
                       bits & UINT16_MAX);
  const std::string text = config::to_string(target);
  return fmt::format("'rt:^{}$'", text.substr(text.find(':') + 1));
}

// A policy of a neighbour's own is only for clients of a route server, so all go into one. An inverted match
// would look only at a route's last community.
std::string gobgp_filters(const std::vector<Sandbox>& clients) {
  std::string sets;
  std::string statements;
  for (const Sandbox& client : clients) {
    sets += fmt::format(R"(
[[defined-sets.neighbor-sets]]
neighbor-set-name = "{0}"
neighbor-info-list = ["{0}"]
)",
                        client.address);
    const std::string to_client = fmt::format(R"([[policy-definitions.statements]]
conditions.match-neighbor-set.neighbor-set = "{}"
)",
                                              client.address);
    if (!client.all_targets.empty()) {
      std::vector<std::string> patterns;
      std::ranges::transform(client.all_targets, std::back_inserter(patterns), gobgp_pattern);
      sets += fmt::format(R"([[defined-sets.bgp-defined-sets.ext-community-sets]]
ext-community-set-name = "{}"
ext-community-list = [{}]
)",
                          client.address, fmt::join(patterns, ", "));
      statements += to_client +
                    fmt::format(R"(conditions.bgp-conditions.match-ext-community-set.ext-community-set = "{}"
actions.route-disposition = "accept-route"
)",
                                client.address);
    }
    statements += to_client + "actions.route-disposition = \"reject-route\"\n";
  }
  return sets + "\n[[policy-definitions]]\nname = \"to-perch\"\n" + statements;
}

// Not with route target constraint (RFC 4684): if a route loses the target for which a client was sent it,
// version 3.10 never withdraws it from that client.
std::string for_gobgp(const Reflector& reflector) {
  std::string families;
  for (const char* family : {"l3vpn-ipv4-unicast", "l3vpn-ipv6-unicast"}) {
    families += fmt::format(R"([[peer-groups.afi-safis]]
config = {{afi-safi-name = "{}"}}
mp-graceful-restart.config = {{enabled = true}}
long-lived-graceful-restart.config = {{enabled = true, restart-time = {}}}
)",
                            family, kStaleS);
  }
  std::string out = fmt::format(
      R"(# GoBGP 3.10 reflects no route with AS {0} in its path, so allowas_in ends at the sandbox.
# Do not turn on `rtc` for sandboxes: a route that loses a target is then never withdrawn.
# After loading new filters, run `gobgp neighbor all softresetout`.
[global]
config = {{as = {0}, router-id = "{1}", local-address-list = ["{1}"]}}
apply-policy.config = {{export-policy-list = ["to-perch"], default-export-policy = "accept-route"}}

[[peer-groups]]
config = {{peer-group-name = "perch", peer-as = {0}}}
transport.config = {{passive-mode = true}}
route-reflector.config = {{route-reflector-client = true, route-reflector-cluster-id = "{1}"}}
graceful-restart.config = {{enabled = true, notification-enabled = true, long-lived-enabled = true, deferral-time = {3}}}
{2})",
      reflector.asn, reflector.address, families, kDeferralS);
  for (const Sandbox& client : reflector.clients) {
    out += fmt::format(
        "\n[[neighbors]]\nconfig = {{neighbor-address = \"{}\", peer-group = \"perch\", description = "
        "\"{}\"}}\n",
        client.address, client.name);
  }
  return out + gobgp_filters(reflector.clients);
}

const std::map<std::string_view, std::string (*)(const Reflector&)> kWriters{
    {"bird", for_bird}, {"frr", for_frr}, {"gobgp", for_gobgp}, {"openbgpd", for_openbgpd}};

Sandbox sandbox_of(const config::Customer& customer) {
  if (!customer.identity.address)
    give_up(Cause::bad_input, "customer {} has no identity yet; use what `perch get config` prints",
            customer.name);
  Sandbox sandbox{customer.name, *customer.identity.address};
  for (const config::ExtendedCommunity target : customer.vpn.import_targets) {
    sandbox.all_targets.push_back(target);
    const std::string text = config::to_string(target);
    if (text.find('L') != std::string::npos) {
      sandbox.padded_targets.push_back(target);
    } else {
      sandbox.targets.push_back(text.substr(text.find(':') + 1));
    }
  }
  return sandbox;
}

}  // namespace

std::vector<std::string> reflector_daemons() {
  std::vector<std::string> names;
  for (const auto& [name, writer] : kWriters) names.emplace_back(name);
  return names;
}

std::string reflector_config(std::string_view daemon, const config::Document& document,
                             std::string_view address) {
  if (!document.site || document.site->reflectors.empty())
    give_up(Cause::failed, "the site has no reflectors; list them in site.reflectors");
  const config::Site& site = *document.site;
  const auto chosen = address.empty() ? site.reflectors.front() : Ipv4Address::parse(address);
  if (std::ranges::count(site.reflectors, chosen) == 0) {
    give_up(Cause::bad_input, "{} is not a reflector of site {}, which has {}", address, site.name,
            fmt::join(site.reflectors, ", "));
  }
  Reflector reflector{site.asn, *chosen};
  for (const config::Customer& customer : document.customers)
    reflector.clients.push_back(sandbox_of(customer));
  return fmt::format(
      "# The sandboxes of site {} as clients of reflector {}. Written by `perch reflector-config {}`.\n{}",
      site.name, *chosen, daemon, kWriters.at(daemon)(reflector));
}

}  // namespace perch::cli
