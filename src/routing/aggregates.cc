#include "routing/aggregates.h"

#include "routing/route_writer.h"

namespace perch::routing {
namespace {

constexpr Cost kSliceCost = 100 * kMicrosecond;
constexpr Cost kAggregateCost = 4;
constexpr Cost kVisitCost = 40;

// Another PE's route does not, or this one would draw packets that it can only discard.
bool contributes(const Paths& paths, PathId offer) {
  if (offer == kNoPath) return false;
  const Source& source = paths.source_of(offer);
  return source.protocol != Protocol::ibgp && !source.is_aggregate;
}

}  // namespace

void Aggregates::Aggregate::set_witness(std::optional<Prefix> found) {
  is_unwritten |= found.has_value() != witness.has_value();
  witness = found;
  position.reset();
}

void Aggregates::configure(std::span<const Prefix> prefixes) {
  const std::vector<Aggregate> before = std::exchange(all_, {});
  for (const Prefix& prefix : prefixes) {
    const auto kept = std::ranges::find(before, prefix, &Aggregate::prefix);
    all_.push_back(kept != before.end() ? *kept : Aggregate{.prefix = prefix, .position = prefix});
  }
}

void Aggregates::on_change(TableState& table, const Prefix& prefix, PathId offer) {
  table.spent += kAggregateCost * all_.size();
  const bool is_contributor = contributes(table.paths, offer);
  for (Aggregate& each : all_) {
    if (prefix.length <= each.prefix.length || !each.prefix.contains(prefix)) continue;
    if (is_contributor && (!each.witness || each.position)) each.set_witness(prefix);
    if (!is_contributor && each.witness == prefix && !each.position) each.position = each.prefix;
  }
}

Verdict Aggregates::verdict_for(const Prefix& prefix) const {
  const auto found = std::ranges::find(all_, prefix, &Aggregate::prefix);
  return {found != all_.end() && found->witness ? Verdict::Kind::accepted : Verdict::Kind::dead_next_hop};
}

bool Aggregates::has_work() const {
  return std::ranges::any_of(all_, [](const Aggregate& each) { return each.position || each.is_unwritten; });
}

void Aggregates::search(TableState& table) {
  const auto searches =
      std::ranges::count_if(all_, [](const Aggregate& each) { return each.position.has_value(); });
  for (Aggregate& each : all_) {
    if (!each.position) continue;
    const Cost until = table.spent + kSliceCost / searches;
    std::optional<Prefix> found;
    each.position = table.entries.visit(*each.position, [&](const Prefix& prefix, uint64_t value) {
      if (table.spent >= until || !each.prefix.contains(prefix)) return false;
      table.spent += kVisitCost;
      if (prefix != each.prefix && contributes(table.paths, table.paths.offer_of(Entry(value))))
        found = prefix;
      return !found;
    });
    if (found || !each.position || !each.prefix.contains(*each.position)) each.set_witness(found);
  }
}

// A path that the config has yet to write will get its verdict then.
void Aggregates::write(TableState& table) {
  for (Aggregate& each : all_) {
    if (!std::exchange(each.is_unwritten, false)) continue;
    for (const PathId id : table.paths.paths_of(Entry(table.entries.get(each.prefix)))) {
      if (!table.paths.source_of(id).is_aggregate) continue;
      Path path = table.paths[id];
      path.verdict = verdict_for(each.prefix);
      const Held<PathId> anew = table.paths.intern(path, table.paths.received(id));
      RouteWriter(table).put(each.prefix, table.paths.source_of(id).name(), *anew);
      break;
    }
  }
}

}  // namespace perch::routing
