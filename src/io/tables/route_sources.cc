#include "io/tables/route_sources.h"

#include <algorithm>

#include "base/archive.h"
#include "config/asbrs.h"
#include "config/edge_checks.h"
#include "config/internet.h"
#include "config/remote_pes.h"
#include "config/schema.h"
#include "config/subnets.h"
#include "io/tables/key_effects.h"

namespace perch::io {
namespace {

using Kind = RouteScope::Kind;

size_t digest(const auto&... values) {
  Buffer bytes;
  (Saver{bytes}(values), ...);
  return std::hash<std::string>{}(std::string(bytes.begin(), bytes.end()));
}

// Of the keys that have that effect. Zero if all are at their defaults.
template <config::HasSchema T>
size_t digest_of_keys(const T& value, KeyEffect effect) {
  static const T kDefaults{};
  static const std::vector<KeyEffect> kEffects = [] {
    std::vector<KeyEffect> effects;
    config::for_each_key<T>([&](const auto& key) {
      effects.push_back(listed_effect(config::Schema<T>::kName, key.name).value_or(KeyEffect::all_routes));
    });
    return effects;
  }();
  size_t sum = 0;
  size_t index = 0;
  config::for_each_key<T>([&](const auto& key) {
    if (kEffects[index] == effect && value.*key.member != kDefaults.*key.member)
      sum = digest(sum, index, value.*key.member);
    ++index;
  });
  return sum;
}

struct DigestedPolicy {
  size_t digest = 0;  // covers the prefix lists that it matches by
  PolicyOutline outline;
};

struct DigestedList {
  size_t digest = 0;
  const std::vector<config::PrefixRange>* ranges = nullptr;
};

TermOutline outline_of(config::Term term, const DigestedList& list) {
  config::Match& match = term.match;
  if (!match.prefixes.empty() && match.prefixes.size() <= kMostRangesKept) {
    std::vector<config::PrefixRange> ranges = std::exchange(match.prefixes, {});
    return {digest(term, list.digest), std::move(ranges)};
  }
  if (list.ranges != nullptr && list.ranges->size() <= kMostRangesKept) return {digest(term), *list.ranges};
  return {digest(term, list.digest)};
}

// By name.
std::map<std::string, DigestedPolicy> digest_policies(const config::Customer& customer) {
  std::map<std::string, DigestedList> lists;
  for (const config::PrefixList& list : customer.prefix_lists)
    lists[list.name] = {digest(list.prefixes), &list.prefixes};
  std::map<std::string, DigestedPolicy> policies;
  for (const config::Policy& policy : customer.policies) {
    DigestedPolicy& digested = policies[policy.name] = {digest(policy.terms)};
    for (const config::Term& term : policy.terms) {
      const DigestedList& list = lists[term.match.prefix_list];
      digested.digest = digest(digested.digest, list.digest);
      digested.outline.push_back(outline_of(term, list));
    }
  }
  return policies;
}

bool covers(const config::PrefixRange& range, const Prefix& prefix) {
  return prefix.length >= range.min_length && prefix.length <= range.max_length &&
         range.prefix.network().contains(prefix);
}

// Whether the pools have all of its addresses between them.
bool is_within(const Prefix& prefix, const std::vector<Prefix>& pools) {
  if (std::ranges::any_of(pools, [&](const Prefix& pool) { return pool.contains(prefix); })) return true;
  if (std::ranges::none_of(pools, [&](const Prefix& pool) { return prefix.contains(pool); })) return false;
  Prefix half{prefix.address, static_cast<uint8_t>(prefix.length + 1)};
  if (!is_within(half, pools)) return false;
  half.address.octets[prefix.length / 8] |= 0x80 >> prefix.length % 8;
  return is_within(half, pools);
}

class SourceFinder {
 public:
  explicit SourceFinder(const config::Router& config) : config_(config), customer_(config.customer) {}

  std::vector<RouteSource> find() {
    for (const config::Circuit& circuit : customer_.circuits) add_circuit(circuit);
    for (const config::Neighbour& peer : customer_.neighbours) add_neighbour(peer);
    for (const config::StaticRoute& route : customer_.static_routes) add_static_route(route);
    for (const Prefix& prefix : customer_.aggregates)
      add_static_route({.prefix = prefix, .distance = config::kAggregateDistance});
    for (const config::ExtendedCommunity target : config::imported_targets(config_)) add_target(target);
    for (const Ipv4Address asbr : config::asbrs_of(config_.site))
      add_asbr(*config::asbr_at(config_.site, asbr));
    add_sandbox_pools();
    note_keys_of(customer_);
    note_keys_of(customer_.vpn);
    note_keys_of(config_.site);
    note_keys_of(config_.site.core);
    if (config_.site.borders) note_keys_of(*config_.site.borders);
    sources_.push_back({{Kind::all}, conditions_of_all_});
    std::ranges::sort(sources_);
    return {sources_.begin(), std::ranges::unique(sources_).begin()};
  }

