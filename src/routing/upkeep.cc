#include "routing/upkeep.h"

#include "routing/importer.h"
#include "routing/local_routes.h"
#include "routing/origin_validation.h"
#include "routing/revision.h"
#include "routing/route_writer.h"
#include "routing/vpn_space.h"

namespace perch::routing {
namespace {

// A slice looks at so many paths, and a path that needs care counts as kCareCost of them.
constexpr size_t kSlice = 4096;
constexpr size_t kCareCost = 24;
// With long attributes or policies it ends sooner, after this much.
constexpr Cost kSliceCost = 400 * kMicrosecond;

enum class Care : uint8_t { none, flush, revisit };

bool has_new_first_hop(const TableState& table, Via via) { return resolve_indirect(table, via); }

Care care_for(TableState& table, PathId path, Family family) {
  const Source& source = table.paths.source_of(path);
  const auto care_for_next_hop = [&](bool peer_bfd_down) {
    const bool is_outdated = table.upkeep->thorough &&
                             table.next_hops.is_outdated(table.paths[path].verdict, source, peer_bfd_down);
    return is_outdated ? Care::revisit : Care::none;
  };
  if (source.peer == kNoPeer) return care_for_next_hop(false);
  const Peer& peer = table.peer(source.peer);
  if (source.generation < peer.in[family].flush_below) return Care::flush;
  if (source.via.indirect && table.upkeep->thorough && has_new_first_hop(table, source.via))
    return Care::revisit;
  return peer.revisit ? Care::revisit : care_for_next_hop(peer.rules->bfd_down);
}

bool needs_care(TableState& table, Entry entry, Family family) {
  bool needed = entry.is_list() && table.paths[entry.list()].max_paths != table.max_paths;
  table.paths.for_each_path(entry,
                            [&](PathId path) { needed |= care_for(table, path, family) != Care::none; });
  return needed;
}

Held<PathId> revisit_static(TableState& table, PathId id) {
  Path path = table.paths[id];
  path.verdict = {table.next_hops.verdict_for(table.paths[path.source], /*peer_bfd_down=*/false)};
  return table.paths.intern(path, table.paths.received(id));
}

Held<PathId> revisit(TableState& table, const Prefix& prefix, PathId id) {
  const uint16_t hold = table.paths[id].verdict.hold();
  return table.paths.held_back(*import_anew(table, prefix, id), hold);
}

// Takes the paths from `from` on. Returns the one at which the slice ended, if it did.
std::optional<PathName> take_care(TableState& table, RouteWriter& writer, const Prefix& prefix, Entry entry,
                                  std::optional<PathName> from) {
  const Cost until = table.spent + kSliceCost;
  absl::InlinedVector<Held<PathId>, 4> revisited;
  PathIds kept;
  std::optional<PathName> next;
  for (PathId path : table.paths.paths_of(entry)) {
    const Care care = care_for(table, path, prefix.family());
    if (care == Care::revisit && !next) {
      const PathName name = table.paths.source_of(path).name();
      if (table.spent >= until) {
        next = name;
      } else if (name >= from) {
        path = *revisited.emplace_back(revisit(table, prefix, path));
      }
    }
    if (care != Care::flush && path != kNoPath) kept.push_back(path);
  }
  writer.set(prefix, std::move(kept));
  return next;
}

// False if the slice ended before they were all done; the walk then stands at what is next.
bool take_care_of_all(TableState& table, std::span<const std::pair<Prefix, Entry>> due) {
  Upkeep& walk = *table.upkeep;
  const Cost until = table.spent + kSliceCost;
  const std::optional<PathName> from = std::exchange(walk.next_path, std::nullopt);
  RouteWriter writer(table);
  for (const auto& [prefix, entry] : due) {
    if (table.spent < until) {
      walk.next_path = take_care(table, writer, prefix, entry, prefix == walk.position ? from : std::nullopt);
      if (!walk.next_path) continue;
    }
    walk.position = prefix;
    return false;
  }
  return true;
}

// Imports again those of the prefix's paths from the Internet whose verdict a VPN route has outdated.
void recheck(TableState& table, RouteWriter& writer, const Prefix& prefix) {
  const bool is_inside = is_inside_vpn(table, prefix);
  absl::InlinedVector<Held<PathId>, 4> revisited;
  PathIds kept;
  for (PathId path : table.paths.paths_of(Entry(table.entries.get(prefix)))) {
    if (table.paths.source_of(path).via.next_hop.is_internet &&
        is_inside != (table.paths[path].verdict.kind == Verdict::Kind::inside_vpn))
      path = *revisited.emplace_back(revisit(table, prefix, path));
    if (path != kNoPath) kept.push_back(path);
  }
  if (!revisited.empty()) writer.set(prefix, std::move(kept));
}

bool has_flushed_routes(const TableState& table) {
  return std::ranges::any_of(table.peers, [](const Peer& peer) {
    return peer.in.ipv4.flushed.received > 0 || peer.in.ipv6.flushed.received > 0;
  });
}

// Others leave an Internet gateway when they lose these, so they do not wait for the walk.
void flush_default_routes(TableState& table) {
  RouteWriter writer(table);
  for (const Family family : kFamilies) {
    const Prefix everything{{family}};
    const PathIds all = table.paths.paths_of(Entry(table.entries.get(everything)));
    PathIds kept;
    std::ranges::copy_if(all, std::back_inserter(kept),
                         [&](PathId path) { return care_for(table, path, family) != Care::flush; });
    if (kept.size() != all.size()) writer.set(everything, std::move(kept));
  }
}

void finish_revisit(TableState& table) {
  table.upkeep->thorough = false;
  table.walk_keeps_partners = true;
  for (Peer& peer : table.peers) {
    peer.revisit = false;
    peer.addresses = std::vector<Prefix>();
  }
  if (std::exchange(table.laps_owed, 0) != 0) mark_revised(table);
}

void finish(TableState& table) {
  finish_revisit(table);
  table.upkeep.reset();
}

// A peer whose session keeps flapping keeps the walk going, but must not keep a revisit from ending.
void pass_end(TableState& table) {
  table.upkeep->wraps = false;
  if (table.revision_laps > 0 && --table.revision_laps == 0) end_revision(table);
  if (table.laps_owed > 1) {
    --table.laps_owed;
  } else {
    finish_revisit(table);
  }
}

}  // namespace

bool awaits_walk(TableState& table, const Prefix& prefix, Entry entry) {
  return std::ranges::any_of(table.paths.paths_of(entry), [&](PathId path) {
    if (!table.paths[path].verdict.accepted()) return false;
    const Care care = care_for(table, path, prefix.family());
    if (care != Care::revisit) return care == Care::flush;
    const Held<PathId> anew = import_anew(table, prefix, path);
    return *anew == kNoPath || table.paths[*anew].edit != table.paths[path].edit ||
           !table.paths[*anew].verdict.accepted();
  });
}

Held<PathId> import_anew(TableState& table, const Prefix& prefix, PathId id) {
  Paths& paths = table.paths;
  const Path path = paths[id];
  if (paths[path.source].peer == kNoPeer) return revisit_static(table, id);
  const Peer& peer = table.peer(paths[path.source].peer);
  if (!peer.addresses.empty() && !paths[path.source].via.indirect &&
      !is_on_circuit(peer.addresses, paths[path.source].via.next_hop.address))
    return {};
  if (const Source& source = paths[path.source];
      source.generation != peer.in[prefix.family()].generation &&
      source.via.next_hop.address.family == Family::ipv4 &&
      std::ranges::binary_search(peer.rules->expired_next_hops.addresses, source.via.next_hop.address.v4()))
    return {};
  Attributes attributes = paths.received(id);
  if (peer.rules->discards(paths[path.source].via, attributes)) return {};
  Held<AttributesId> received = paths.hold(path.received);

  if (paths[path.source].generation < peer.in[prefix.family()].tag_below) {  // RFC 9494, 4.2
    if (attributes.has(kNoLlgr) || carries(attributes, paths.edit_of(id), kNoLlgr)) return {};
    attributes.add(kLlgrStale);
    received = paths.intern(PackedAttributes(attributes));
  }
  Source from = paths[path.source];
  const bool stands_in = path.verdict.hold() >= Verdict::kFirstStandInHold;
  if (stands_in) from.via.unusable = Unusable::no;  // in place of kStandInMark
  const Held<SourceId> source =
      resolve_indirect(table, from.via) || stands_in ? paths.intern(from) : paths.hold(path.source);
  const auto validity = OriginCheck(table, from.peer, attributes).validity_of(prefix);
  Importer importer(table, *peer.rules, prefix.family(), *source, *received, attributes, validity);
  const bool is_filtered = from.via.next_hop.is_internet && is_inside_vpn(table, prefix);
  return paths.hold(is_filtered ? importer.path_inside_vpn() : importer.path_for(prefix));
}

void mark_revised(TableState& table) {
  for (Peer& peer : table.peers) {
    if (!peer.out.active()) continue;
    peer.out.revised_at = table.log.end();
    peer.out.backlog_laps_owed = kLapsToBeSure;
  }
}

void request_flush(TableState& table) {
  if (!table.upkeep) {
    table.upkeep.emplace();
    table.walk_keeps_partners = true;
  }
  table.upkeep->end = table.upkeep->position;
  table.upkeep->wraps = true;
}

void request_revisit(TableState& table) {
  request_flush(table);
  table.upkeep->thorough = true;
  table.laps_owed = kLapsToBeSure;
  table.upkeep->next_path.reset();
}

// The prefixes take turns, so one that flaps keeps no other waiting.
void run_rechecks(TableState& table) {
  Rechecks& walk = table.rechecks;
  RouteWriter writer(table);
  for (const Cost until = table.spent + kSliceCost / 4; walk.has_work() && table.spent < until;) {
    if (!walk.position) {
      const auto next = walk.due.upper_bound(walk.current);
      walk.position = walk.current =
          walk.due.extract(next == walk.due.end() ? walk.due.begin() : next).value();
    }
    const Prefix prefix = *walk.position;
    recheck(table, writer, prefix);
    walk.position =
        table.entries.visit(prefix, [&](const Prefix& each, uint64_t /*value*/) { return each == prefix; });
    if (walk.position && !walk.current.contains(*walk.position)) walk.position.reset();
  }
}

void run_upkeep(TableState& table) {
  flush_default_routes(table);
  Upkeep& walk = *table.upkeep;
  std::vector<std::pair<Prefix, Entry>> due;
  size_t cost = 0;
  const auto next = table.entries.visit(walk.position, [&](const Prefix& prefix, uint64_t value) {
    if (cost >= kSlice || (!walk.wraps && walk.end <= prefix)) return false;
    const Entry entry(value);
    const size_t paths = entry.is_list() ? table.paths[entry.list()].paths.size() : 1;
    const bool needed = needs_care(table, entry, prefix.family());
    if (needed) due.emplace_back(prefix, entry);
    cost += paths * (needed ? kCareCost : 1);
    return true;
  });

  if (!take_care_of_all(table, due)) return;

  if (!next && !walk.wraps) return finish(table);
  if (!next) pass_end(table);
  walk.position = next.value_or(Prefix{});
  if ((!walk.wraps && walk.end <= walk.position) || (!walk.thorough && !has_flushed_routes(table)))
    finish(table);
}

}  // namespace perch::routing
