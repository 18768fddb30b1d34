// Which session goes when the customer is over its limit on routes or memory: the one that holds the excess.

#include "bgp/speaker.h"
#include "config/remote_pes.h"

namespace perch::bgp {
namespace {

// What waits to be sent is our doing as much as the peers', so it is free up to this part of the limit.
constexpr uint64_t kFreeQueueShare = 8;

// A full host has so little room for queues that any reader may fall behind by more. So there reading waits
// for the readers, but not for long, as it holds up the other sessions.
constexpr Duration kPatienceOnAFullHost = 3s;

// If every table on a full host grew by this much, they would still fit into the tenth that is left.
uint64_t growth_on_a_full_host(uint64_t bytes) { return (256 << 10) + bytes / 32; }

}  // namespace

BackboneRoutes backbone_routes_of(const config::Customer& customer) {
  if (customer.internet == config::Internet::gateway) return BackboneRoutes::not_at_all;
  return config::has_partners(customer.vpn) ? BackboneRoutes::by_pe : BackboneRoutes::with_routers;
}

void Speaker::set_host_full(bool full) {
  if (!full) return size_when_host_filled_.reset();
  if (!size_when_host_filled_) size_when_host_filled_ = table_.memory_bytes();
}

// What a config adds to the table is no session's doing.
void Speaker::work_on_table() {
  if (!is_host_full() || !table_.is_revising()) return table_.work();
  const auto size = [&] { return static_cast<int64_t>(table_.memory_bytes() - table_.queued_bytes()); };
  const int64_t before = size();
  table_.work();
  *size_when_host_filled_ += std::max<int64_t>(size() - before, 0);
}

void Speaker::set_memory_in_use(uint64_t bytes) {
  other_memory_bytes_ = static_cast<int64_t>(bytes) - static_cast<int64_t>(table_.memory_bytes());
}

Budget Speaker::budget() const {
  const config::Limits& limits = config_->outline().customer.limits;
  const uint64_t limit = uint64_t{limits.memory_mb} << 20;
  Budget budget{limits.routes, limit, limit / kFreeQueueShare, other_memory_bytes_};
  budget.backbone_routes = backbone_routes_of(config_->outline().customer);
  if (budget.backbone_routes == BackboneRoutes::by_pe)
    budget.paths_of_a_pe = budget.routes * config_->outline().backbone_sessions();
  if (change_of_pair_) allow_for_both_pairs(budget);
  if (!size_when_host_filled_) return budget;
  const uint64_t growth = growth_on_a_full_host(*size_when_host_filled_);
  const int64_t ceiling = static_cast<int64_t>(*size_when_host_filled_ + growth) + other_memory_bytes_;
  budget.is_cut_by_host = ceiling < static_cast<int64_t>(budget.memory_bytes);
  if (budget.is_cut_by_host) budget.memory_bytes = std::max<int64_t>(ceiling, 0);
  budget.free_queue_bytes = std::min(budget.free_queue_bytes, growth);
  return budget;
}

// With many peers, routes come in faster than we send them on. A peer that is reading must not be closed for
// a backlog that is our doing, so new changes wait if the backlogs that they would cause may not fit.
bool Speaker::must_send_first(const PeerContext& context) const {
  const uint64_t backlog_bytes = table_.impending_backlog_bytes();
  if (backlog_bytes == 0 || context.usage().has_room_for(backlog_bytes)) return false;
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    if (is_paced(peer) || !peer.can_send_updates(table_)) return false;
    // A sweep may itself be waiting for the table.
    return !table_.is_revising() || !table_.is_sweeping(peer.id()) || table_.is_behind(peer.id());
  });
}

// Queues grow with withdrawals too, so closing the sessions that send routes would not bound them. So one
// that holds them is closed: the one that has not read for longest, unless it is waiting for us. Returns true
// while a backlog is being freed, and nothing that could add to the others may run.
bool Speaker::shed_slow_readers(PeerContext& context) {
  if (!context.usage().is_over_by_queues() || peers_.empty()) return false;
  if (table_.is_freeing_backlogs()) return true;
  const auto last_read = [&](const Peer& peer) {
    return peer.holds_queues(table_) ? peer.session().established()->last_progress() : kNever;
  };
  Peer& slowest = *std::ranges::min_element(peers_, {}, last_read);
  if (!slowest.holds_queues(table_) || slowest.can_send_updates(table_)) return false;
  if (is_host_full()) {
    readers_awaited_until_ = std::min(readers_awaited_until_, context.now + kPatienceOnAFullHost);
    if (context.now < readers_awaited_until_) return false;
  }
  slowest.stop_for_limit(context);
  return true;
}

// An excess can be judged only once the table has settled, as routes that are on their way out may be all of
// it. It is that of the peer whose UPDATE made it or, if there is no such, of the one that uses most of the
// limit.
void Speaker::enforce_limits(PeerContext& context) {
  const Usage usage = context.usage();
  if (context.has_shed || usage.is_over_by_queues() || (usage.is_over() && table_.has_work())) return;
  for (Peer& peer : peers_) {
    if (peer.take_overstep() && usage.is_over_for(peer.is_reflector()))
      return peer.answer_for_excess(context);
  }
  if (!has_unowned_excess_ || peers_.empty()) return;
  if (context.budget.backbone_routes == BackboneRoutes::by_pe) {
    if (table_.is_taking_away()) return;
    for (const auto& [address, pe] : table_.remote_pes()) {
      if (pe.paths > context.budget.paths_of_a_pe) context.has_shed |= shed_pes_.add(context.now, address);
    }
    if (context.has_shed) return;
  }
  const auto share_of = [&](const Peer& peer) -> uint64_t {
    const uint32_t routes =
        peer.retired() || !usage.is_over_for(peer.is_reflector()) ? 0 : peer.received_routes(table_);
    return routes == 0 || usage.has_room_for(0) ? routes : table_.memory_bytes(peer.id());
  };
  Peer& largest = *std::ranges::max_element(peers_, {}, share_of);
  has_unowned_excess_ = usage.is_over() && share_of(largest) != 0;
  if (has_unowned_excess_) largest.answer_for_excess(context);
}

void Speaker::review_shed_pes(PeerContext& context) {
  const bool retries = context.now >= shed_pes_.retry_at;
  if (!std::exchange(context.has_shed, false) && !retries) return;
  if (retries) {
    shed_pes_.addresses.clear();
    shed_pes_.retry_at = kNever;
  }
  review_backbone_imports(context.now);
  for (Peer& peer : peers_) {
    if (!peer.is_reflector() || peer.session().established() == nullptr) continue;
    if (retries) peer.ask_for_routes_again(context);
    if (!retries && monitor_) monitor_->start_afresh(peer);  // no UPDATE tells the collector which have gone
  }
}

}  // namespace perch::bgp
