#include "cli/configuring/reflector.h"

#include <map>
#include <set>

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "base/retention.h"
#include "bgp/reflector_notes.h"
#include "bgp/sandbox_mark.h"
#include "bgp/tenant_mark.h"
#include "cli/configuring/asbr.h"
#include "cli/configuring/reflector_borders.h"
#include "cli/failure.h"
#include "config/asbrs.h"
#include "config/numbering.h"
#include "config/route_targets.h"
#include "config/text.h"
#include "security/token.h"

namespace perch::cli {
namespace {

// The longest that a reflector may keep a dead sandbox's routes. Sandboxes themselves ask for less.
constexpr auto kStaleS = retention::kPromise.count();

// A reflector that restarts waits so long for a sandbox that is absent. The others keep its routes for 115 s.
constexpr int kDeferralS = 60;

constexpr uint64_t kFourByteAsType = 2;  // RFC 5668

struct Targets {
  std::vector<std::string> plain;  // as "64500:7"
  // As 64500L:7, with a short AS number in a four-byte field. No daemon has a notation for these.
  std::vector<config::ExtendedCommunity> padded;
  std::vector<config::ExtendedCommunity> all;
};

// A sandbox lets in the tunnels of any PE whose routes it imports. So a reflector must hold each client to
// its own export targets, or a stolen host could announce its way into any VPN.
struct Sandbox {
  std::string name;
  Ipv4Address address;
  std::optional<config::RouteDistinguisher> rd;
  Targets imported;
  Targets exported;  // with those that its policies add
  Targets origins;   // the sites of origin that its config gives to routes

  // Large communities; see bgp/reflector_notes.h.
  std::vector<std::string> mark_notes;
  std::string rd_note;  // empty if no stranger can have its RD
};

struct Reflector {
  config::Asn asn;
  Ipv4Address address;
  std::vector<Sandbox> clients;
  BorderClients borders;
};

std::string value_of(config::ExtendedCommunity target) {
  const std::string text = config::to_string(target);
  return text.substr(text.find(':') + 1);
}

std::vector<std::string> in_birds_notation(const Targets& targets) {
  std::vector<std::string> written;
  for (std::string target : targets.plain)
    written.push_back(fmt::format("(rt, {})", target.replace(target.find(':'), 1, ", ")));
  for (const config::ExtendedCommunity target : targets.padded)
    written.push_back(fmt::format("(generic, {:#x}, {:#x})", raw(target) >> 32, raw(target) & UINT32_MAX));
  return written;
}

// FRR prints a padded target like the plain one with the same numbers.
std::string frr_value_of_padded(config::ExtendedCommunity target) {
  return fmt::format("{}:{}", raw(target) >> 16 & UINT32_MAX, raw(target) & UINT16_MAX);
}

// 64500L:7, which is of type 2, is written 2:64500:7.
std::string in_birds_notation(config::RouteDistinguisher rd) {
  std::string text = config::to_string(rd);
  return std::erase(text, 'L') == 0 ? text : "2:" + text;
}

// These let the provider's own AS stand in a path: `allowas_in` admits such routes, and a hub site that
// passes routes back to the backbone makes them. GoBGP can be told to accept them, but never passes them on.

std::string for_bird(const Reflector& reflector) {
  std::string out = fmt::format(R"(router id {0};
graceful restart wait {3};
vpn4 table perch4;
vpn6 table perch6;
protocol device {{}}
protocol direct {{ ipv4; }}  # resolves the sandboxes as next hops

# Removes the route targets that a sandbox is not configured to export.
function keep_targets(eclist own)
{{
  for ec c in bgp_ext_community do
    if (c >= (generic, 0x00020000, 0) && c < (generic, 0x00030000, 0)) ||
       (c >= (generic, 0x01020000, 0) && c < (generic, 0x01030000, 0)) ||
       (c >= (generic, 0x02020000, 0) && c < (generic, 0x02030000, 0)) then
      if c !~ own then bgp_ext_community.delete(c);
}}

template bgp perch {{
  local {0} as {1};
  rr client;
  passive;
  allow local as;
  error wait time 1, 4;
  graceful restart on;
  long lived graceful restart on;
  long lived stale time {2};
  vpn4 mpls {{ table perch4; import all; export all; }};
  vpn6 mpls {{ table perch6; import all; export all; extended next hop on; }};
}}
)",
                                reflector.address, reflector.asn, kStaleS, kDeferralS);
  for (const Sandbox& client : reflector.clients) {
    std::string accept;
    for (const std::string& target : in_birds_notation(client.imported))
      accept += fmt::format("  if {} ~ bgp_ext_community then accept;\n", target);
    // A sandbox that sees a stranger's route under its own RD changes to another.
    if (client.rd) accept += fmt::format("  if net.rd = {} then accept;\n", in_birds_notation(*client.rd));
    std::string own;
    for (const std::string& target : in_birds_notation(client.exported))
      own += fmt::format("  own = add(own, {});\n", target);
    if (!client.rd_note.empty())  // for the reflectors of other sites
      own += fmt::format("  bgp_large_community.add(({}));\n",
                         absl::StrReplaceAll(client.rd_note, {{":", ", "}}));
    std::string id = to_string(client.address);
    std::ranges::replace(id, '.', '_');
    out += fmt::format(R"(
filter to_{0} {{
{1}  reject;
}}
filter from_{0} {{
  eclist own = --empty--;
{5}  keep_targets(own);
  accept;
}}
protocol bgp perch_{0} from perch {{
  description "{2}";
  neighbor {3} as {4};
  vpn4 mpls {{ import filter from_{0}; export filter to_{0}; }};
  vpn6 mpls {{ import filter from_{0}; export filter to_{0}; }};
}}
)",
                       id, accept, client.name, client.address, reflector.asn, own);
  }
  return out + reflector.borders.for_bird();
}

