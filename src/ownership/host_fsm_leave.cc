// How a HostFsm leaves a term, and when it asks for the standby. Once a host has left a term, it answers
// whatever mentions that term with a LeaveAck, so it may be asked any number of times.

#include "ownership/host_fsm.h"
#include "ownership/timing.h"

namespace perch::ownership {

void HostFsm::on_standby_check(Time now, const Process& from, const StandbyCheck& check) {
  if (!current_ || current_->epoch != check.term || current_->gate.incarnation != from.incarnation ||
      !current_->standby)
    return;
  gate_wants_to_leave_until_ = now + kWantedFor;
  if (is_owner()) port_.send(*current_->standby, check);
}

void HostFsm::on_leave_request(Time now, const Process& from, const LeaveRequest& request) {
  if (!left_.contains(request.term)) {
    if (!may_leave(now, from, request)) return;
    leave(now, from, request);
  }
  send_leave_ack(now, from, request.term);
}

bool HostFsm::may_leave(Time now, const Process& asker, const LeaveRequest& request) const {
  const bool is_running = current_ && current_->epoch == request.term;
  if (!is_running || request.gate_unexpired) return true;
  // A host never leaves a gate that it hears, unless that gate asks it to, nor for a gate that it does not
  // hear. But once its own has long been lost, it makes way for another owner, by way of the leader.
  const bool is_asked_to = now < gate_wants_to_leave_until_ && current_->has_standby_term(request.next);
  const bool makes_way = port_.liveness(current_->gate) >= Liveness::long_down &&
                         request.next == latest_term() && !port_.is_self(latest_->members.owner);
  if ((port_.liveness(current_->gate) < Liveness::silent && !is_asked_to) ||
      (port_.liveness(asker) != Liveness::up && !makes_way))
    return false;
  // The owner leaves only with the next term in hand.
  return !is_owner() || (resolve(request.next) &&
                         (request.next >= latest_term() || current_->has_standby_term(request.next)));
}

void HostFsm::leave(Time now, const Process& asker, const LeaveRequest& request) {
  const std::optional<Members> term = resolve(request.term);
  const bool is_by_own_gate = term && term->gate.incarnation == asker.incarnation && request.gate_unexpired;
  if (is_owner() && current_->epoch == request.term) {
    note_end_of_ownership(now);
    if (request.gate_unexpired) {
      ownership_.expires_at = now + std::clamp(*request.gate_unexpired, Duration{}, kExpiryWait);
    } else {
      old_gate_ = current_->gate;
    }
    if (is_by_own_gate && state_ == State::stopped && request.next == marker_.next) {
      ownership_.next_owner = marker_for_;
      ownership_.gate_mark = request.gate_mark;
    }
    // A stopped owner stays as it is. Its followers still read its journal, and the next term may be its own.
    if (state_ != State::stopped) step_down(now);
  }
  left_.leave(request.term, request.next);
  if (request.gate_unexpired)
    grants_.note_end(request.term, now + std::clamp(request.gate_lease, Duration{}, kLongestLeaseWait));
  ++gates_version_;

  // The asker is answered in any case. The gates of both terms must know too.
  for (const std::optional<Members>& each : {term, resolve(request.next)}) {
    if (each && each->gate.incarnation != asker.incarnation) tell_if_left(now, each->gate, request.term);
  }
}

void HostFsm::note_end_of_ownership(Time now) {
  if (ownership_.expires_at) return;
  const Process& gate = current_->gate;
  ownership_.expires_at = now + kExpiryWait - std::min(port_.peers->stamp_age(gate.incarnation), kExpiryWait);
  if (!replica_->status().recovering)
    ownership_.fault_at = port_.liveness(gate) == Liveness::up ? kNever : now - port_.silence(gate);
}

void HostFsm::tell_if_left(Time now, const Process& gate, Epoch epoch) {
  if (left_.contains(term_of(epoch))) send_leave_ack(now, gate, term_of(epoch));
}

void HostFsm::send_leave_ack(Time now, const Process& to, Epoch term) {
  LeaveAck ack = leave_ack(now, term);
  ack.granted = grants_.revoke_for(now, port_, term, to);
  port_.send(to, ack);
}

LeaveAck HostFsm::leave_ack(Time now, Epoch term) const {
  LeaveAck ack{.term = term, .successor = left_.successor_of(term), .revision = wrote_.revision};
  ack.is_unpledged = pledge_.is_free_in(term);
  if (current_ && current_->epoch == term) ack.started_for = now - current_since_;
  if (replica_ != nullptr) ack.assigned = replica_->status().assigned;
  if (wrote_.position.epoch == Epoch{} || wrote_.position.epoch < term) return ack;
  ack.high_water_mark = wrote_.position;
  ack.promotion_proof = proof_of_wrote_;
  ack.unexpired = ownership_.expires_at ? std::max(*ownership_.expires_at - now, Duration{}) : kExpiryWait;
  ack.outage = now - std::min(now, ownership_.fault_at);
  ack.handed_over = term == term_of(wrote_.position.epoch) && ownership_.next_owner != Incarnation{};
  if (ack.handed_over) ack.gate_mark = ownership_.gate_mark;
  ack.holder = ack.handed_over ? ownership_.next_owner : port_.self;
  return ack;
}

// A host that has consented keeps asking until the standby term has started, as there is no way back.
std::optional<Members> HostFsm::consented_standby_term() const {
  std::optional<Members> consented;
  const auto examine = [&](const Members& term) {
    if (!left_.contains(term.epoch) || !term.has_standby_term(left_.successor_of(term.epoch))) return;
    if (!left_.contains(next_term(term.epoch))) consented = term.standby_term();
  };
  if (current_) examine(*current_);
  latest_->for_each_term(examine);
  return consented;
}

// The owner asks for the standby when the gate on which the customer depends is silent. That is the gate of
// its own term, or of the term in whose favour it has left.
std::optional<Members> HostFsm::wanted_standby_term() const {
  if (std::optional<Members> consented = consented_standby_term()) return consented;
  if (state_ == State::following || current_->epoch < term_of(epoch_)) return std::nullopt;
  const bool has_left = left_.contains(current_->epoch);
  if (!has_left && port_.liveness(current_->gate) < Liveness::silent) return std::nullopt;
  const std::optional<Members> term = has_left ? resolve(left_.successor_of(current_->epoch)) : current_;
  if (!term || !term->standby || left_.contains(term->epoch) || left_.contains(next_term(term->epoch)) ||
      port_.liveness(term->gate) < Liveness::silent) {
    return std::nullopt;
  }
  return term->standby_term();
}

Time HostFsm::ask_for_failover(Time now, Ready ready) {
  const std::optional<Members> term = wanted_standby_term();
  if (!term) {
    failover_wanted_since_ = kNever;
    return kNever;
  }
  if (failover_wanted_since_ == kNever) failover_wanted_since_ = repeat_failover_at_ = now;
  if (now >= repeat_failover_at_) {
    // The repeats slow down, as the other host may go on hearing the gate.
    repeat_failover_at_ = now + std::clamp((now - failover_wanted_since_) / 4, kRepeatUrgent, kRepeat);
    ready.term = term->epoch;
    port_.send(term->gate, ready);
    // The standby may have missed this host's consent, and would not ask for it again before the other's.
    tell_if_left(now, term->gate, previous_term(term->epoch));
  }
  return repeat_failover_at_;
}

// A gate that was only stalled lets out what it had queued when it wakes, and so draws the switches back.
void HostFsm::check_old_gate(Time now) {
  if (!old_gate_ || state_ != State::serving) return;
  const Liveness liveness = port_.liveness(*old_gate_);
  if (liveness != Liveness::up && liveness != Liveness::gone) return;
  if (liveness == Liveness::up) {
    replica_->announce(now);
    port_.peers->note_false_alarm(old_gate_->incarnation);
  }
  old_gate_.reset();
  ++gates_version_;
}

}  // namespace perch::ownership
