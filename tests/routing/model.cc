#include "model.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "base/archive.h"
#include "fixtures.h"

namespace perch::routing::testing {
namespace {

using Route = Model::Route;

bool in_ranges(const std::vector<config::PrefixRange>& ranges, const Prefix& prefix) {
  return std::ranges::any_of(ranges, [&](const config::PrefixRange& range) {
    return range.prefix.contains(prefix) && range.min_length <= prefix.length &&
           prefix.length <= range.max_length;
  });
}

bool path_matches(const std::string& pattern, const AsPath& path) {
  static std::map<std::string, std::unique_ptr<RE2>> compiled;
  if (!compiled[pattern])
    compiled[pattern] = std::make_unique<RE2>(absl::StrReplaceAll(pattern, {{"_", "(?:^| |$)"}}));
  return RE2::PartialMatch(to_string(path), *compiled[pattern]);
}

bool matches(const Policy::Definition& policy, const config::Match& match, const Prefix& prefix,
             const Attributes& attributes) {
  if (match.family && match.family != prefix.family()) return false;
  if (!match.prefixes.empty() && !in_ranges(match.prefixes, prefix)) return false;
  for (const PrefixList& list : policy.prefix_lists) {
    if (list.name() == match.prefix_list &&
        !in_ranges(load<config::PrefixList>(list.archived())->prefixes, prefix))
      return false;
  }
  if (!match.as_path.empty() && !path_matches(match.as_path, attributes.as_path)) return false;
  bool any = match.communities.empty();
  for (const auto& community : match.communities.standard) any |= attributes.has(community);
  for (const auto& community : match.communities.extended) any |= attributes.has(community);
  for (const auto& community : match.communities.large) any |= attributes.has(community);
  return any;
}

// Removes each route that some other beats.
void eliminate(std::vector<Route>& routes, auto beats) {
  const std::vector<Route> all = routes;
  std::erase_if(routes, [&](const Route& route) {
    return std::ranges::any_of(all, [&](const Route& other) { return beats(other, route); });
  });
}

Model::Decision decide_among(std::vector<Route> routes, size_t max_paths) {
  using R = const Route&;
  const auto stale = [](R r) { return r.received.has(kLlgrStale); };
  const auto preference = [](R r) { return r.attributes.local_pref.value_or(100); };
  eliminate(routes, [](R a, R b) { return a.protocol < b.protocol && a.protocol < Protocol::ebgp; });
  eliminate(routes, [&](R a, R b) { return !stale(a) && stale(b); });
  eliminate(routes, [&](R a, R b) { return preference(a) > preference(b); });
  eliminate(routes, [](R a, R b) { return a.attributes.as_path.length() < b.attributes.as_path.length(); });
  eliminate(routes, [](R a, R b) { return a.attributes.origin < b.attributes.origin; });
  eliminate(routes, [](R a, R b) {
    return a.received.as_path.neighbour() == b.received.as_path.neighbour() &&
           a.attributes.med.value_or(0) < b.attributes.med.value_or(0);
  });
  eliminate(routes, [](R a, R b) { return a.protocol == Protocol::ebgp && b.protocol == Protocol::ibgp; });
  std::ranges::stable_sort(routes, {}, [](R r) {
    return std::tuple(r.via.router_id, r.via.cluster_list_length, r.peer_address, r.via.rd);
  });

  Model::Decision decision{.best = routes.front()};
  const NextHop::Kind kind = decision.best->hop.kind;
  if (decision.best->protocol == Protocol::static_route) max_paths = SIZE_MAX;
  if (kind == NextHop::Kind::connected) max_paths = 1;
  for (const Route& route : routes) {
    const bool is_new = std::ranges::count(decision.hops, route.hop) == 0;
    if (decision.hops.size() < max_paths && route.hop.kind == kind && is_new)
      decision.hops.push_back(route.hop);
  }
  return decision;
}

void add_local_routes(const config::Customer& customer, std::map<Prefix, std::vector<Route>>& routes) {
  for (const config::Circuit& circuit : customer.circuits) {
    const Prefix& subnet = circuit.addresses.front();
    routes[subnet.network()].push_back({.hop = {NextHop::Kind::connected, {}, circuit.vni}});
  }
  for (const config::StaticRoute& route : customer.static_routes) {
    if (route.via.empty()) routes[route.prefix].push_back({.protocol = Protocol::static_route});
    for (const IpAddress& via : route.via) {
      for (const config::Circuit& circuit : customer.circuits) {
        if (!circuit.addresses.front().contains(via)) continue;
        const NextHop hop{NextHop::Kind::neighbour, via, circuit.vni};
        routes[route.prefix].push_back({.protocol = Protocol::static_route, .hop = hop});
      }
    }
  }
}

Buffer rendered(const ExportView& view, Family family, Protocol protocol, Attributes attributes,
                const std::vector<config::Set>& edits) {
  config::Set all;
  for (const config::Set& edit : edits) compose(all, edit);
  Buffer out;
  render(view.rewrite, {family, protocol, attributes, all}, out);
  return out;
}

}  // namespace

std::optional<std::vector<config::Set>> run_policy(const Policy::Definition& policy, const Prefix& prefix,
                                                   const Attributes& attributes) {
  std::vector<config::Set> edits;
  for (const config::Term& term : policy.terms) {
    if (!matches(policy, term.match, prefix, attributes)) continue;
    edits.push_back(term.set);
    if (term.action == config::Action::accept) return edits;
    if (term.action == config::Action::reject) break;
  }
  return std::nullopt;
}

void Model::sift(PeerId peer, Family family, absl::FunctionRef<bool(Stored&)> keep) {
  for (auto route = stored.begin(); route != stored.end();) {
    const auto& [prefix, from, rd] = route->first;
    route = from == peer && prefix.family() == family && !keep(route->second) ? stored.erase(route) : ++route;
  }
}

std::vector<Model::Key> Model::discard_foreign_routes(PeerId peer) {
  const auto& targets = peers.at(peer).rules.targets;
  std::vector<Key> foreign;
  for (const auto& [key, kept] : stored) {
    if (!targets || std::get<PeerId>(key) != peer) continue;
    if (std::ranges::find_first_of(kept.attributes.extended_communities, *targets) ==
        kept.attributes.extended_communities.end())
      foreign.push_back(key);
  }
  for (const Key& key : foreign) stored.erase(key);
  return foreign;
}

std::optional<Route> Model::import(const Key& key, const Stored& kept) const {
  const auto& [prefix, id, rd] = key;
  const Peer& peer = peers.at(id);
  const ImportRules& rules = peer.rules;
  for (const Asn asn : rules.own_asns) {
    if (kept.attributes.as_path.count(asn) > rules.allowas_in) return std::nullopt;
  }
  const auto edits = run_policy(rules.policy.definition(), prefix, kept.attributes);
  if (!edits) return std::nullopt;

  Route route{id, peer.protocol, peer.address, kept.via, kept.attributes, kept.attributes, kept.via.next_hop};
  for (const config::Set& edit : *edits) route.attributes.apply(edit);
  if (rules.site_of_origin) route.attributes.add(*rules.site_of_origin);
  if (rules.graceful_shutdown) route.attributes.add(kGracefulShutdown);
  if (route.attributes.has(kGracefulShutdown)) route.attributes.local_pref = 0;
  if (rules.blackhole && route.attributes.has(kBlackhole)) {
    route.attributes.add(kNoExport);
    route.hop = {};
  }
  return route;
}

std::map<Prefix, Model::Decision> Model::decide() const {
  std::map<Prefix, std::vector<Route>> routes;
  add_local_routes(customer, routes);
  for (const auto& [key, kept] : stored) {
    std::vector<Route>& accepted = routes[std::get<Prefix>(key)];
    if (const auto route = import(key, kept)) accepted.push_back(*route);
  }
  std::map<Prefix, Decision> decisions;
  for (const auto& [prefix, accepted] : routes) {
    decisions[prefix] = accepted.empty() ? Decision{} : decide_among(accepted, customer.max_paths);
  }
  return decisions;
}

std::map<Prefix, Buffer> Model::adj_rib_out(PeerId peer, const std::map<Prefix, Decision>& best) const {
  std::map<Prefix, Buffer> sent;
  const std::optional<ExportView>& view = peers.at(peer).view;
  if (!view) return sent;
  for (const auto& [prefix, decision] : best) {
    const std::optional<Route>& route = decision.best;
    if (!route || route->peer == peer || !view->families[prefix.family()]) continue;
    if (route->protocol == Protocol::connected && !customer.advertise_connected) continue;
    if (view->site_of_origin && route->attributes.has(*view->site_of_origin)) continue;
    if (const auto edits = run_policy(view->policy.definition(), prefix, route->attributes)) {
      sent[prefix] = rendered(*view, prefix.family(), route->protocol, route->attributes, *edits);
    }
  }
  for (const Family family : kFamilies) {
    if (!view->default_originate || !view->families[family]) continue;
    sent[{IpAddress{family}, 0}] = rendered(*view, family, Protocol::static_route, {}, {});
  }
  std::erase_if(sent, [](const auto& route) { return route.second.empty(); });
  return sent;
}

PeerCounts Model::inbound_counts(PeerId peer, Family family) const {
  PeerCounts counts;
  for (const auto& [key, kept] : stored) {
    if (std::get<PeerId>(key) != peer || std::get<Prefix>(key).family() != family) continue;
    ++counts.received;
    counts.accepted += import(key, kept) ? 1 : 0;
    counts.stale += kept.stale ? 1 : 0;
  }
  return counts;
}

}  // namespace perch::routing::testing