// Version 8.4 cannot remove single targets. So this route map notes which of the client's own a route has,
// removes all its extended communities, and puts those back. Its name is left as a {}.
std::string frr_target_remover(const Sandbox& client) {
  constexpr int kRemoveAll = 30'000;  // a sequence number
  std::string out = fmt::format(
      "route-map {{}} permit {}\n set extcommunity none\n set large-community {} additive\n on-match "
      "next\nexit\n",
      kRemoveAll, fmt::join(client.mark_notes, " "));
  int number = 0;
  for (const auto& [kind, own] : {std::pair("rt", &client.exported), std::pair("soo", &client.origins)}) {
    for (const std::string& value : own->plain) {
      ++number;
      out += fmt::format(R"(bgp extcommunity-list standard {0}-{1} seq 5 permit {0} {1}
bgp large-community-list standard noted-{2} seq 5 permit 0:0:{2}
route-map {{}} permit {2}
 match extcommunity {0}-{1}
 set large-community 0:0:{2} additive
 on-match next
exit
route-map {{}} permit {3}
 match large-community noted-{2}
 set extcommunity {0} {1}
 on-match next
exit
)",
                         kind, value, number, kRemoveAll + number);
    }
  }
  return out + "route-map {} permit 65535\nexit\n";
}

// The pattern is for all of a route's extended communities, as words, of which only targets begin with an R.
// Loading a config leaves the old entries of a route map in place, so the remover is named by its content.
std::string frr_input_filter(const Sandbox& client) {
  std::string words = "[^R ][^ ]*";
  for (const std::string& target : client.exported.plain)
    words += "|RT:" + absl::StrReplaceAll(target, {{".", "[.]"}});
  for (const config::ExtendedCommunity target : client.exported.padded)
    words += "|RT:" + frr_value_of_padded(target);
  const std::string remover = frr_target_remover(client);
  const std::string name = "own-targets-" + security::hash_token(remover).substr(0, 16);
  const std::string note_rd =
      client.rd_note.empty() ? "" : fmt::format(" set large-community {} additive\n", client.rd_note);
  return absl::StrReplaceAll(remover, {{"{}", name}}) +
         fmt::format(R"(bgp extcommunity-list expanded from-{0} seq 5 permit ^(({1})( +|$))*$
route-map from-{0} permit 10
 match extcommunity from-{0}
{3}exit
route-map from-{0} permit 20
 call {2}
{3}exit
)",
                     client.address, words, name, note_rd);
}

