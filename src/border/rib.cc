#include "border/rib.h"

#include <ranges>

#include "routing/packed_prefixes.h"

namespace perch::border {
namespace {

using Action = Source::Action;

constexpr Cost kRouteCost = 300;
constexpr Cost kTableCost = 2000;               // to add or remove one
constexpr Cost kRangeCost = 25 * kMicrosecond;  // to close one of an index
constexpr Cost kClosingInASlice = 4 * kRangeCost;
constexpr Cost kPathCost = 700;
constexpr Cost kPathByteCost = 2;
constexpr Cost kSourceCost = 10;
constexpr Cost kVisitCost = 40;
constexpr size_t kFewTargets = 16;
constexpr size_t kRecordsInASweepStep = 128;
constexpr size_t kTargetsInASweepStep = 256;

// With its entries in the sets that name it.
constexpr uint64_t kTableBytes = 400;
constexpr uint64_t kTargetBytes = 48;
// A table's first few targets are shared with other tables as a rule. Each further one needs a TargetUse.
constexpr uint64_t kTargetUseBytes = 160;

// Several steps visit all of a table's targets. So once it has this many, a peer outside adds only those that
// take a dead one's place, and those that are imported, which the site's own config limits.
constexpr size_t kMostSpareTargets = 4096;
// A peer's list of discarded targets takes at most this part of the memory. Then it has kEveryTarget.
constexpr uint64_t kDiscardedDivisor = 64;

constexpr Duration kLongestPauseInATable = 1s;

constexpr uint64_t kPeerBytes = 500;

// A VPN may take so many times the memory that is still free, as a port may in a switch's shared buffer. So a
// lone VPN can have four fifths, and however many flood, a smaller one finds room.
constexpr uint64_t kShareOfFreeMemory = 4;
constexpr uint64_t kReserveDivisor = 64;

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

// Removes those that do not pass, and returns them.
Targets take_all_but(Targets& targets, absl::FunctionRef<bool(Target)> passes) {
  Targets kept;
  Targets taken;
  for (const Target target : targets) (passes(target) ? kept : taken).push_back(target);
  targets = std::move(kept);
  return taken;
}

// Some listed targets that neither a route of the table nor the coming one has, enough to make room for that.
// If the routes could fill half of the list, a search might find nothing time after time, so there is none.
PagedSet<Target> dead_targets(const PagedSet<Target>& listed, const RdTable& routes, const Targets& coming,
                              absl::FunctionRef<bool(Target)> is_wanted, Cost& spent) {
  std::vector<Target> live(coming.begin(), coming.end());
  for (const Source& source : routes.sources()) {
    spent += kSourceCost;
    if (source.routes == 0) continue;
    if (live.size() + source.kind.targets.size() > kMostSpareTargets / 2) return {};
    live.insert(live.end(), source.kind.targets.begin(), source.kind.targets.end());
  }
  live.push_back(kEveryTarget);
  std::ranges::sort(live);
  PagedSet<Target> dead;
  for (const Target target : listed) {
    if (dead.size() == std::max(coming.size(), kTargetsInASweepStep)) break;
    spent += kVisitCost;
    if (!std::ranges::binary_search(live, target) && !is_wanted(target)) dead.insert(target);
  }
  spent += kVisitCost * live.size();
  return dead;
}

}  // namespace

// ---- Peers

void Rib::add_peer(Ipv4Address peer, bool is_client) {
  PERCH_CHECK(!peers_.contains(peer));
  peers_[peer].is_client = is_client;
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
  if (peer.rules) add_walk(address, {.task = Task::review, .tables = use.tables});
}

void Rib::remove_interest(Ipv4Address address, Target target) {
  Peer& peer = peers_.at(address);
  if (--peer.interests.at(target) > 0) return;
  memory_bytes_ -= 2 * kTargetBytes;
  peer.interests.erase(target);
  TargetUse& use = targets_.at(target);
  if (peer.rules && !use.tables.empty()) {
    add_walk(address, {.task = Task::review, .tables = use.tables});
    narrowing_.insert(address);
  }
  use.peers.erase(address);
  if (peer.is_client && --use.clients == 0) on_last_import(address, target);
  drop_if_unused(target);
}

std::vector<Target> Rib::interests(Ipv4Address peer) const {
  std::vector<Target> targets;
  for (const auto& [target, count] : peers_.at(peer).interests) targets.push_back(target);
  return targets;
}

PagedSet<Ipv4Address> Rib::peers_that_want(Target target) const {
  const TargetUse* use = targets_.find(target);
  return use != nullptr ? use->peers : PagedSet<Ipv4Address>();
}

std::vector<Target> Rib::targets_sent_by(Ipv4Address peer) const {
  std::set<Target> targets;
  for (const TableKey key : peers_.at(peer).sourced)
    targets.insert(tables_.at(key).targets.begin(), tables_.at(key).targets.end());
  targets.erase(kEveryTarget);
  return {targets.begin(), targets.end()};
}

bool Rib::is_imported(const Targets& targets) const {
  return std::ranges::any_of(targets, [&](Target target) { return imported_.contains(target); });
}

void Rib::watch(std::optional<Target> target) {
  const std::optional<Target> former = std::exchange(watched_, target);
  if (former == target) return;
  if (target) on_first_import(*target);
  if (!former) return;
  if (const TargetUse* use = targets_.find(*former); use != nullptr && use->clients != 0) return;
  imported_.erase(*former);
  news_.imports.emplace_back(*former, false);
}

void Rib::visit_watched(TableKey from, absl::FunctionRef<bool(TableKey, const RdTable&)> visitor) const {
  const TargetUse* use = watched_ ? targets_.find(*watched_) : nullptr;
  if (use == nullptr) return;
  auto next = use->tables.lower_bound(from);
  while (next != use->tables.end() && visitor(*next, *routes_of(*next))) ++next;
}

void Rib::on_first_import(Target target) {
  if (!imported_.insert(target)) return;
  news_.imports.emplace_back(target, true);
  for (const Ipv4Address address : discarding_) {
    Peer& peer = peers_.at(address);
    if (!peer.discarded.contains(target) && !peer.discarded.contains(kEveryTarget)) continue;
    peer.lacking.insert(target);
    news_.peers.insert(address);
  }
}

void Rib::on_last_import(Ipv4Address client, Target target) {
  if (target == watched_) return;
  imported_.erase(target);
  news_.imports.emplace_back(target, false);
  add_walk(client, {.task = Task::discard_unimported, .tables = tables_with(target)});
}

void Rib::note_discarded(Ipv4Address peer, const Targets& targets) {
  PagedSet<Target>& discarded = peers_.at(peer).discarded;
  for (const Target target : targets) {
    const bool fits = discarded.size() * kTargetBytes < memory_limit_ / kDiscardedDivisor;
    memory_bytes_ +=
        discarded.insert(fits || discarded.contains(target) ? target : kEveryTarget) ? kTargetBytes : 0;
  }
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

// A VPN with many members can take more than its share, as no member is refused a route that is stored. So
// what the peers are owed never takes the last of the memory that the routes have left.
uint64_t Rib::free_bytes() const {
  const TargetUse* all = targets_.find(kEveryTarget);
  const auto left_by = [&](uint64_t bytes) { return memory_limit_ - std::min(memory_limit_, bytes); };
  return std::max(left_by(memory_bytes_), left_by(all != nullptr ? all->bytes : 0) / kReserveDivisor);
}

// A route counts as of the smallest VPN that it is in, since a target for shared services is on many VPNs.
bool Rib::has_room(const Targets& targets, uint64_t share) const {
  const uint64_t most = share * free_bytes();
  return memory_bytes_ < most || std::ranges::any_of(targets, [&](Target target) {
           const TargetUse* use = targets_.find(target);
           return (use != nullptr ? use->bytes + use->subscription_bytes() : 0) < most;
         });
}

// Of routes for which there is no room, withdraws all but those that replace one, and returns those. They may
// be longer than before, so they have a limit too.
std::vector<Prefix> Rib::admit_replacements(const Source::Kind& kind, TableKey key,
                                            std::span<const Prefix> prefixes) {
  const RdTable* routes = has_room(kind.targets, 2 * kShareOfFreeMemory) ? routes_of(key) : nullptr;
  const auto is_own = [&](const Record& record) {
    return routes->source(record.source).kind.peer == kind.peer;
  };
  std::vector<Prefix> admitted;
  std::vector<Prefix> refused;
  for (const Prefix& prefix : prefixes) {
    const bool replaces = routes != nullptr && std::ranges::any_of(routes->records_of(prefix), is_own);
    (replaces ? admitted : refused).push_back(prefix);
  }
  spent_ += kRouteCost * prefixes.size();
  if (refused.empty()) return admitted;
  for (const Target target : kind.targets) peers_.at(kind.peer).lacking.insert(target);
  news_.peers.insert(kind.peer);
  withdraw(kind.peer, key, refused);
  return admitted;
}

// With half the share, so that a VPN which stays at its limit is not asked for again and again.
bool Rib::would_gain_by_refresh(Ipv4Address peer) const {
  // Where so many VPNs each have twice what is free, next to nothing is.
  constexpr size_t kMostConsidered = 1024;
  return std::ranges::any_of(peers_.at(peer).lacking | std::views::take(kMostConsidered),
                             [&](Target target) { return has_room({target}, kShareOfFreeMemory / 2); });
}

void Rib::announce(Ipv4Address address, TableKey key, const Path& path, std::span<const Prefix> prefixes,
                   bool external, std::optional<Time> held_until) {
  Peer& peer = peers_.at(address);
  Source::Kind kind{.peer = address,
                    .from_client = peer.is_client,
                    .external = external,
                    .long_lived_stale = has_community(path, routing::kLlgrStale),
                    .targets = targets_of(path)};
  if (!kind.from_client && !keeps_unimported() && !is_imported(kind.targets)) {
    note_discarded(address, kind.targets);
    return withdraw(address, key, prefixes);
  }
  // A target that nobody imports only spares a refresh when somebody comes to. While memory is short it
  // counts for nothing, or each new one would pass for a small VPN. The route itself keeps all its targets.
  Table* known = tables_.find(key);
  const size_t listed = known != nullptr ? known->targets.size() : 0;
  const bool is_short = !has_room({}, kShareOfFreeMemory);
  const auto make_room = [&] {
    if (known == nullptr) return false;
    // A change of a peer's rules finds its subscriptions by the targets that it wants, so those stay.
    const auto is_wanted = [&](Target target) { return !std::as_const(targets_).at(target).peers.empty(); };
    // The table lists only the dead ones while they are removed.
    PagedSet<Target> kept = std::exchange(known->targets, {});
    known->targets = dead_targets(kept, known->routes, kind.targets, is_wanted, spent_);
    const bool is_enough = known->targets.size() >= kind.targets.size();
    for (const Target target : known->targets) kept.erase(target);
    while (!known->targets.empty()) remove_last_target(key, *known);
    known->targets = std::move(kept);
    return is_enough;
  };
  if (!kind.from_client && (is_short || (listed + kind.targets.size() > kMostSpareTargets && !make_room()))) {
    spent_ += kPathCost * kind.targets.size();
    const Targets unlisted = take_all_but(kind.targets, [&](Target target) {
      return imported_.contains(target) || (!is_short && known != nullptr && known->targets.contains(target));
    });
    if (!unlisted.empty()) note_discarded(address, unlisted);
  }
  std::vector<Prefix> replacements;
  if (is_short && !has_room(kind.targets, kShareOfFreeMemory)) {
    replacements = admit_replacements(kind, key, prefixes);
    prefixes = replacements;
  }
  if (prefixes.empty()) return;
  catch_up(address, key);
  Table& table = find_or_add_table(key);
  for (const Target target : kind.targets) add_target(key, table, target);
  if (!table.routes.has_routes_of(address) && peer.sourced.insert(key)) add_sender(key, table, address);
  change(key, table, kind, &path, prefixes);
  if (held_until) hold(key, table, *held_until);
}

void Rib::withdraw(Ipv4Address peer, TableKey key, std::span<const Prefix> prefixes) {
  spent_ += kRouteCost;
  Table* table = tables_.find(key);
  if (table != nullptr && table->senders.contains(peer))
    change(key, *table, {.peer = peer}, nullptr, prefixes);
}

// Each loop follows one more pointer for all the tables. The other prefixes of a run are often in the record
// of its first, which is looked for only in a table that the run before was not in.
void Rib::prefetch(const Forecast& forecast) const {
  struct Found {
    const Table* table;
    const Forecast::Run* run;
    bool is_first;
  };
  absl::InlinedVector<Found, 64> found;
  for (const Forecast::Run& run : forecast.runs()) {
    if (const Table* table = tables_.find(run.table))
      found.push_back({table, &run, found.empty() || found.back().table != table});
  }
  PackedMap::Prefetch pages;
  for (const auto& [table, run, is_first] : found) {
    table->routes.prefetch_index(forecast.prefixes_of(*run), pages);
    if (!is_first) continue;
    table->routes.prefetch_sources();
    if (table->subscribers.size() > kFewSubscribers || table->targets.size() > kFewTargets) continue;
    for (const Target target : table->targets) std::ignore = targets_.find(target);
    for (const auto& [address, subscription] : table->subscribers) {
      prefetch_between(&subscription, &subscription + 1);
      std::ignore = peers_.find(address);
    }
  }
  pages.run();
  for (const auto& [table, run, is_first] : found) {
    if (is_first) table->routes.prefetch_record(forecast.prefixes_of(*run).front(), pages);
  }
  pages.run();
}

Rib::Table& Rib::find_or_add_table(TableKey key) {
  if (Table* table = tables_.find(key)) return *table;
  spent_ += kTableCost;
  Table& table = tables_[key];
  add_target(key, table, kEveryTarget);
  return table;
}

// No route of the table has the target, so its peers can begin to be sent such routes without a walk.
void Rib::add_target(TableKey key, Table& table, Target target) {
  if (!table.targets.insert(target)) return;
  TargetUse& use = targets_[target];
  use.tables.insert(key);
  use.bytes += table.charged_bytes;
  const auto offer = [&](const PagedSet<Ipv4Address>& peers) {
    for (const Ipv4Address address : peers) {
      if (!wants(std::as_const(peers_).at(address), target)) continue;
      if (Subscription* subscription = subscribe(address, key, table)) subscription->add_new_target(target);
    }
  };
  offer(use.peers);
  if (target != kEveryTarget) offer(peers_that_want(kEveryTarget));  // for the ASBRs among them
}

// No route of the table has it, so its subscriptions need no review.
void Rib::remove_last_target(TableKey key, Table& table) {
  const Target target = table.targets.last_key();
  table.targets.erase(target);
  TargetUse& use = targets_.at(target);
  use.tables.erase(key);
  use.bytes -= table.charged_bytes;
  if (!table.subscribers.empty()) {
    // ASBRs are among those that want every target.
    for (const PagedSet<Ipv4Address>& peers : {use.peers, peers_that_want(kEveryTarget)}) {
      for (const Ipv4Address address : peers) {
        if (Subscription* subscription = table.subscribers.find(address)) subscription->remove_target(target);
      }
      spent_ += kVisitCost * peers.size();
    }
  }
  spent_ += kPathCost;
  drop_if_unused(target);
}

// A client that shares its RD is sent the others' routes of it, whatever their targets. If they are a
// stranger's it then changes to another RD, as only one route for each RD and prefix can be passed on.
void Rib::add_sender(TableKey key, Table& table, Ipv4Address address) {
  table.senders.insert(address);
  if (table.senders.size() == 1) return;
  for (const Ipv4Address sender : table.senders) {
    const Peer* peer = std::as_const(peers_).find(sender);
    if (peer == nullptr || !peer->is_client || (sender != address && table.senders.size() > 2)) continue;
    review_subscription(sender, key, table);
    news_.peers.insert(sender);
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
  const bool was_open = table.routes.is_index_open();
  edit_routes(table, [&] { table.routes.change(kind, path, prefixes, changes, reading_at_.has_value()); });
  if (reading_at_ && table.routes.is_filling()) open_until_ = *reading_at_ + kLongestPauseInATable;
  if (table.routes.is_index_open() != was_open)
    was_open ? open_indexes_.erase(key) : open_indexes_.insert(key);
  tell_subscribers(key, table, old_end, kind, changes);
  spent_ += kPathCost + kPathByteCost * (path != nullptr ? path->attributes.size() : 0) +
            kRouteCost * changes.size();
}

void Rib::read_routes(Time now, bool may_open, absl::FunctionRef<void()> read) {
  if (!may_open || now >= open_until_) {
    open_until_ = {};
    close_indexes(kClosingInASlice);
  }
  if (may_open) reading_at_ = now;
  read();
  reading_at_.reset();
}

void Rib::close_indexes(Cost allowance) {
  for (const Cost began = spent_; !open_indexes_.empty() && spent_ - began < allowance;
       spent_ += kRangeCost) {
    const TableKey key = open_indexes_.first_key();
    Table* table = tables_.find(key);
    if (table != nullptr) {
      table->routes.close_a_range();
      charge_targets(*table);
    }
    if (table == nullptr || !table->routes.is_index_open()) open_indexes_.erase(key);
  }
}

// Whatever changes the number or the kind of a table's routes goes through here, which keeps the peers'
// counts.
void Rib::edit_routes(Table& table, absl::FunctionRef<void()> edit) {
  const Tally before = table.routes.tally();
  edit();
  const Tally& after = table.routes.tally();
  if (after == before) return;
  if (before.size() == 1 && after.size() == 1 && before[0].peer == after[0].peer) {
    return add_counts(after[0].peer, {uint64_t{after[0].routes} - before[0].routes,
                                      uint64_t{after[0].stale} - before[0].stale});
  }
  count_routes(after, 1);
  count_routes(before, -1);
}

void Rib::count_routes(const Tally& tally, int sign) {
  for (const auto& [peer, routes, stale] : tally) add_counts(peer, {routes, stale}, sign);
}

void Rib::add_counts(Ipv4Address peer, const RouteCounts& more, int sign) {
  RouteCounts& counts = counts_[peer];
  counts.received += sign * more.received;
  counts.stale += sign * more.stale;
  counts.advertised += sign * more.advertised;
  if (counts == RouteCounts{}) counts_.erase(peer);
}

// Each of a table's targets is charged all its bytes. So one with many waits until it has gained or lost a
// few bytes for each, and a change costs no more on average than in any other table.
void Rib::charge_targets(Table& table) {
  constexpr int64_t kSlackBytesForATarget = 16;
  const size_t targets = table.targets.size();
  const uint64_t target_bytes =
      2 * kTargetBytes * targets + kTargetUseBytes * (targets - std::min(targets, kFewTargets));
  const uint64_t growth = kTableBytes + target_bytes + table.routes.memory_bytes() - table.charged_bytes;
  const int64_t slack = targets > kFewTargets ? kSlackBytesForATarget * static_cast<int64_t>(targets) : 0;
  if (std::abs(static_cast<int64_t>(growth)) <= slack) return;
  table.charged_bytes += growth;
  memory_bytes_ += growth;
  for (const Target target : table.targets) targets_.at(target).bytes += growth;
  spent_ += kVisitCost * targets;
}

// Brings the accounts up to date after a change, and removes a table that is of no more use.
void Rib::settle(TableKey key, Table& table) {
  routes_ -= table.counted_routes;
  table.counted_routes = table.routes.routes();
  routes_ += table.counted_routes;
  charge_targets(table);
  if (!table.routes.empty()) return;
  // A subscription to an empty table ends once it has sent its withdrawals, and comes back here then.
  if (std::any_of(table.subscribers.begin(), table.subscribers.end(),
                  [](const auto& each) { return each.second.owes_withdrawals(); }))
    return;
  if (table.targets.size() > kTargetsInASweepStep) {
    for (size_t step = 0; step < kTargetsInASweepStep; ++step) remove_last_target(key, table);
    sweeps_.insert(key);
    return;
  }
  while (!table.subscribers.empty()) unsubscribe(table.subscribers.first_key(), key);
  for (const Ipv4Address address : table.senders) {
    if (Peer* peer = peers_.find(address)) peer->sourced.erase(key);
  }
  while (!table.targets.empty()) remove_last_target(key, table);
  memory_bytes_ -= table.charged_bytes;
  spent_ += kTableCost;
  sweeps_.erase(key);
  tables_.erase(key);
}

// ---- Stale routes

// A PE is taken to have an RD, and so a source, of its own.
std::set<std::pair<Ipv4Address, Ipv4Address>> Rib::stale_next_hops(Ipv4Address client,
                                                                   std::span<const Ipv4Address> senders,
                                                                   std::optional<TableKey>& from) {
  constexpr Cost kSliceCost = 100 * kMicrosecond;
  std::set<std::pair<Ipv4Address, Ipv4Address>> next_hops;
  const PagedSet<TableKey>& subscribed = peers_.at(client).subscribed;
  auto next = subscribed.lower_bound(from.value_or(TableKey{}));
  for (const Cost until = spent_ + kSliceCost; next != subscribed.end() && spent_ < until; ++next) {
    for (const Source& source : std::as_const(tables_).at(*next).routes.sources()) {
      const Source::Kind& kind = source.kind;
      spent_ += kPathCost;
      if (source.best_routes != 0 && kind.action != Action::flush &&
          std::ranges::binary_search(senders, kind.peer) &&
          (kind.stale || is_to_be_marked_stale(kind.peer, *next)))
        next_hops.emplace(source.first.next_hop, kind.peer);
    }
  }
  from = next != subscribed.end() ? std::optional(*next) : std::nullopt;
  return next_hops;
}

// Tables take turns, so a small customer's routes do not wait for a large one's.
void Rib::sweep(Cost allowance) {
  const Cost until = spent_ + allowance;
  advance_walks(sweeps_.empty() ? allowance : allowance / 2);
  while (!sweeps_.empty() && spent_ < until) {
    const TableKey key = next_in_turn(sweeps_, last_swept_);
    Table& table = tables_.at(key);
    sweep_table(key, table);
    if (next_to_sweep(table.routes) == nullptr) sweeps_.erase(key);
    settle(key, table);
  }
}

// The cursor goes round the records of one source after another, until none is left that needs it. To choose
// one reads them all, so a turn in a table with many goes on for as long as that took.
void Rib::sweep_table(TableKey key, Table& table) {
  const Source* source = next_to_sweep(table.routes);
  if (source == nullptr) return;
  if (table.sweep_cursor < source->first_record || table.sweep_cursor > source->last_record)
    table.sweep_cursor = source->first_record;
  const Cost choice_cost = kSourceCost * table.routes.sources().size();
  spent_ += choice_cost;
  for (const Cost until = spent_ + choice_cost; spent_ < until;) sweep_record(key, table);
}

// The next that needs it, if one is near the cursor.
void Rib::sweep_record(TableKey key, Table& table) {
  std::optional<Record> found;
  size_t visited = 0;
  const bool has_ended = table.routes.visit(table.sweep_cursor, [&](const Record& record) {
    table.sweep_cursor = record.number + 1;
    if (table.routes.source(record.source).kind.action != Action::keep) found = record;
    return !found && ++visited < kRecordsInASweepStep;
  });
  if (has_ended) table.sweep_cursor = 0;
  spent_ += kRouteCost + kVisitCost * visited;
  if (!found) return;

  Source::Kind kind = table.routes.source(found->source).kind;
  std::optional<Path> kept;
  if (kind.action != Action::flush) kept = table.routes.path_of(*found);
  if (kind.action == Action::tag_stale) kept = as_long_lived_stale(*std::move(kept));
  kind.long_lived_stale |= kind.action == Action::tag_stale;
  kind.only_inside |= kind.action == Action::keep_inside;
  kind.only_outside |= kind.action == Action::keep_outside;
  kind.action = Action::keep;
  change(key, table, kind, kept ? &*kept : nullptr, Bytes(copy_of(found->prefixes)));
}

// ---- Reading

void Rib::visit_tables(TableKey from, absl::FunctionRef<bool(TableKey, const RdTable&)> visitor) const {
  auto next = tables_.lower_bound(from);
  while (next != tables_.end() && visitor((*next).first, (*next).second.routes)) ++next;
}

RouteCounts Rib::counts(Ipv4Address peer) const {
  const RouteCounts* counts = counts_.find(peer);
  return counts != nullptr ? *counts : RouteCounts{};
}

}  // namespace perch::border