  // The import policies of the neighbours that find() has found, by digest.
  std::map<size_t, PolicyOutline> take_policies() { return std::move(in_use_); }

 private:
  void note_keys_of(const auto& value) {
    if (const size_t keys = digest_of_keys(value, KeyEffect::all_routes); keys != 0)
      conditions_of_all_ = digest(conditions_of_all_, keys);
  }

  void add_circuit(const config::Circuit& circuit) {
    note_keys_of(circuit);
    if (circuit.shutdown) return;
    for (const Prefix& address : circuit.addresses)
      sources_.push_back({{Kind::subnet, circuit.vni, {}, address.network()}});
  }

  void add_neighbour(const config::Neighbour& peer) {
    note_keys_of(peer);
    if (peer.shutdown) return;
    const config::OriginValidation validation = config::origin_validation_of(config_, peer);
    const size_t conditions =
        digest(digest_of_keys(peer, KeyEffect::own_routes), config::enforces_first_as(config_, peer),
               validation, validation == config::OriginValidation::off ? 0 : validated_space_);
    const auto& [policy, outline] = policies_[peer.import_policy];
    if (!peer.import_policy.empty()) in_use_.try_emplace(policy, outline);
    if (peer.blackhole)
      sources_.push_back({{Kind::blackholes}, digest(conditions, peer.address, peer.circuit), policy});
    if (peer.multihop != 0) {
      has_multihop_ = true;
      for (const config::Circuit& circuit : customer_.circuits)
        sources_.push_back({{Kind::neighbour, circuit.vni, peer.address}, conditions, policy});
    } else if (const auto subnet = subnets_.of_session(peer)) {
      sources_.push_back({{Kind::neighbour, subnet->circuit->vni, peer.address}, conditions, policy});
    }
  }

  // The routes of a multihop neighbour take the next hops of static routes.
  void add_static_route(const config::StaticRoute& route) {
    note_keys_of(route);
    const size_t conditions = digest_of_keys(route, KeyEffect::own_routes);
    const Prefix prefix = route.prefix.network();
    if (route.via.empty()) sources_.push_back({{Kind::static_route, {}, {}, prefix}, conditions});
    for (const IpAddress& via : route.via) {
      const auto subnet = subnets_.find(via, route.circuit);
      if (!subnet) continue;
      sources_.push_back({{Kind::static_route, subnet->circuit->vni, via, prefix}, conditions});
      if (has_multihop_) sources_.push_back({{Kind::next_hop, subnet->circuit->vni, via}, digest(prefix)});
    }
  }

  // One source for each tenant whose routes the target admits.
  void add_target(config::ExtendedCommunity target) {
    const config::Vpn& vpn = customer_.vpn;
    const bool is_vpns = customer_.internet == config::Internet::gateway ||
                         std::ranges::count(vpn.import_targets, target) != 0;
    const RouteScope scope{is_vpns ? Kind::vpn : Kind::internet};
    const size_t conditions = digest(target, policies_[vpn.import_policy].digest, customer_.tenant_or_name());
    sources_.push_back({scope, conditions});
    for (const config::SharedTarget& shared : vpn.shared_targets) {
      if (shared.target != target) continue;
      for (const std::string& partner : shared.with) sources_.push_back({scope, digest(conditions, partner)});
    }
    if (vpn.extranet_targets && std::ranges::count(*vpn.extranet_targets, target) != 0)
      sources_.push_back({scope, digest(conditions)});
  }

  // Only a route that leads into one is believed when it names its tenant.
  void add_sandbox_pools() {
    const auto policy =
        std::ranges::find(customer_.policies, customer_.vpn.import_policy, &config::Policy::name);
    if (policy == customer_.policies.end() || std::ranges::none_of(policy->terms, config::matches_tenants))
      return;
    for (const Prefix& pool : config::sandbox_pools(config_.site.core))
      sources_.push_back({{Kind::vpn, {}, {}, pool.network()}});
  }