// A sandbox keeps FRR's routes through FRR's restart only if FRR then sets an F bit. It does so for
// long-lived restart; with `preserve-fw-state`, version 8.4 may never select a VPN route. `update-delay`
// holds back its End-of-RIB until the other sandboxes have sent their routes again. FRR sends every route
// anew when its route-map timer runs out, even after a start; a short timer gets that over before the first
// feed. With `suppress-duplicates`, its default, version 8.4 may never pass on a route that comes back.
std::string for_frr(const Reflector& reflector) {
  std::string filters;
  std::string neighbours = reflector.borders.for_frr();
  std::string bindings;
  for (const Sandbox& client : reflector.clients) {
    for (const std::string& target : client.imported.plain)
      filters += fmt::format("bgp extcommunity-list standard to-{} permit rt {}\n", client.address, target);
    filters +=
        client.imported.plain.empty()
            ? fmt::format("route-map to-{} deny 10\nexit\n", client.address)
            : fmt::format("route-map to-{0} permit 10\n match extcommunity to-{0}\nexit\n", client.address);
    // FRR prints both kinds of target alike, so this passes both. The sandbox drops what it does not import.
    for (const config::ExtendedCommunity target : client.imported.padded)
      filters += fmt::format("bgp extcommunity-list expanded like-{} permit RT:{}_\n", client.address,
                             frr_value_of_padded(target));
    if (!client.imported.padded.empty())
      filters +=
          fmt::format("route-map to-{0} permit 5\n match extcommunity like-{0}\nexit\n", client.address);
    if (!client.rd_note.empty()) {
      filters += fmt::format(R"(bgp large-community-list standard rd-of-{0} seq 5 permit {1}
route-map to-{0} permit 3
 match large-community rd-of-{0}
exit
)",
                             client.address, client.rd_note);
    }
    filters += frr_input_filter(client);
    neighbours += fmt::format(" neighbor {0} peer-group perch\n neighbor {0} description {1}\n",
                              client.address, client.name);
    bindings += fmt::format("  neighbor {0} route-map from-{0} in\n  neighbor {0} route-map to-{0} out\n",
                            client.address);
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

// A rule cannot match "any target but these". So the client's own are noted in large communities of AS 0,
// which nobody may use (RFC 7607), and put back once all targets have been removed.
std::string openbgpd_input_filter(const Sandbox& client) {
  if (!client.exported.padded.empty())
    return fmt::format("# {} is not filtered: it exports a target that cannot be written here\n",
                       client.address);
  std::string note;
  std::string restore;
  for (size_t number = 0; const std::string& target : client.exported.plain) {
    ++number;
    note += fmt::format("match from {} ext-community rt {} set large-community 0:0:{}\n", client.address,
                        target, number);
    restore += fmt::format("match from {} large-community 0:0:{} set ext-community rt {}\n", client.address,
                           number, target);
  }
  return fmt::format(R"(match from {0} set large-community delete 0:0:*
{1}match from {0} set ext-community delete rt *
{2}match from {0} set large-community delete 0:0:*
)",
                     client.address, note, restore);
}

