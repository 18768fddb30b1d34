#include "routing/origin_validation.h"

#include <ranges>

#include "config/edge_checks.h"
#include "routing/importer.h"
#include "routing/route_writer.h"

namespace perch::routing {
namespace {

using config::Validity;

constexpr Cost kLookupCost = 200;
constexpr Cost kVisitCost = 20;  // for a path
constexpr Cost kSliceCost = 200 * kMicrosecond;

// RFC 6811, 2. Zero, which no ROA allows, if a set comes first from the end.
Asn last_asn(const AsPath& path, auto counts, Asn if_none) {
  for (const AsSegment& segment : path.segments | std::views::reverse) {
    if (segment.type != AsSegment::Type::sequence) return 0;
    const auto found = std::find_if(segment.asns.rbegin(), segment.asns.rend(), counts);
    if (found != segment.asns.rend()) return *found;
  }
  return if_none;
}

OriginQuery query_for(const ImportRules& rules, const Attributes& attributes) {
  OriginQuery query;
  query.origin = last_asn(
      attributes.as_path, [](Asn /*asn*/) { return true; }, 0);
  if (rules.public_origin && config::is_private(query.origin))
    query.public_origin = last_asn(attributes.as_path, std::not_fn(config::is_private), *rules.public_origin);
  // No ROA allows the length of a host route, which is what a victim blackholes (RFC 7999, 3.3).
  query.ignores_max_length = rules.blackhole && attributes.has(kBlackhole);
  return query;
}

Cost unpack_cost(const Paths& paths, PathId path) { return 2 * paths[paths[path].received].bytes().size(); }

struct Outdated {
  Prefix prefix;
  PathId path;
  std::optional<Validity> validity;
};

// Returns where the next slice starts, if anywhere.
std::optional<Prefix> find_outdated(TableState& table, const Prefix& from, std::vector<Outdated>& outdated) {
  Cost until = table.spent + kSliceCost;
  return table.entries.visit(from, [&](const Prefix& prefix, uint64_t value) {
    if (table.spent >= until) return false;
    const Paths& paths = table.paths;
    paths.for_each_path(Entry(value), [&](PathId path) {
      table.spent += kVisitCost;
      const PeerId peer = paths.source_of(path).peer;
      if (peer == kNoPeer || !table.peer(peer).rules->validates_origins()) return;
      table.spent += unpack_cost(paths, path);
      const auto validity = OriginCheck(table, peer, paths.received(path)).validity_of(prefix);
      if (validity.value_or(Validity{}) == paths[path].verdict.validity) return;
      outdated.push_back({prefix, path, validity});
      // The import that follows is part of the slice.
      until -= std::min(until, table.peer(peer).rules->policy.route_cost(paths.imported_weight(path)));
    });
    return true;
  });
}

void import_again(TableState& table, const std::vector<Outdated>& outdated) {
  RouteWriter writer(table);
  for (const auto& [prefix, id, validity] : outdated) {
    const Path path = table.paths[id];
    const PathName name = table.paths[path.source].name();
    const Attributes attributes = table.paths.received(id);
    Importer importer(table, *table.peer(name.peer).rules, prefix.family(), path.source, path.received,
                      attributes, validity);
    writer.put(prefix, name, *table.paths.held_back(importer.path_for(prefix), path.verdict.hold()));
  }
}

}  // namespace

bool is_validated(const ImportRules& rules, const Prefix& prefix) {
  const auto holds_it = [&](const Prefix& validated) { return validated.contains(prefix); };
  return rules.validates_origins() &&
         (rules.validated_prefixes.empty() || std::ranges::any_of(rules.validated_prefixes, holds_it));
}

OriginCheck::OriginCheck(TableState& table, PeerId peer, const Attributes& attributes)
    : table_(table),
      peer_(peer),
      attributes_(attributes),
      rules_(*table.peer(peer).rules),
      is_on_(rules_.validates_origins()) {
  if (is_on_) query_ = query_for(rules_, attributes);
}

std::optional<Validity> OriginCheck::validate(const Prefix& prefix) {
  table_.spent += kLookupCost;
  if (table_.validator == nullptr) return last_validity_of(prefix);
  OriginQuery query = query_;
  query.prefix = prefix;
  query.ignores_max_length = query_.ignores_max_length && is_blackholed(prefix);
  if (const Validity validity = table_.validator->validate(query); validity != Validity::unverified)
    return validity;
  const std::optional<Validity> last = last_validity_of(prefix);
  table_.has_doubted_origins |= last == Validity::unverified;
  return last;
}

// Whether a route that asks to be a blackhole would become one if it were valid. The policy may remove the
// community, and the route would then draw packets.
bool OriginCheck::is_blackholed(const Prefix& prefix) const {
  const Policy& policy = rules_.policy;
  table_.spent += policy.route_cost(PackedAttributes(attributes_).bytes().size()) + policy.prefix_cost();
  const Policy::Terms matched =
      policy.decide(policy.narrow(prefix.family(), attributes_, Validity::valid), prefix);
  return policy.accepts(matched) && carries(attributes_, policy.edit(matched, attributes_), kBlackhole);
}

std::optional<Validity> OriginCheck::last_validity_of(const Prefix& prefix) const {
  const Paths& paths = table_.paths;
  for (const PathId path : paths.paths_of(Entry(table_.entries.get(prefix)))) {
    if (paths.source_of(path).peer != peer_) continue;
    table_.spent += unpack_cost(paths, path);
    const OriginQuery last = query_for(rules_, paths.received(path));
    const Verdict& verdict = paths[path].verdict;
    // It may have been valid only as a blackhole.
    if (verdict.kind == Verdict::Kind::blackholed && query_.ignores_max_length && !is_blackholed(prefix))
      continue;
    if (last.origin != query_.origin || last.public_origin != query_.public_origin ||
        last.ignores_max_length != query_.ignores_max_length)
      continue;
    // A route that was in use when validation was turned on waits for the first data, as if it were still
    // off.
    if (!table_.has_had_rpki_data && verdict.validity == Validity::unverified && verdict.accepted())
      return std::nullopt;
    return verdict.validity;
  }
  return Validity::unverified;
}

void run_revalidation(TableState& table) {
  Revalidation& walk = table.revalidation;
  if (!walk.position) return;
  std::vector<Outdated> outdated;
  walk.position = find_outdated(table, *walk.position, outdated);
  import_again(table, outdated);
  if (!walk.position && walk.is_outdated) walk = {.digest = walk.digest, .position = Prefix{}};
}

}  // namespace perch::routing