  void add_asbr(const config::BorderPeer& asbr) {
    for (const config::ExtendedCommunity target : config::targets_imported_from(asbr, customer_))
      sources_.push_back({{Kind::vpn}, digest(asbr.address, asbr.asn, target)});
  }

  const config::Router& config_;
  const config::Customer& customer_;
  config::Subnets subnets_{customer_.circuits};
  std::map<std::string, DigestedPolicy> policies_ = digest_policies(customer_);
  std::map<size_t, PolicyOutline> in_use_;
  size_t validated_space_ = digest(customer_.internet, customer_.public_prefixes);
  size_t conditions_of_all_ = 0;
  bool has_multihop_ = false;
  std::vector<RouteSource> sources_;
};

// Tells whether a route could have come from a source that has been lost.
struct LostRoutes {
  std::vector<RouteScope> lost;  // in order
  std::vector<RouteScope> kept;  // in order; the neighbours and static routes that are as they were
  std::map<fib::NextHop, bool> of_kept_routers;  // as found so far

  bool operator()(const Prefix& prefix, const fib::NextHop& hop, fib::Forbidden::MacOf mac_of) {
    using enum fib::NextHop::Kind;
    if (hop.kind == backbone) return has_lost({hop.is_internet ? Kind::internet : Kind::vpn});
    if (hop.kind == connected) return has_lost({Kind::subnet, hop.circuit, {}, prefix});
    const RouteScope as_static{Kind::static_route, hop.circuit, hop.address, prefix};
    if (has_kept(as_static)) return false;
    if (has_lost(as_static)) return true;
    if (hop.kind == discard) return has_lost({Kind::blackholes});
    const auto has_next_hop = [&](const RouteScope& subnet) { return subnet.prefix.contains(hop.address); };
    return has_lost({Kind::next_hop, hop.circuit, hop.address}) ||
           std::ranges::any_of(on(lost, Kind::subnet, hop.circuit), has_next_hop) ||
           (!on(lost, Kind::neighbour, hop.circuit).empty() && !leads_to_kept_router(hop, mac_of));
  }

  // A router is known by its MAC, as its next hops need not be the addresses of its sessions.
  bool leads_to_kept_router(const fib::NextHop& hop, fib::Forbidden::MacOf mac_of) {
    if (has_kept({Kind::neighbour, hop.circuit, hop.address})) return true;
    const auto [known, is_new] = of_kept_routers.try_emplace(hop);
    if (!is_new) return known->second;
    const std::optional<MacAddress> mac = mac_of(hop.circuit, hop.address);
    const auto has_it = [&](const RouteScope& peer) { return mac_of(peer.circuit, peer.address) == mac; };
    return known->second = mac && std::ranges::any_of(on(kept, Kind::neighbour, hop.circuit), has_it) &&
                           std::ranges::none_of(on(lost, Kind::neighbour, hop.circuit), has_it);
  }

  [[nodiscard]] bool has_lost(const RouteScope& scope) const {
    return std::ranges::binary_search(lost, scope);
  }
  [[nodiscard]] bool has_kept(const RouteScope& scope) const {
    return std::ranges::binary_search(kept, scope);
  }
  static std::span<const RouteScope> on(std::span<const RouteScope> scopes, Kind kind, Vni circuit) {
    return std::ranges::equal_range(scopes, std::pair(kind, circuit), {}, [](const RouteScope& scope) {
      return std::pair(scope.kind, scope.circuit);
    });
  }
};

LostRoutes lost_since(Revision revision, const std::map<RouteScope, Revision>& lost,
                      const std::vector<RouteSource>& sources) {
  LostRoutes routes;
  for (const auto& [scope, lost_in] : lost) {
    if (revision < lost_in) routes.lost.push_back(scope);
  }
  for (const RouteSource& source : sources) {
    if (!routes.has_lost(source.scope)) routes.kept.push_back(source.scope);
  }
  return routes;
}

struct ForbiddenRoutes {
  std::vector<config::PrefixRange> changed;  // in some neighbour's import policy
  LostRoutes inside;                         // those ranges
  LostRoutes outside;