std::string for_openbgpd(const Reflector& reflector) {
  if (!reflector.borders.empty())
    give_up(Cause::failed, "a config for borders can be printed for bird, frr and gobgp");
  std::string neighbours;
  std::string filters;
  for (const Sandbox& client : reflector.clients) {
    neighbours += fmt::format("  neighbor {}  # {}\n", client.address, client.name);
    filters += openbgpd_input_filter(client);
    if (!client.rd_note.empty()) {
      filters += fmt::format("match from {0} set large-community {1}\nallow to {0} large-community {1}\n",
                             client.address, client.rd_note);
    }
    for (const std::string& target : client.imported.plain)
      filters += fmt::format("allow to {} ext-community rt {}\n", client.address, target);
    if (!client.imported.padded.empty())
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
std::string gobgp_value_of(config::ExtendedCommunity target) {
  const uint64_t bits = raw(target);
  if (bits >> 56 != kFourByteAsType) return value_of(target);
  return fmt::format("{}.{}:{}", bits >> 32 & UINT16_MAX, bits >> 16 & UINT16_MAX, bits & UINT16_MAX);
}

std::string gobgp_pattern(config::ExtendedCommunity target) {
  return fmt::format("'rt:^{}$'", absl::StrReplaceAll(gobgp_value_of(target), {{".", "[.]"}}));
}

// A pattern for the start of any text but these, which hold only digits, dots and colons. Go's patterns have
// no negation, so this lists the ways to leave them: by ending early, or by another character.
std::string pattern_for_all_but(const std::vector<std::string>& texts) {
  std::map<char, std::vector<std::string>> rests;
  for (const std::string& text : texts) {
    if (!text.empty()) rests[text.front()].push_back(text.substr(1));
  }
  std::string firsts;
  std::string pattern = std::ranges::count(texts, std::string()) == 0 ? "$|" : "";
  for (const auto& [first, rest] : rests) {
    firsts += first;
    pattern += fmt::format("[{}]({})|", first, pattern_for_all_but(rest));
  }
  return pattern + (firsts.empty() ? "." : fmt::format("[^{}]", firsts));
}

std::string gobgp_action_adding(const std::vector<std::string>& notes) {
  return fmt::format(
      R"(actions.bgp-actions.set-large-community = {{options = "add", set-large-community-method.communities-list = ["{}"]}}
)",
      fmt::join(notes, R"(", ")"));
}

// Along with a foreign target, version 3.10 removes every community that is not transitive, such as the
// sandbox's marks.
std::string gobgp_input_filters(const std::vector<Sandbox>& clients) {
  std::string sets;
  std::string statements;
  for (const Sandbox& client : clients) {
    std::vector<std::string> own;
    std::ranges::transform(client.exported.all, std::back_inserter(own), gobgp_value_of);
    const std::string foreign = fmt::format("'rt:^({}).*$'", pattern_for_all_but(own));
    sets += fmt::format(R"(
[[defined-sets.bgp-defined-sets.ext-community-sets]]  # any target but: {2}
ext-community-set-name = "foreign-to-{0}"
ext-community-list = [{1}]
)",
                        client.address, foreign, fmt::join(own, " "));
    const std::string from_client = fmt::format(R"([[policy-definitions.statements]]
conditions.match-neighbor-set.neighbor-set = "{}"
)",
                                                client.address);
    statements +=
        from_client +
        fmt::format(R"(conditions.bgp-conditions.match-ext-community-set.ext-community-set = "foreign-to-{}"
actions.bgp-actions.set-ext-community = {{options = "remove", set-ext-community-method.communities-list = [{}]}}
)",
                    client.address, foreign) +
        gobgp_action_adding(client.mark_notes);
    if (!client.rd_note.empty()) statements += from_client + gobgp_action_adding({client.rd_note});
  }
  return sets + "\n[[policy-definitions]]\nname = \"from-perch\"\n" + statements;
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
    if (!client.imported.all.empty()) {
      std::vector<std::string> patterns;
      std::ranges::transform(client.imported.all, std::back_inserter(patterns), gobgp_pattern);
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
    if (!client.rd_note.empty()) {
      sets += fmt::format(R"([[defined-sets.bgp-defined-sets.large-community-sets]]
large-community-set-name = "{}"
large-community-list = ["{}"]
)",
                          client.address, client.rd_note);
      statements +=
          to_client +
          fmt::format(R"(conditions.bgp-conditions.match-large-community-set.large-community-set = "{}"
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
apply-policy.config = {{import-policy-list = ["from-perch"], default-import-policy = "accept-route", export-policy-list = ["to-perch"], default-export-policy = "accept-route"}}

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
  return out + reflector.borders.for_gobgp() + gobgp_filters(reflector.clients) +
         gobgp_input_filters(reflector.clients);
}

const std::map<std::string_view, std::string (*)(const Reflector&)> kWriters{
    {"bird", for_bird}, {"frr", for_frr}, {"gobgp", for_gobgp}, {"openbgpd", for_openbgpd}};

Targets sort_by_notation(const std::vector<config::ExtendedCommunity>& all) {
  Targets targets{.all = all};
  for (const config::ExtendedCommunity target : all) {
    const std::string text = value_of(target);
    if (text.find('L') != std::string::npos) {
      targets.padded.push_back(target);
    } else {
      targets.plain.push_back(text);
    }
  }
  return targets;
}

std::vector<config::ExtendedCommunity> origins_set_by(const config::Customer& customer) {
  std::set<config::ExtendedCommunity> origins;
  for (const config::Neighbour& neighbour : customer.neighbours) {
    if (neighbour.site_of_origin) origins.insert(*neighbour.site_of_origin);
  }
  for (const config::Policy& policy : customer.policies) {
    for (const config::Term& term : policy.terms) {
      std::ranges::copy_if(term.set.add_communities.extended, std::inserter(origins, origins.end()),
                           [](auto added) { return config::to_string(added).starts_with("origin:"); });
    }
  }
  return {origins.begin(), origins.end()};
}

// What a mark says of a target that the route lacks has no effect, so one list serves for all its routes.
std::vector<std::string> mark_notes_of(const config::Customer& customer,
                                       const std::vector<config::ExtendedCommunity>& exported) {
  routing::Attributes route;
  for (const config::ExtendedCommunity target : exported) route.add(target);
  bgp::add_tenant_mark(routing::Tenancy::of(customer), route);
  route.add(bgp::sandbox_mark(customer.identity.address.value()));
  std::vector<std::string> notes;
  for (const config::ExtendedCommunity community : route.extended_communities) {
    if (std::ranges::count(exported, community) == 0)
      notes.push_back(config::to_string(bgp::reflector_note(raw(community))));
  }
  return notes;
}

std::string rd_note_of(const config::Identity& identity) {
  if (!identity.rd || identity.rd == config::rd_by_address(identity.address.value(),
                                                           static_cast<uint16_t>(raw(*identity.rd))))
    return "";
  return config::to_string(bgp::reflector_note(raw(*identity.rd)));
}

Sandbox sandbox_of(config::Customer customer) {
  if (!customer.identity.address)
    give_up(Cause::bad_input, "customer {} has no identity yet; use what `perch get config` prints",
            customer.name);
  const Targets imported = sort_by_notation(std::exchange(customer.vpn.import_targets, {}));
  std::vector<config::ExtendedCommunity> exported;
  for (const auto& used : config::targets_used_by(customer)) exported.push_back(used.target);
  return {customer.name,
          *customer.identity.address,
          customer.identity.rd,
          imported,
          sort_by_notation(exported),
          sort_by_notation(origins_set_by(customer)),
          mark_notes_of(customer, exported),
          rd_note_of(customer.identity)};
}

}  // namespace

