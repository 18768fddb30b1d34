#include "border/rib.h"

#include "routing/packed_prefixes.h"

namespace perch::border {
namespace {

using Action = Source::Action;

constexpr Cost kRouteCost = 300;
constexpr Cost kPathCost = 700;
constexpr Cost kPathByteCost = 2;
constexpr Cost kSourceCost = 10;
constexpr Cost kVisitCost = 40;
constexpr size_t kRecordsInASweepStep = 128;

// With its entries in the sets that name it.
constexpr uint64_t kTableBytes = 400;
constexpr uint64_t kTargetBytes = 48;

constexpr uint64_t kPeerBytes = 500;

// A VPN may take so many times the memory that is still free, as a port may in a switch's shared buffer. So a
// lone VPN can have four fifths, and however many flood, a smaller one finds room.
constexpr uint64_t kShareOfFreeMemory = 4;

// Of the sources that need it, the smallest. So a lost Internet gateway's default route goes before its
// table.
const Source* next_to_sweep(const RdTable& routes) {
  const Source* next = nullptr;
  for (const Source& source : routes.sources()) {
    if (source.routes == 0 || source.kind.action == Action::keep) continue;
    if (next == nullptr || source.routes < next->routes) next = &source;
  }
  return next;
}

}  // namespace

// ---- Peers

void Rib::add_peer(Ipv4Address peer, bool is_client) {
  PERCH_CHECK(peers_.emplace(peer, Peer{.is_client = is_client}).second);
  memory_bytes_ += kPeerBytes;
}

void Rib::remove_peer(Ipv4Address peer) {
  PERCH_CHECK(!peers_.at(peer).rules && peers_.at(peer).interests.empty());
  for (const Family family : kFamilies) flush(peer, family);
  forget_discarded(peer);
  peers_.erase(peer);
  news_.peers.erase(peer);
  memory_bytes_ -= kPeerBytes;
}

void Rib::add_interest(Ipv4Address address, Target target) {
  Peer& peer = peers_.at(address);
  if (++peer.interests[target] > 1) return;
  memory_bytes_ += 2 * kTargetBytes;
  TargetUse& use = targets_[target];
  use.peers.insert(address);
  if (peer.is_client && ++use.clients == 1) on_first_import(target);
  review_subscriptions(address, target);
}

void Rib::remove_interest(Ipv4Address address, Target target) {
  Peer& peer = peers_.at(address);
  if (--peer.interests.at(target) > 0) return;
  memory_bytes_ -= 2 * kTargetBytes;
  peer.interests.erase(target);
  review_subscriptions(address, target);
  TargetUse& use = targets_.at(target);
  use.peers.erase(address);
  if (peer.is_client && --use.clients == 0) on_last_import(target);
  drop_if_unused(target);
}

std::vector<Target> Rib::imported_targets() const {
  std::vector<Target> imported;
  for (const auto& [target, use] : targets_) {
    if (use.clients != 0) imported.push_back(target);
  }
  return imported;
}

std::vector<Target> Rib::interests(Ipv4Address peer) const {
  std::vector<Target> targets;
  for (const auto& [target, count] : peers_.at(peer).interests) targets.push_back(target);
  return targets;
}

std::set<Ipv4Address> Rib::peers_that_want(Target target) const {
  const auto use = targets_.find(target);
  return use == targets_.end() ? std::set<Ipv4Address>() : use->second.peers;
}

std::vector<Target> Rib::targets_sent_by(Ipv4Address peer) const {
  std::set<Target> targets;
  for (const TableKey key : peers_.at(peer).sourced) targets.merge(std::set(tables_.at(key).targets));
  targets.erase(kEveryTarget);
  return {targets.begin(), targets.end()};
}

bool Rib::is_imported(const Targets& targets) const {
  return std::ranges::any_of(targets, [&](Target target) {
    const auto use = targets_.find(target);
    return use != targets_.end() && use->second.clients != 0;
  });
}

void Rib::on_first_import(Target target) {
  news_.imports.emplace_back(target, true);
  for (const Ipv4Address address : discarding_) {
    Peer& peer = peers_.at(address);
    if (!peer.discarded.contains(target)) continue;
    peer.lacking.insert(target);
    news_.peers.insert(address);
  }
}

void Rib::on_last_import(Target target) {
  news_.imports.emplace_back(target, false);
  for (const TableKey key : targets_.at(target).tables) {
    for (Source& source : tables_.at(key).routes.sources()) {
      Source::Kind& kind = source.kind;
      if (source.routes == 0 || kind.from_client || kind.action == Action::flush || is_imported(kind.targets))
        continue;
      if (keeps_unimported(kind.peer)) continue;
      kind.action = Action::flush;
      note_discarded(kind.peer, kind.targets);
      sweeps_.insert(key);
    }
  }
}

void Rib::note_discarded(Ipv4Address peer, const Targets& targets) {
  std::set<Target>& discarded = peers_.at(peer).discarded;
  for (const Target target : targets) memory_bytes_ += discarded.insert(target).second ? kTargetBytes : 0;
  discarding_.insert(peer);
}

void Rib::forget_discarded(Ipv4Address address) {
  Peer& peer = peers_.at(address);
  memory_bytes_ -= std::exchange(peer.discarded, {}).size() * kTargetBytes;
  peer.lacking.clear();
  discarding_.erase(address);
}

void Rib::drop_if_unused(Target target) {
  const TargetUse& use = targets_.at(target);
  if (use.tables.empty() && use.peers.empty()) targets_.erase(target);
}

// ---- Routes in

bool Rib::keeps_unimported(Ipv4Address peer) const {
  return memory_bytes_ < unimported_limit_ && !peers_.at(peer).has_rt_constraint;
}

// A route counts as of the smallest VPN that it is in, since a target for shared services is on many VPNs.
bool Rib::has_room(const Targets& targets, uint64_t share) const {
  const uint64_t most = share * (memory_limit_ - std::min(memory_limit_, memory_bytes_));
  return memory_bytes_ < most || std::ranges::any_of(targets, [&](Target target) {
           const auto use = targets_.find(target);
           return (use == targets_.end() ? 0 : use->second.bytes) < most;
         });
}

// Whether such routes are kept. If not, their targets are noted, so that they can be asked for again.
bool Rib::admit(const Source::Kind& kind) {
  if (!kind.from_client && !keeps_unimported(kind.peer) && !is_imported(kind.targets)) {
    note_discarded(kind.peer, kind.targets);
    return false;
  }
  if (has_room(kind.targets, kShareOfFreeMemory)) return true;
  peers_.at(kind.peer).lacking.insert(kind.targets.begin(), kind.targets.end());
  news_.peers.insert(kind.peer);
  return false;
}

// With half the share, so that a VPN which stays at its limit is not asked for again and again.
bool Rib::would_gain_by_refresh(Ipv4Address peer) const {
  return std::ranges::any_of(peers_.at(peer).lacking,
                             [&](Target target) { return has_room({target}, kShareOfFreeMemory / 2); });
}

void Rib::announce(Ipv4Address address, TableKey key, const Path& path, std::span<const Prefix> prefixes,
                   bool external) {
  Peer& peer = peers_.at(address);
  const Source::Kind kind{.peer = address,
                          .from_client = peer.is_client,
                          .external = external,
                          .long_lived_stale = has_community(path, routing::kLlgrStale),
                          .targets = targets_of(path)};
  if (!admit(kind)) return withdraw(address, key, prefixes);
  Table& table = find_or_add_table(key);
  for (const Target target : kind.targets) add_target(key, table, target);
  if (peer.sourced.insert(key).second) table.senders.insert(address);
  change(key, table, kind, &path, prefixes);
}

void Rib::withdraw(Ipv4Address peer, TableKey key, std::span<const Prefix> prefixes) {
  spent_ += kRouteCost;
  if (peers_.at(peer).sourced.contains(key)) change(key, tables_.at(key), {.peer = peer}, nullptr, prefixes);
}

Rib::Table& Rib::find_or_add_table(TableKey key) {
  const auto [place, added] = tables_.try_emplace(key);
  if (added) add_target(key, place->second, kEveryTarget);
  return place->second;
}

// No route of the table has had the target, so its peers can begin to be sent such routes without a walk.
void Rib::add_target(TableKey key, Table& table, Target target) {
  if (!table.targets.insert(target).second) return;
  TargetUse& use = targets_[target];
  use.tables.insert(key);
  use.bytes += table.charged_bytes;
  for (const Ipv4Address address : use.peers) {
    if (Subscription* subscription = subscribe(address, key, table)) subscription->add_new_target(target);
  }
}

void Rib::change(TableKey key, Table& table, const Source::Kind& kind, const Path* path,
                 std::span<const Prefix> prefixes) {
  std::array<uint8_t, RdTable::kMostPrefixesInARecord * routing::kMostPackedBytes> room;
  while (!prefixes.empty()) {
    const size_t count = std::min(prefixes.size(), RdTable::kMostPrefixesInARecord);
    Writer packed(room);
    for (const Prefix& prefix : prefixes.first(count)) routing::pack(packed, prefix);
    change(key, table, kind, path, Bytes(packed.written()));
    prefixes = prefixes.subspan(count);
    spent_ += kRouteCost * count;
  }
  settle(key, table);
}

void Rib::change(TableKey key, Table& table, const Source::Kind& kind, const Path* path, Bytes prefixes) {
  const RecordNumber old_end = table.routes.end();
  RdTable::BestChanges changes;
  table.routes.change(kind, path, prefixes, changes);
  tell_subscribers(key, table, old_end, kind.targets, changes);
  spent_ += kPathCost + kPathByteCost * (path != nullptr ? path->attributes.size() : 0) +
            kSourceCost * table.routes.sources().size() + kRouteCost * changes.size();
}

// Brings the accounts up to date after a change, and removes a table that is of no more use.
void Rib::settle(TableKey key, Table& table) {
  routes_ -= table.counted_routes;
  table.counted_routes = table.routes.routes();
  routes_ += table.counted_routes;
  const uint64_t bytes = kTableBytes + 2 * kTargetBytes * table.targets.size() + table.routes.memory_bytes();
  const uint64_t growth = bytes - std::exchange(table.charged_bytes, bytes);
  memory_bytes_ += growth;
  for (const Target target : table.targets) targets_.at(target).bytes += growth;
  if (!table.routes.empty()) return;
  // A subscription to an empty table ends once it has sent its withdrawals, and comes back here then.
  if (std::ranges::any_of(table.subscribers, [](const auto& each) { return each.second.owes_withdrawals(); }))
    return;
  while (!table.subscribers.empty()) unsubscribe(table.subscribers.begin()->first, key);
  for (const Ipv4Address address : table.senders) {
    if (const auto peer = peers_.find(address); peer != peers_.end()) peer->second.sourced.erase(key);
  }
  for (const Target target : table.targets) {
    targets_.at(target).tables.erase(key);
    targets_.at(target).bytes -= bytes;
    drop_if_unused(target);
  }
  memory_bytes_ -= bytes;
  sweeps_.erase(key);
  tables_.erase(key);
}

// ---- Stale routes

void Rib::edit_sources(Ipv4Address peer, Family family, absl::FunctionRef<void(Source::Kind&)> edit) {
  for (const TableKey key : peers_.at(peer).sourced) {
    if (key.family != family) continue;
    RdTable& routes = tables_.at(key).routes;
    for (Source& source : routes.sources()) {
      if (source.routes != 0 && source.kind.peer == peer && source.kind.action != Action::flush)
        edit(source.kind);
    }
    if (next_to_sweep(routes) != nullptr) sweeps_.insert(key);
  }
}

void Rib::flush(Ipv4Address peer, Family family) {
  edit_sources(peer, family, [](Source::Kind& kind) { kind.action = Action::flush; });
}

void Rib::mark_stale(Ipv4Address peer, Family family) {
  edit_sources(peer, family, [](Source::Kind& kind) { kind.stale = true; });
}

void Rib::flush_stale(Ipv4Address peer, Family family) {
  edit_sources(peer, family, [](Source::Kind& kind) {
    if (kind.stale) kind.action = Action::flush;
  });
}

void Rib::retain_stale(Ipv4Address peer, Family family) {
  edit_sources(peer, family, [](Source::Kind& kind) {
    if (kind.stale && !kind.long_lived_stale) kind.action = Action::tag_stale;
  });
}

void Rib::flush_stale_beside(Ipv4Address peer, Ipv4Address other) {
  for (const TableKey key : peers_.at(peer).sourced) {
    const std::span<Source> sources = tables_.at(key).routes.sources();
    const auto is_live = [&](const Source& each) {
      return each.routes != 0 && each.kind.peer == other && each.kind.action == Action::keep;
    };
    if (std::ranges::none_of(sources, is_live)) continue;
    for (Source& source : sources) {
      if (source.routes == 0 || source.kind.peer != peer || !source.kind.stale) continue;
      source.kind.action = Action::flush;
      sweeps_.insert(key);
    }
  }
}

void Rib::flush_stale_with(Ipv4Address peer, Target target) {
  const auto use = targets_.find(target);
  if (use == targets_.end()) return;
  for (const TableKey key : use->second.tables) {
    for (Source& source : tables_.at(key).routes.sources()) {
      Source::Kind& kind = source.kind;
      spent_ += kVisitCost;
      if (source.routes == 0 || kind.peer != peer || !kind.stale ||
          !std::ranges::binary_search(kind.targets, target))
        continue;
      kind.action = Action::flush;
      sweeps_.insert(key);
    }
  }
}

// Only other sandboxes' matter to a client, and each of those has an RD and so a source of its own.
std::set<Ipv4Address> Rib::stale_next_hops(Ipv4Address client, std::span<const Ipv4Address> senders) const {
  std::set<Ipv4Address> next_hops;
  if (senders.empty()) return next_hops;
  for (const TableKey key : peers_.at(client).subscribed) {
    for (const Source& source : tables_.at(key).routes.sources()) {
      const Source::Kind& kind = source.kind;
      if (source.best_routes != 0 && kind.stale && kind.action != Action::flush &&
          std::ranges::binary_search(senders, kind.peer))
        next_hops.insert(source.first.next_hop);
    }
  }
  return next_hops;
}

// Tables take turns, so a small customer's routes do not wait for a large one's.
void Rib::sweep(Cost allowance) {
  for (const Cost until = spent_ + allowance; has_sweeps() && spent_ < until;) {
    const TableKey key = next_in_turn(sweeps_, last_swept_);
    Table& table = tables_.at(key);
    sweep_table(key, table);
    if (next_to_sweep(table.routes) == nullptr) sweeps_.erase(key);
    settle(key, table);
  }
}

// The cursor goes round the records of one source after another, until none is left that needs it.
void Rib::sweep_table(TableKey key, Table& table) {
  const Source* source = next_to_sweep(table.routes);
  if (source == nullptr) return;
  if (table.sweep_cursor < source->first_record || table.sweep_cursor > source->last_record)
    table.sweep_cursor = source->first_record;
  std::optional<Record> found;
  size_t visited = 0;
  const bool has_ended = table.routes.visit(table.sweep_cursor, [&](const Record& record) {
    table.sweep_cursor = record.number + 1;
    if (table.routes.source(record.source).kind.action != Action::keep) found = record;
    return !found && ++visited < kRecordsInASweepStep;
  });
  if (has_ended) table.sweep_cursor = 0;
  spent_ += kRouteCost + kVisitCost * visited + kSourceCost * table.routes.sources().size();
  if (!found) return;

  Source::Kind kind = table.routes.source(found->source).kind;
  const auto tagged =
      kind.action == Action::tag_stale ? as_long_lived_stale(table.routes.path_of(*found)) : std::nullopt;
  kind.action = Action::keep;
  kind.long_lived_stale = true;
  change(key, table, kind, tagged ? &*tagged : nullptr, Bytes(copy_of(found->prefixes)));
}

// ---- Reading

void Rib::visit_tables(TableKey from, absl::FunctionRef<bool(TableKey, const RdTable&)> visitor) const {
  auto next = tables_.lower_bound(from);
  while (next != tables_.end() && visitor(next->first, next->second.routes)) ++next;
}

RouteCounts Rib::counts(Ipv4Address address) const {
  const Peer& peer = peers_.at(address);
  RouteCounts counts;
  for (const TableKey key : peer.subscribed) {
    const Table& table = tables_.at(key);
    const Filter& filter = table.subscribers.at(address).filter();
    for (const Source& source : table.routes.sources())
      counts.advertised += filter.passes(source.kind) ? source.best_routes : 0;
  }
  for (const TableKey key : peer.sourced) {
    for (const Source& source : tables_.at(key).routes.sources()) {
      if (source.kind.peer != address || source.kind.action == Action::flush) continue;
      counts.received += source.routes;
      counts.stale += source.kind.stale ? source.routes : 0;
    }
  }
  return counts;
}

bool Rib::dismantle() {
  constexpr uint64_t kSliceBytes = 4 << 20;
  for (uint64_t freed = 0; !tables_.empty() && freed < kSliceBytes; tables_.erase(tables_.begin()))
    freed += tables_.begin()->second.charged_bytes * 2;
  return tables_.empty();
}

// Whether all that one part names is there in the other.
bool Rib::is_consistent() const {
  const auto has_table = [&](TableKey key) { return tables_.contains(key); };
  const auto has_peer = [&](Ipv4Address address) { return peers_.contains(address); };
  const auto has_target = [&](Target target) { return targets_.contains(target); };
  const auto key = [](const auto& entry) { return entry.first; };
  const auto value = [](const auto& entry) -> const auto& { return entry.second; };
  const auto peer_fits = [&](const auto& entry) {
    const auto& [address, peer] = entry;
    const auto is_subscribed = [&, &address = address](TableKey key) {
      return has_table(key) && tables_.at(key).subscribers.contains(address);
    };
    return std::ranges::all_of(peer.sourced, has_table) &&
           std::ranges::all_of(peer.subscribed, is_subscribed) &&
           std::ranges::includes(peer.subscribed, peer.to_refresh) &&
           std::ranges::includes(peer.subscribed, peer.to_send) &&
           std::ranges::includes(peer.subscribed, peer.feeding) &&
           std::ranges::all_of(peer.interests, has_target, key);
  };
  const auto table_fits = [&](const Table& table) {
    const auto exports = [&](Ipv4Address address) { return has_peer(address) && peers_.at(address).rules; };
    return std::ranges::all_of(table.targets, has_target) &&
           std::ranges::all_of(table.subscribers, exports, key);
  };
  const auto target_fits = [&](const TargetUse& use) {
    return std::ranges::all_of(use.tables, has_table) && std::ranges::all_of(use.peers, has_peer);
  };
  return std::ranges::all_of(peers_, peer_fits) && std::ranges::all_of(tables_, table_fits, value) &&
         std::ranges::all_of(targets_, target_fits, value) && std::ranges::all_of(sweeps_, has_table) &&
         std::ranges::all_of(discarding_, has_peer);
}

}  // namespace perch::border
