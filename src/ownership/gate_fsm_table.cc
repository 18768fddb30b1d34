// What a GateFsm allows of the node's copy of the customer's table: whose changes it takes, and under which
// lease it forwards (rules 9 to 12).

#include "ownership/gate_fsm.h"

namespace perch::ownership {

void GateFsm::attach(TableControl* table) {
  if (table == table_) return;
  set_lease({});
  table_ = table;
}

bool GateFsm::accepts_table_from(Incarnation sender, Epoch epoch) const {
  if (active_) return epoch == active_->epoch() && sender == active_->owner().incarnation;
  const std::optional<Members> term =
      latest_ && epoch >= last_epoch_ ? latest_->resolve(epoch) : std::nullopt;
  const Process* host = term ? term->host_at(epoch) : nullptr;
  return host != nullptr && host->incarnation == sender;
}

// An owner that is heard again ends its stale routes in time by itself, but only if it is not lost once more.
void GateFsm::on_table_relearning(Time now) {
  if (last_routes_deadline_ > now) relearning_deadline_ = last_routes_deadline_;
}

void GateFsm::on_table_relearned(Epoch epoch) {
  relearned_in_ = epoch;
  relearning_deadline_ = kNever;
}

// The grants for a term are asked for before it starts, so that no packet waits for them.
Time GateFsm::seek_lease(Time now) {
  if (table_ == nullptr) return kNever;
  const Time ask_at =
      held_grants_.poll(now, port_,
                        {active_ ? &active_->members() : nullptr, pending_ ? &pending_->members() : nullptr,
                         failover_ && failover_->is_wanted(now) ? &failover_->members() : nullptr});
  // Rule 12: routes that no recovered owner stands behind grow stale. One absent peer makes a recovery
  // outlast the deadline, though the table has long had only live routes.
  const bool has_relearned = active_ && active_->epoch() == relearned_in_;
  if (has_relearned && active_->is_recovering()) routes_live_at_ = now - port_.silence(active_->owner());
  const bool are_routes_stale = active_ && ((active_->is_recovering() && !has_relearned) ||
                                            port_.liveness(active_->owner()) >= Liveness::down);
  if (!are_routes_stale) {
    routes_deadline_ = kNever;
  } else if (routes_deadline_ == kNever) {
    const Time fault = std::max(now - active_->outage(now), routes_live_at_);
    routes_deadline_ = last_routes_deadline_ = std::min(fault + kStaleRoutesForwardFor, relearning_deadline_);
  }
  update_lease();
  return ask_at;
}

// Call this before any signal that the lease as it was would make untrue.
void GateFsm::update_lease() {
  if (table_ == nullptr) return;
  // Rule 9: the gate's own filters are older than the owner's.
  if (own_revision_ < revision_) return set_lease({});
  if (!active_) return;
  Lease lease = held_grants_.lease(active_->members(), active_->epoch());
  lease.deadline = routes_deadline_;
  set_lease(std::move(lease));
}

// A gate that leaves for a term of its own forwards on, so that data does not wait for the hosts' last words.
// Its LeaveAck says for how long. Any other gate fences its table at once, and nobody waits for it.
void GateFsm::end_lease(Time now, bool stays_gate) {
  Lease lease = stays_gate ? lease_ : Lease{};
  if (!lease.pairs.empty()) lease.deadline = std::min(lease.deadline, now + port_.stretched(kLease));
  set_lease(std::move(lease));
}

void GateFsm::set_lease(Lease lease) {
  if (lease == lease_) return;
  lease_ = std::move(lease);
  table_->set_lease(lease_);
}

Duration GateFsm::lease_left(Time now) const {
  if (active_ || lease_.pairs.empty() || lease_.deadline <= now) return {};
  return with_clock_margin(lease_.deadline - now);
}

}  // namespace perch::ownership