std::vector<std::string> reflector_daemons() {
  std::vector<std::string> names;
  for (const auto& [name, writer] : kWriters) names.emplace_back(name);
  return names;
}

std::string reflector_config(std::string_view daemon, const config::Document& document,
                             std::string_view address) {
  const config::Site site = document.site.value_or(config::Site{});
  std::vector<config::BorderPeer> peers = site.borders.value_or(config::Borders{}).peers;
  std::erase_if(peers,
                [](const config::BorderPeer& peer) { return peer.role != config::PeerRole::reflector; });
  std::vector<Ipv4Address> all = site.reflectors;
  for (const config::BorderPeer& peer : peers) {
    if (std::ranges::count(all, peer.address) == 0) all.push_back(peer.address);
  }
  std::ranges::copy(config::asbrs_of(site), std::back_inserter(all));
  if (all.empty())
    give_up(Cause::failed, "the site has no reflectors; list them in site.borders.peers or site.reflectors");
  const auto chosen = address.empty() ? all.front() : Ipv4Address::parse(address);
  if (std::ranges::count(all, chosen) == 0) {
    give_up(Cause::bad_input, "{} is not a reflector of site {}, which has {}", address, site.name,
            fmt::join(all, ", "));
  }
  if (const config::BorderPeer* asbr = config::asbr_at(site, *chosen))
    return asbr_config(daemon, site, *asbr);
  Reflector reflector{site.asn, *chosen};
  if (const auto peer = std::ranges::find(peers, *chosen, &config::BorderPeer::address); peer != peers.end())
    reflector.borders = BorderClients(site, *peer);
  const bool has_sandboxes = std::ranges::count(site.reflectors, chosen) != 0;
  if (has_sandboxes)
    std::ranges::transform(document.customers, std::back_inserter(reflector.clients), sandbox_of);
  return fmt::format(
      "# The {} of site {} as clients of reflector {}. Written by `perch reflector-config {}`.\n{}",
      has_sandboxes ? "sandboxes" : "borders", site.name, *chosen, daemon, kWriters.at(daemon)(reflector));
}

}  // namespace perch::cli
