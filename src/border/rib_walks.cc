// What is to be done to each of many tables, a table at a time.
//
// Each peer's walks go in order, and the peers take turns. A walk's tables are those of the moment at which
// it was asked for. If the peer announces a route in one of them meanwhile, that table has its turn first, so
// no walk touches a route that is younger than itself.

#include "border/rib.h"

namespace perch::border {
namespace {

using Action = Source::Action;

constexpr Cost kStepCost = 150;
constexpr Cost kEditedTableCost = 700;
constexpr Cost kEditedSourceCost = 40;

// An announcement looks at each walk of its peer.
constexpr size_t kMostWalks = 32;

// An emptied source does not count: it may be of a PE that has long since left that reflector, and is well.
bool has_live_routes(const RdTable& routes, Ipv4Address peer) {
  return std::ranges::any_of(routes.sources(), [&](const Source& each) {
    return each.routes != 0 && each.kind.peer == peer && !each.kind.stale && each.kind.action == Action::keep;
  });
}

}  // namespace

void Rib::flush(Ipv4Address peer, Family family) { walk_routes(peer, Task::flush, family); }
void Rib::mark_stale(Ipv4Address peer, Family family) { walk_routes(peer, Task::mark_stale, family); }
void Rib::flush_stale(Ipv4Address peer, Family family) { walk_routes(peer, Task::flush_stale, family); }
void Rib::retain_stale(Ipv4Address peer, Family family) { walk_routes(peer, Task::retain_stale, family); }

void Rib::flush_stale_beside(Ipv4Address peer, Ipv4Address other) {
  add_walk(peer, {.task = Task::flush_stale_beside, .tables = peers_.at(peer).sourced, .other = other});
}

void Rib::flush_stale_with(Ipv4Address peer, Target target) {
  add_walk(peer, {.task = Task::flush_stale_with, .tables = tables_with(target), .target = target});
}

void Rib::flush_stale_in(Ipv4Address peer, config::RouteDistinguisher rd) {
  Walk walk{.task = Task::flush_stale};
  for (const Family family : kFamilies) walk.tables.insert({rd, family});
  add_walk(peer, std::move(walk));
}

bool Rib::may_keep_routes_inside(TableKey key) const {
  const Table* table = tables_.find(key);
  return table != nullptr &&
         (std::ranges::any_of(table->senders, [&](Ipv4Address each) { return has_walks(each); }) ||
          std::ranges::any_of(table->routes.sources(), [](const Source& each) {
            return each.routes != 0 && (each.kind.only_inside || each.kind.action == Action::keep_inside);
          }));
}

void Rib::keep_stale_inside(Ipv4Address client) {
  add_walk(client, {.task = Task::keep_stale_inside, .tables = peers_.at(client).sourced});
}

void Rib::keep_stale_outside(Ipv4Address client) {
  add_walk(client, {.task = Task::keep_stale_outside, .tables = peers_.at(client).sourced});
}

bool Rib::has_yet_to_withdraw(Ipv4Address peer, TableKey key) const {
  return is_subscribed(peer, key) &&
         (sweeps_.contains(key) || tables_.at(key).subscribers.at(peer).owes_withdrawals());
}

void Rib::walk_routes(Ipv4Address peer, Task task, Family family) {
  add_walk(peer, {.task = task, .tables = peers_.at(peer).sourced, .family = family});
}

PagedSet<TableKey> Rib::tables_with(Target target) const {
  const TargetUse* use = targets_.find(target);
  return use != nullptr ? use->tables : PagedSet<TableKey>();
}

void Rib::add_walk(Ipv4Address peer, Walk walk) {
  if (walk.has_ended()) return;
  Walks& walks = walks_[peer];
  walks[walks.empty() ? 0 : walks.last_key() + 1] = std::move(walk);
}

bool Rib::is_congested(Ipv4Address peer) const {
  const Walks* walks = walks_.find(peer);
  return walks != nullptr && walks->size() >= kMostWalks;
}

bool Rib::is_to_be_marked_stale(Ipv4Address peer, TableKey key) const {
  const Walks* walks = walks_.find(peer);
  return walks != nullptr && std::any_of(walks->begin(), walks->end(), [&](const auto& each) {
           const Walk& walk = each.second;
           return walk.task == Task::mark_stale && walk.family == key.family && walk.tables.contains(key);
         });
}

void Rib::advance_walks(Cost allowance) {
  for (const Cost until = spent_ + allowance; !walks_.empty() && spent_ < until; spent_ += kStepCost) {
    const auto next = walks_.upper_bound(last_walker_);
    last_walker_ = next == walks_.end() ? walks_.first_key() : (*next).first;
    take_step(last_walker_);
  }
}

void Rib::take_step(Ipv4Address peer) {
  Walks& walks = walks_.at(peer);
  Walk& walk = walks.at(walks.first_key());
  if (!walk.tables.empty()) {
    visit(peer, walk, walk.tables.first_key());
  } else if (!walk.targets.empty()) {
    walk.tables = tables_with(walk.targets.first_key());
    walk.targets.erase(walk.targets.first_key());
  }
  if (peers_.contains(peer)) news_.peers.insert(peer);
  if (walk.has_ended()) walks.erase(walks.first_key());
  if (!walks.empty()) return;
  walks_.erase(peer);
  narrowing_.erase(peer);
}

void Rib::catch_up(Ipv4Address peer, TableKey key) {
  Walks* walks = walks_.find(peer);
  if (walks == nullptr) return;
  for (uint64_t number = walks->first_key(); number <= walks->last_key(); ++number) {
    Walk& walk = walks->at(number);
    if (walk.task > Task::flush_stale_with && walk.task < Task::keep_stale_inside) continue;
    spent_ += kStepCost;
    visit(peer, walk, key);
  }
}

void Rib::visit(Ipv4Address peer, Walk& walk, TableKey key) {
  if (!walk.tables.erase(key) || walk.family.value_or(key.family) != key.family) return;
  Table* table = tables_.find(key);
  if (table == nullptr) return;
  spent_ += kEditedSourceCost * table->routes.sources().size();
  if (walk.task == Task::review) return review_subscription(peer, key, *table);
  spent_ += kEditedTableCost;
  if (walk.task == Task::refresh) return refresh_subscription(peer, key);
  if (walk.task == Task::unsubscribe) return drop_ended_subscription(peer, key, *table);
  if (walk.task == Task::flush_stale_beside && !has_live_routes(table->routes, walk.other)) return;
  bool needs_sweep = false;
  edit_routes(*table, [&] {
    table->routes.edit_kinds([&](Source::Kind& kind) {
      if (kind.action == Action::flush) return;
      if (walk.task == Task::discard_unimported) discard_if_unimported(kind);
      const Action before = kind.action;
      if (kind.peer == peer) walk.edit(kind);
      if (kind.action != before && walk.task != Task::flush_stale_beside) note_if_dead(key, kind);
      needs_sweep |= kind.action != Action::keep;
    });
  });
  if (needs_sweep) sweeps_.insert(key);
}

void Rib::Walk::edit(Source::Kind& kind) const {
  if (task == Task::flush) kind.action = Action::flush;
  if (task == Task::mark_stale) kind.stale = true;
  if (!kind.stale) return;
  if (task == Task::retain_stale && !kind.long_lived_stale) kind.action = Action::tag_stale;
  if (task == Task::keep_stale_inside && !kind.only_inside)
    kind.action =
        kind.only_outside || kind.action == Action::keep_outside ? Action::flush : Action::keep_inside;
  if (task == Task::keep_stale_outside && !kind.only_outside)
    kind.action =
        kind.only_inside || kind.action == Action::keep_inside ? Action::flush : Action::keep_outside;
  if (task == Task::flush_stale || task == Task::flush_stale_beside ||
      (task == Task::flush_stale_with && std::ranges::binary_search(kind.targets, target)))
    kind.action = Action::flush;
}

void Rib::note_if_dead(TableKey key, const Source::Kind& kind) {
  if (!kind.stale || (kind.action != Action::flush && kind.action != Action::keep_inside)) return;
  news_.dead.push_back({kind.peer, key, kind.targets, kind.action == Action::flush && !kind.only_outside,
                        kind.from_client && !kind.only_inside});
  for (const Target target : kind.targets) spent_ += kStepCost * peers_that_want(target).size();
}

void Rib::discard_if_unimported(Source::Kind& kind) {
  if (kind.from_client || !has_peer(kind.peer) || is_imported(kind.targets) || keeps_unimported()) return;
  // Such a peer withdraws them itself, and sends nothing if the target is back before it has begun.
  if (peers_.at(kind.peer).has_rt_constraint) return;
  kind.action = Action::flush;
  note_discarded(kind.peer, kind.targets);
}

}  // namespace perch::border
