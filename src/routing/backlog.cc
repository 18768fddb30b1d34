#include "routing/backlog.h"

namespace perch::routing {
namespace {

constexpr size_t kTrimSlice = 512;
constexpr size_t kDropSlice = 512;
constexpr Cost kPeerScanCost = 10;

constexpr Cost kEvictionSlice = 300 * kMicrosecond;

// A whole table's worth of UPDATEs fits, even if every route comes twice. So a peer that is merely slower
// than the sender is still sent them well packed. A backlog is sent in the order of its prefixes, which takes
// several times the bytes.
uint64_t log_bound(const TableState& table) { return 32 * 1024 + 32 * table.entries.size(); }

// Each peer has a trie of its own, so they soon outgrow the cache together.
Cost backlog_cost(const TableState& table, const Prefix& prefix) {
  constexpr uint64_t kCachedPrefixes = 32 << 10;
  return (table.backlogs > kCachedPrefixes ? 4 : 1) * trie_cost(prefix);
}

PeerId id_of(const TableState& table, const Peer& peer) { return PeerId(&peer - table.peers.data()); }

// With many slow peers even one change takes several slices, so this may stop short and set `untidy`.
void evict_down_to(TableState& table, uint64_t bytes) {
  const Cost until = table.spent + kEvictionSlice;
  while (table.log.memory_bytes() > bytes) {
    for (Peer& peer : table.peers) {
      if (table.spent >= until) {
        table.untidy = true;
        return;
      }
      table.spent += kPeerScanCost;
      if (peer.out.active() && peer.out.cursor == table.log.begin()) spill(table, id_of(table, peer));
    }
    table.log.pop(table.paths);
  }
}

void note_in_backlog(TableState& table, PeerId peer, const Prefix& prefix, PathId before, PathId after) {
  PrefixMap& backlog = table.peer(peer).backlog;
  table.backlog_bytes -= backlog.allocated_bytes();
  uint64_t& value = backlog.insert(prefix);
  table.backlog_bytes += backlog.allocated_bytes();
  if (value == 0) {
    value = backlog_value(before);
    table.paths.retain(before);
    ++table.backlogs;
    table.pinned_by_backlogs += table.paths.pinned_bytes(before);
    table.note_change({peer}, prefix, false, true);
  } else if (table.paths.same_offer(backlog_path(value), after)) {
    // Back to what the peer has. Without this, prefixes that come and go would pile up for ever.
    take_from_backlog(table, peer, prefix);
  }
}

}  // namespace

void publish(TableState& table, Change change) {
  table.spent += kPeerScanCost * table.peers.size();
  const uint64_t end = table.log.end();
  const auto has_use_for_it = [&](const Peer& peer) { return concerns(table, id_of(table, peer), change); };
  if (std::ranges::none_of(table.peers, has_use_for_it)) return;
  // Peers that are up to date and have no use for it need not even wake.
  for (Peer& peer : table.peers) {
    if (peer.out.active() && peer.out.cursor == end && !has_use_for_it(peer)) ++peer.out.cursor;
  }
  table.log.push(table.paths, std::move(change));

  // The bound falls as the table shrinks, so the log must be able to lose more than it gains.
  if (table.log.memory_bytes() <= log_bound(table)) return;
  const uint64_t least =
      table.log.memory_bytes() - std::min(table.log.memory_bytes(), 2 * table.log[end].memory_bytes());
  evict_down_to(table, std::max(least, log_bound(table)));
}

bool is_log_nearly_full(const TableState& table) {
  return table.log.memory_bytes() > log_bound(table) / 4 * 3;
}

bool is_log_full(const TableState& table) {
  return table.untidy && table.log.memory_bytes() > log_bound(table);
}

PathId seen_by(const TableState& table, PeerId peer, PathId path) {
  return path != kNoPath && table.paths.source_of(path).peer == peer ? kNoPath : path;
}

bool concerns(const TableState& table, PeerId peer, const Change& change) {
  return change.shortest < table.peers[raw(peer)].out.length_limit[change.family] &&
         seen_by(table, peer, change.before) != seen_by(table, peer, change.after);
}

void spill(TableState& table, PeerId peer) {
  const Change& change = table.log[table.peer(peer).out.cursor++];
  if (!concerns(table, peer, change)) return;
  change.for_each_prefix([&](const Prefix& prefix) { defer(table, peer, prefix, change); });
}

void defer(TableState& table, PeerId peer, const Prefix& prefix, const Change& change) {
  table.spent += backlog_cost(table, prefix);
  if (prefix.length >= table.peer(peer).out.length_limit[change.family]) return;
  const PathId before = seen_by(table, peer, change.before);
  const PathId after = seen_by(table, peer, change.after);
  if (before != after)
    note_in_backlog(table, peer, prefix, overtake_feed(table, peer, prefix, before, after), after);
}

std::optional<Held<PathId>> take_from_backlog(TableState& table, PeerId peer, const Prefix& prefix) {
  PrefixMap& backlog = table.peer(peer).backlog;
  const uint64_t value = backlog.get(prefix);
  if (value == 0) return std::nullopt;
  table.spent += backlog_cost(table, prefix);
  table.backlog_bytes -= backlog.allocated_bytes();
  backlog.erase(prefix);
  table.backlog_bytes += backlog.allocated_bytes();
  --table.backlogs;
  table.pinned_by_backlogs -= table.paths.pinned_bytes(backlog_path(value));
  table.note_change({peer}, prefix, true, false);
  return Held<PathId>(table.paths, backlog_path(value));
}

void trim_log(TableState& table) {
  table.spent += kPeerScanCost * table.peers.size();
  uint64_t needed = table.log.end();
  for (const Peer& peer : table.peers) {
    if (peer.out.active()) needed = std::min(needed, peer.out.cursor);
  }
  for (size_t i = 0; i < kTrimSlice && table.log.begin() < needed; ++i) table.log.pop(table.paths);
  if (table.log.begin() < needed) table.untidy = true;
}

void evict_excess(TableState& table) { evict_down_to(table, log_bound(table)); }

void drop_idle_backlogs(TableState& table) {
  const auto peer = std::ranges::find_if(table.peers, has_idle_backlog);
  if (peer == table.peers.end()) return;
  for (const auto& [prefix, value] : peer->backlog.read({}, std::nullopt, kDropSlice).items) {
    take_from_backlog(table, id_of(table, *peer), prefix);
  }
  table.untidy = true;
}

}  // namespace perch::routing
