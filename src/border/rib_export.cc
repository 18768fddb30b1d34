// Which tables each peer subscribes to, and their turns at being sent.

#include "border/rib.h"

namespace perch::border {
namespace {

constexpr Cost kSubscribeCost = 500;
constexpr Cost kSubscriberCost = 60;
constexpr Cost kToldChangeCost = 10;
constexpr size_t kPrefixesInATurn = 256;

void sort_and_deduplicate(auto& list) {
  std::ranges::sort(list);
  list.erase(std::unique(list.begin(), list.end()), list.end());
}

using Kinds = absl::InlinedVector<const Source::Kind*, 4>;

Kinds kinds_changed(const RdTable& table, const Source::Kind& announced,
                    std::span<const BestChange> changes) {
  Kinds kinds{&announced};
  for (const BestChange& change : changes) {
    for (const uint32_t source : {change.old_source, change.new_source}) {
      const Source::Kind* kind = &table.source(source).kind;
      if (source != BestChange::kNone && std::ranges::count(kinds, kind) == 0) kinds.push_back(kind);
    }
  }
  return kinds;
}

}  // namespace

void Rib::start_export(Ipv4Address address, ExportRules rules) {
  Peer& peer = peers_.at(address);
  if (peer.rules == rules) return;
  if (peer.rules && peer.rules->families != rules.families) stop_export(address);  // after resend_held()
  peer.rules = rules;
  peer.has_rt_constraint = rules.families.has(bgp::AfiSafi::rt_constraint);
  add_walk(address, {.task = Task::review,
                     .tables = peer.is_client ? peer.sourced : PagedSet<TableKey>(),
                     .targets = peer.interests});
}

void Rib::stop_export(Ipv4Address address) {
  Peer& peer = peers_.at(address);
  add_walk(address, {.task = Task::unsubscribe, .tables = peer.subscribed});
  for (PagedSet<TableKey>* set : {&peer.subscribed, &peer.to_send, &peer.feeding, &peer.to_refresh})
    set->clear();
  peer.held.clear();
  add_counts(address, {.advertised = counts(address).advertised}, -1);
  narrowing_.erase(address);
  peer.rules.reset();
}

void Rib::drop_ended_subscription(Ipv4Address address, TableKey key, Table& table) {
  if (!table.subscribers.contains(address) || is_subscribed(address, key)) return;
  unsubscribe(address, key);
  if (table.routes.empty()) settle(key, table);
}

void Rib::refresh(Ipv4Address peer, Family family) {
  add_walk(peer, {.task = Task::refresh, .tables = peers_.at(peer).subscribed, .family = family});
}

void Rib::resend_held(Ipv4Address address, Time until) {
  for (const auto subscribed = peers_.at(address).subscribed; const TableKey key : subscribed) {
    begin_refresh(address, key);
    peers_.at(address).held[key] = until;
    spent_ += kSubscribeCost;
  }
}

// A refresh waits for the pass that is under way, or a peer that asks often would never see one end.
void Rib::refresh_subscription(Ipv4Address address, TableKey key) {
  if (!is_subscribed(address, key)) return;
  if (Peer& peer = peers_.at(address); peer.feeding.contains(key)) {
    peer.to_refresh.insert(key);
  } else {
    begin_refresh(address, key);
  }
}

void Rib::begin_refresh(Ipv4Address address, TableKey key) {
  Peer& peer = peers_.at(address);
  Table& table = tables_.at(key);
  table.subscribers.at(address).wake(table.routes.end());
  table.subscribers.at(address).refresh();
  begin_feed(peer, key);
}

// It is not held, as End-of-RIB has a deadline.
void Rib::begin_feed(Peer& peer, TableKey key) {
  peer.to_send.insert(key);
  peer.feeding.insert(key);
  peer.held.erase(key);
}

const Filter* Rib::filter_of(Ipv4Address peer, TableKey key) const {
  return is_subscribed(peer, key) ? &tables_.at(key).subscribers.at(peer).filter() : nullptr;
}

bool Rib::is_subscribed(Ipv4Address address, TableKey key) const {
  const Peer* peer = peers_.find(address);
  return peer != nullptr && peer->subscribed.contains(key);
}

bool Rib::wants(const Peer& peer, Target target) {
  const bool is_asbr = peer.rules && peer.rules->crossing->exists();
  return is_asbr ? peer.rules->crossing->covers(target) : peer.interests.contains(target);
}

// With no targets, so that it passes nothing.
Filter Rib::empty_filter(Ipv4Address address, const Peer& peer) {
  return {address, peer.is_client,        peer.rules->takes_long_lived_stale, peer.rules->only_external,
          {},      peer.rules->heeds_ages};
}

// Null if the peer is not sent that family.
Subscription* Rib::subscribe(Ipv4Address address, TableKey key, Table& table) {
  Peer& peer = peers_.at(address);
  if (!peer.rules || !peer.rules->families.has(bgp::vpn(key.family))) return nullptr;
  spent_ += kSubscribeCost;
  if (peer.subscribed.contains(key)) return &table.subscribers.at(address);
  if (table.subscribers.contains(address)) unsubscribe(address, key);
  peer.subscribed.insert(key);
  Subscription& added = table.subscribers[address] = Subscription(empty_filter(address, peer));
  memory_bytes_ += added.memory_bytes();
  return &added;
}

void Rib::unsubscribe(Ipv4Address address, TableKey key) {
  Table& table = tables_.at(key);
  const Subscription ended = std::move(table.subscribers.at(address));
  memory_bytes_ -= ended.memory_bytes();
  spent_ += kSubscribeCost;
  table.subscribers.erase(address);
  table.narrowing.erase(address);
  if (!is_subscribed(address, key)) return;
  add_counts(address, {.advertised = ended.advertised()}, -1);
  Peer& peer = peers_.at(address);
  for (PagedSet<TableKey>* set : {&peer.subscribed, &peer.to_send, &peer.feeding, &peer.to_refresh})
    set->erase(key);
  peer.held.erase(key);
  news_.peers.insert(address);
}

// The peer's rules have changed, or it has begun or ceased to want one of the table's targets.
void Rib::review_subscription(Ipv4Address address, TableKey key, Table& table) {
  Subscription* subscription = has_peer(address) ? subscribe(address, key, table) : nullptr;
  if (subscription == nullptr) return;
  Peer& peer = peers_.at(address);
  Filter filter = empty_filter(address, peer);
  for (const Target each : table.targets) {
    if (wants(peer, each)) filter.targets.push_back(each);
  }
  if (peer.is_client && table.senders.size() > 1 && peer.sourced.contains(key)) filter.add(kEveryTarget);
  spent_ += kSubscriberCost * table.targets.size();
  subscription->wake(table.routes.end());
  subscription->set_filter(std::move(filter), table.routes);
  if (subscription->holds_unwanted_routes()) table.narrowing.insert(address);
  begin_feed(peer, key);
}

// All the subscribers if they are few, which spares looking the targets up.
Rib::Concerned Rib::peers_concerned(const Table& table, std::span<const Source::Kind* const> kinds) const {
  Concerned concerned;
  if (table.subscribers.size() <= kFewSubscribers) {
    for (const auto& [address, subscription] : table.subscribers) concerned.push_back(address);
    return concerned;
  }
  Targets targets{kEveryTarget};
  for (const Source::Kind* kind : kinds) std::ranges::copy(kind->targets, std::back_inserter(targets));
  sort_and_deduplicate(targets);
  for (const Target target : targets) {
    if (const TargetUse* use = targets_.find(target))
      std::ranges::copy(use->peers, std::back_inserter(concerned));
  }
  std::ranges::copy(table.narrowing, std::back_inserter(concerned));
  std::ranges::copy(narrowing_, std::back_inserter(concerned));
  if (table.senders.size() > 1) std::ranges::copy(table.senders, std::back_inserter(concerned));
  sort_and_deduplicate(concerned);
  return concerned;
}

// `old_end` is where the table's log ended before the changes.
void Rib::tell_subscribers(TableKey key, Table& table, RecordNumber old_end, const Source::Kind& announced,
                           std::span<const BestChange> changes) {
  if (old_end == table.routes.end() && changes.empty()) return;
  const Kinds kinds = kinds_changed(table.routes, announced, changes);
  const Concerned concerned = peers_concerned(table, kinds);
  spent_ += (kSubscriberCost + kToldChangeCost * changes.size()) * concerned.size();
  for (const Ipv4Address address : concerned) {
    Subscription* found = table.subscribers.find(address);
    if (found == nullptr) continue;
    Subscription& subscription = *found;
    const auto passes = [&](const Source::Kind* each) { return subscription.filter().passes(*each); };
    if (subscription.is_idle() && std::ranges::none_of(kinds, passes)) continue;
    const bool was_idle = subscription.wake(old_end);
    const bool owed_withdrawals = subscription.owes_withdrawals();
    memory_bytes_ -= subscription.memory_bytes();
    subscription.on_changes(table.routes, changes);
    memory_bytes_ += subscription.memory_bytes();
    if (!was_idle && subscription.owes_withdrawals() == owed_withdrawals) continue;
    // Only a walk can have an ended subscription left to drop.
    if (has_walks(address) ? is_subscribed(address, key) : has_peer(address)) {
      spent_ += kSubscribeCost;
      peers_.at(address).to_send.insert(key);
      news_.peers.insert(address);
    }
  }
}

// Not for a peer that is being fed the table, as its End-of-RIB has a deadline.
void Rib::hold(TableKey key, const Table& table, Time until) {
  spent_ += kSubscriberCost * table.subscribers.size();
  for (const auto& [address, subscription] : table.subscribers) {
    const Peer* peer = std::as_const(peers_).find(address);
    if (peer == nullptr || peer->is_client || subscription.is_idle()) continue;
    if (peer->subscribed.contains(key) && !peer->feeding.contains(key)) peers_.at(address).held[key] = until;
  }
}

void Rib::release_held() {
  for (const auto before = peers_; const auto& [address, was] : before) {
    if (was.held.empty() && !was.last_held) continue;
    Peer& peer = peers_.at(address);
    for (const auto& [key, until] : was.held) peer.to_send.insert(key);
    peer.held.clear();
    peer.last_held.reset();
  }
}

void Rib::count_pending_as_feed(Ipv4Address address) {
  Peer& peer = peers_.at(address);
  for (const auto& [key, until] : std::exchange(peer.held, {})) peer.to_send.insert(key);
  peer.feeding = peer.to_send;
}

// Tables take turns, so a small VPN's change does not wait behind a large one's.
size_t Rib::pull(Ipv4Address address, PullLimit limit, Buffer& out, const PacedTables& paced) {
  Peer& peer = peers_.at(address);
  const Cost until = spent_ + limit.cost;
  size_t prefixes = 0;
  while (!peer.to_send.empty() && prefixes < limit.prefixes && out.size() < limit.bytes && spent_ < until) {
    const TableKey key = next_in_turn(peer.to_send, peer.last_sent);
    if (paced.contains(key) && !peer.held.contains(key) && !peer.feeding.contains(key))
      peer.held[key] = paced.at(key);
    if (peer.held.contains(key) && (paced.contains(key) || queued_withdrawal_bytes(address, key) == 0)) {
      peer.to_send.erase(key);
      spent_ += kSubscribeCost;
    } else {
      prefixes += take_turn(address, key, {limit.prefixes - prefixes, limit.bytes}, out);
    }
  }
  return prefixes;
}

void Rib::hasten_withdrawals(Ipv4Address peer, TableKey key) {
  if (queued_withdrawal_bytes(peer, key) != 0) peers_.at(peer).to_send.insert(key);
}

size_t Rib::queued_withdrawal_bytes(Ipv4Address peer, TableKey key) const {
  return is_subscribed(peer, key) ? tables_.at(key).subscribers.at(peer).withdrawal_bytes() : 0;
}

size_t Rib::pull_held(Time now, Ipv4Address address, PullLimit limit, Buffer& out) {
  Peer& peer = peers_.at(address);
  const Cost until = spent_ + limit.cost;
  size_t prefixes = 0;
  while (!peer.held.empty() && prefixes < limit.prefixes && out.size() < limit.bytes && spent_ < until) {
    const auto next = peer.held.upper_bound(peer.last_held.value_or(TableKey{}));
    const TableKey key = next == peer.held.end() ? peer.held.first_key() : (*next).first;
    peer.last_held = key;
    if (now < peer.held.at(key)) {
      prefixes += take_turn(address, key, {limit.prefixes - prefixes, limit.bytes}, out);
    } else {
      peer.held.erase(key);
      peer.to_send.insert(key);
      spent_ += kSubscribeCost;
    }
  }
  return prefixes;
}

size_t Rib::take_turn(Ipv4Address address, TableKey key, PullLimit limit, Buffer& out) {
  Table& table = tables_.at(key);
  Subscription& subscription = table.subscribers.at(address);
  memory_bytes_ -= subscription.memory_bytes();
  const Sent sent = subscription.send(key, table.routes, std::min(kPrefixesInATurn, limit.prefixes),
                                      limit.bytes, out, *std::as_const(peers_).at(address).rules->crossing);
  memory_bytes_ += subscription.memory_bytes();
  const uint64_t counted = subscription.advertised();
  subscription.recount(table.routes);
  if (subscription.advertised() != counted)
    add_counts(address, {.advertised = subscription.advertised() - counted});
  spent_ += sent.cost;
  if (subscription.is_idle()) on_caught_up(address, key, table);
  return sent.prefixes;
}

void Rib::on_caught_up(Ipv4Address address, TableKey key, Table& table) {
  Peer& peer = peers_.at(address);
  peer.to_send.erase(key);
  peer.feeding.erase(key);
  peer.held.erase(key);
  table.narrowing.erase(address);
  if (table.subscribers.at(address).filter().targets.empty()) unsubscribe(address, key);
  if (peer.to_refresh.erase(key) != 0) begin_refresh(address, key);
  if (table.routes.empty()) settle(key, table);
}

}  // namespace perch::border