  bool operator()(const Prefix& prefix, const fib::NextHop& hop, fib::Forbidden::MacOf mac_of) {
    const bool is_inside =
        std::ranges::any_of(changed, [&](const auto& range) { return covers(range, prefix); });
    return (is_inside ? inside : outside)(prefix, hop, mac_of);
  }
};

}  // namespace

void RouteSources::configure(const config::Router& config) {
  SourceFinder finder(config);
  std::vector<RouteSource> sources = finder.find();
  Policies policies = finder.take_policies();
  std::vector<RouteSource> lost;
  std::ranges::set_difference(sources_, sources, std::back_inserter(lost));
  // A pool of sandboxes is lost only with some of its addresses. Any route of the VPN may have led to those.
  const std::vector<Prefix> pools = config::sandbox_pools(config.site.core);
  std::erase_if(lost, [&](const RouteSource& each) {
    return each.scope.kind == Kind::vpn && each.scope.prefix != Prefix{} &&
           is_within(each.scope.prefix, pools);
  });
  for (RouteSource& each : lost) {
    if (each.scope.kind == Kind::vpn) each.scope = {Kind::vpn};
  }
  // A node cannot tell what the configs before its first allowed.
  if (sources_.empty()) lost.push_back({{Kind::all}});
  std::map<std::pair<size_t, size_t>, bool> is_noted;  // by the policies before and after
  for (const RouteSource& source : lost) {
    narrowed_in_ = config.revision;
    if (source.scope.kind == Kind::all) {
      all_lost_in_ = config.revision;
      continue;
    }
    lost_[source.scope] = config.revision;
    const auto successor = std::ranges::lower_bound(sources, RouteSource{source.scope, source.conditions});
    const bool only_policy_differs = successor != sources.end() && successor->scope == source.scope &&
                                     successor->conditions == source.conditions &&
                                     policies_.contains(source.policy) &&
                                     policies.contains(successor->policy);
    if (only_policy_differs) {
      const auto [entry, is_new] = is_noted.try_emplace({source.policy, successor->policy});
      if (is_new)
        entry->second =
            note_change(policies_.at(source.policy), policies.at(successor->policy), config.revision);
      if (entry->second) continue;
    }
    wholly_lost_[source.scope] = config.revision;
  }
  sources_ = std::move(sources);
  policies_ = std::move(policies);

  const auto known = std::exchange(circuits_, {});
  circuits_.reserve(config.customer.circuits.size());
  for (const config::Circuit& circuit : config.customer.circuits) {
    const auto old = std::ranges::lower_bound(known, std::pair(circuit.vni, Revision{}));
    const bool is_new = old == known.end() || old->first != circuit.vni;
    circuits_.emplace_back(circuit.vni, is_new ? narrowed_in_ : old->second);
  }
  std::ranges::sort(circuits_);
}

std::vector<Vni> RouteSources::dark_circuits(Revision of_table) const {
  std::vector<Vni> dark;
  for (const auto& [vni, awaited] : circuits_) {
    if (of_table < awaited) dark.push_back(vni);
  }
  return dark;
}

bool RouteSources::note_change(const PolicyOutline& before, const PolicyOutline& after, Revision revision) {
  const auto ranges = changed_ranges(before, after);
  if (!ranges || changed_prefixes_.size() + ranges->size() > kMostRangesKept) return false;
  for (const config::PrefixRange& range : *ranges) changed_prefixes_.emplace_back(range, revision);
  return true;
}

std::optional<fib::Forbidden> RouteSources::forbidden_since(Revision revision) const {
  if (revision < all_lost_in_) return std::nullopt;
  ForbiddenRoutes routes{.inside = lost_since(revision, lost_, sources_),
                         .outside = lost_since(revision, wholly_lost_, sources_)};
  for (const auto& [range, changed_in] : changed_prefixes_) {
    if (revision < changed_in) routes.changed.push_back(range);
  }
  const bool has_pes = routes.inside.has_lost({Kind::vpn}) || routes.inside.has_lost({Kind::internet});
  return fib::Forbidden{std::move(routes), has_pes};
}

void RouteSources::forget_details_through(Revision revision) {
  for (const auto& [scope, lost_in] : lost_) {
    if (lost_in <= revision) all_lost_in_ = std::max(all_lost_in_, lost_in);
  }
  for (const auto& [range, changed_in] : changed_prefixes_) {
    if (changed_in <= revision) all_lost_in_ = std::max(all_lost_in_, changed_in);
  }
  const auto is_forgotten = [this](const auto& entry) { return entry.second <= all_lost_in_; };
  std::erase_if(lost_, is_forgotten);
  std::erase_if(wholly_lost_, is_forgotten);
  std::erase_if(changed_prefixes_, is_forgotten);
}

}  // namespace perch::io
