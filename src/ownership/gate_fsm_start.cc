// How a GateFsm comes to start a term: the latest that the leader has committed, or a standby term.

#include "ownership/gate_fsm.h"

namespace perch::ownership {

bool GateFsm::may_start(const Members& term) const {
  return port_.is_self(term.gate) && term.epoch > started_ && !left_.contains(term.epoch);
}

void GateFsm::prepare_latest() {
  pending_.reset();
  if (may_start(latest_->members))
    pending_.emplace(port_, *latest_, latest_->members, started_, earlier_leases_);
}

// Null unless `term` is a standby term that this node may still start.
PendingTerm* GateFsm::prepare_failover(Epoch term) {
  if (failover_ && failover_->members().epoch == term) return &*failover_;
  const Members* parent = latest_ && term == term_of(term) ? latest_->find_parent(term) : nullptr;
  if (parent == nullptr || !may_start(parent->standby_term())) return nullptr;
  // A host asks for the later of two standby terms only once the parent of the earlier one has ended.
  if (failover_ && failover_->members().epoch > term) return nullptr;
  return &failover_.emplace(port_, *latest_, parent->standby_term(), started_, earlier_leases_);
}

void GateFsm::on_ready(Time now, const Process& from, const Ready& ready) {
  const bool is_host = latest_ && latest_->has_host(from.incarnation);
  const bool is_latest = pending_ && ready.term == pending_->members().epoch;
  if (PendingTerm* term = is_latest ? &*pending_ : is_host ? prepare_failover(ready.term) : nullptr)
    term->on_ready(now, from, ready);
}

void GateFsm::on_standby_check(Time now, const Process& from, const StandbyCheck& check) {
  const Members* term = latest_ ? latest_->find(check.term) : nullptr;
  if (term == nullptr || !term->has_member(from.incarnation) || !term->standby ||
      !port_.is_self(*term->standby)) {
    return;
  }
  if (from.incarnation == term->gate.incarnation) port_.send(from, Ready{term->epoch});
  if (check.paths.are_impaired()) gates_loss_ = {check.paths.lost, now};
  const Process& owner = check.is_promoted && term->shadow ? *term->shadow : term->owner;
  if (!paths_.are_better_than(check.paths) || port_.liveness(owner) != Liveness::up) return;
  if (PendingTerm* failover = prepare_failover(next_term(term->epoch)))
    failover->on_gate_wants_to_leave(now, check);
}

void GateFsm::relieve_gate(Time now, Epoch epoch) {
  if (PendingTerm* failover = prepare_failover(next_term(epoch)))
    failover->on_gate_wants_to_leave(now, {.term = term_of(epoch), .is_promoted = epoch != term_of(epoch)});
}

// A switch that the gate had lost too makes this node no worse than the gate.
bool GateFsm::has_worse_paths(Time now) const {
  const bool is_fresh = now < gates_loss_.heard_at + kUnfitGateWait;
  return !paths_.lost.empty() && !(is_fresh && std::ranges::includes(gates_loss_.switches, paths_.lost));
}

void GateFsm::try_to_start(Time now, std::optional<PendingTerm>& pending) {
  if (pending && !may_start(pending->members())) pending.reset();
  if (!pending) return;
  const auto epoch = pending->poll(
      now, {revision_, own_revision_, active_.has_value(), awaits_table_, bfd_silence_, admission_}, paths_,
      has_worse_paths(now), pledge_);
  if (!epoch) return;
  // Any host but the holder may have nothing but the config that it was assigned.
  const Process& owner = *pending->members().host_at(*epoch);
  if (owner.incarnation != pending->inheritance().holder) raise_revision(now, pending->assigned_to(owner));
  start(now, pending->members(), *epoch, pending->inheritance(), pending->pledges());
}

// After a false alarm the old gate is back at once, and its word ends the wait of rule 4.
Time GateFsm::ask_replaced_gate(Time now) {
  if (!awaits_expiry_) replaced_gate_.reset();
  if (!replaced_gate_) return kNever;
  if (now >= ask_replaced_gate_at_) {
    ask_replaced_gate_at_ = now + kRepeat;
    port_.send(*replaced_gate_, LeaveRequest{previous_term(started_), started_});
  }
  return ask_replaced_gate_at_;
}

void GateFsm::start(Time now, Members members, Epoch epoch, Inheritance inherited, Pledges pledges) {
  // The fencing has ended at a later term than the one that this gate runs, which is therefore dead.
  if (active_) leave(now, members.epoch, /*stays_gate=*/true);
  const bool was_gate = state_ == State::left && left_.successor_of(started_) == members.epoch &&
                        term_of(inherited.high_water_mark.epoch) <= started_;
  const Incarnation owner = members.host_at(epoch)->incarnation;
  Serve serve{.epoch = epoch,
              .settled = attempt_,
              .high_water_mark = std::max(inheritance_.high_water_mark, inherited.high_water_mark),
              .handed_over = inherited.handed_over && inherited.holder == owner,
              .new_gate = !was_gate,
              .noted = revision_};

  // A standby term was assigned long ago, so only its parent's members know when the fault was.
  const Members* parent = latest_->find_parent(members.epoch);
  const bool is_failover = parent != nullptr;
  replaced_gate_ = is_failover ? std::optional(parent->gate) : std::nullopt;
  if (is_failover || assigned_fault_at_ || started_ != Epoch{}) {
    const Time assigned = is_failover ? kNever : assigned_fault_at_.value_or(kNever);
    serve.outage = now - std::min({now, assigned, inherited.fault_at});
  }
  if (is_failover) last_failover_ = *serve.outage;
  if (was_gate && serve.handed_over) last_pause_ = now - held_since_;

  inheritance_ = {serve.high_water_mark, owner, std::max(inheritance_.expires_at, inherited.expires_at)};
  started_ = members.epoch;
  left_.leave_below(started_);
  retries_ = {};
  report_paths_at_ = {};
  // It graded those before it was the gate. A gate complains only of paths that it has compared.
  if (!was_gate) paths_.poor.clear();
  active_.emplace(now, port_, std::move(members), serve, std::move(pledges));
  enter(State::active);
  held_grants_.on_start(*latest_, active_->members());
  update_lease();
  latest_->for_each_term([&](const Members& earlier) {
    earlier.for_each_host([&](const Process& host) {
      if (earlier.epoch < started_ && !active_->members().has_host(host.incarnation)) port_.send(host, serve);
    });
  });
  failover_.reset();
  prepare_latest();
}

}  // namespace perch::ownership
