// Checks a RIB that is loaded, whole or in slices.

#include "base/random.h"
#include "border/rib.h"

namespace perch::border {
namespace {

uint64_t link(Target target, TableKey key) {
  return mix(mix(mix(raw(target)) + raw(key.rd)) + raw(key.family));
}
uint64_t link(Target target, Ipv4Address peer) { return mix(mix(~raw(target)) + peer.value); }

}  // namespace

// Targets name tables and peers, and those name targets, so one side always comes first. Each such link is
// added to a sum at one end, and taken from it at the other.
uint64_t Rib::open_links() const {
  uint64_t sum = 0;
  for (const auto& [key, table] : tables_) {
    for (const Target target : table.targets) sum += link(target, key);
  }
  for (const auto& [address, peer] : peers_) {
    for (const auto& [target, count] : peer.interests) sum += link(target, address);
  }
  for (const auto& [target, use] : targets_) {
    for (const TableKey key : use.tables) sum -= link(target, key);
    for (const Ipv4Address address : use.peers) sum -= link(target, address);
  }
  return sum;
}

const RdTable* Rib::routes_of(TableKey key) const {
  const Table* table = tables_.find(key);
  return table != nullptr ? &table->routes : nullptr;
}

bool Rib::fits(const Rib& earlier) const {
  const auto has_table = [&](TableKey key) { return earlier.tables_.contains(key) || tables_.contains(key); };
  const auto peer_fits = [&](const auto& entry) {
    const Ipv4Address address = entry.first;
    const Peer& peer = entry.second;
    const auto has_subscription = [&](TableKey key) {
      return std::ranges::any_of(
          std::array{earlier.tables_.find(key), tables_.find(key)},
          [&](const Table* table) { return table != nullptr && table->subscribers.contains(address); });
    };
    const auto is_listed = [&](TableKey key) {
      return earlier.is_subscribed(address, key) || peer.subscribed.contains(key);
    };
    return std::ranges::all_of(peer.sourced, has_table) &&
           std::ranges::all_of(peer.subscribed, has_subscription) &&
           std::ranges::all_of(peer.to_send, is_listed) && std::ranges::all_of(peer.feeding, is_listed) &&
           std::ranges::all_of(peer.to_refresh, is_listed);
  };
  return std::all_of(peers_.begin(), peers_.end(), peer_fits) && std::ranges::all_of(sweeps_, has_table) &&
         std::ranges::all_of(discarding_,
                             [&](Ipv4Address each) { return earlier.has_peer(each) || has_peer(each); });
}

bool Rib::finish_loading() {
  if (open_links() != 0 || !fits({})) return false;
  counts_.clear();
  imported_.clear();
  if (watched_) imported_.insert(*watched_);
  for (const auto& [key, table] : tables_) count_routes(table.routes.tally(), 1);
  for (const auto& [target, use] : targets_) {
    if (use.clients != 0) imported_.insert(target);
  }
  for (const auto& [address, peer] : peers_) {
    for (const TableKey key : peer.subscribed) {
      Table& table = tables_.at(key);
      Subscription& subscription = table.subscribers.at(address);
      subscription.recount(table.routes);
      add_counts(address, {.advertised = subscription.advertised()});
    }
  }
  return true;
}

}  // namespace perch::border
