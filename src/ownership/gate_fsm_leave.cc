// How a GateFsm leaves a term: by a handover if it runs that term and a host is left to hand over, and
// otherwise at once.

#include "ownership/gate_fsm.h"

namespace perch::ownership {
namespace {

// The held frames would be lost on the way to a gate that does not hear this one. A handover can take long
// enough for the path to fail, so the gate asks this before it begins one and again before it leaves.
bool is_heard_by(const SignalPort& port, const Process& next_gate, Time now) {
  return port.is_self(next_gate) ||
         port.peers->has_answered(next_gate.incarnation, now - port.stretched(kDoubtAfter));
}

}  // namespace

void GateFsm::on_leave_request(Time now, const Process& from, const LeaveRequest& request) {
  if (!active_ || active_->members().epoch != request.term) {
    left_.leave(request.term, request.next);
    // The term in whose favour this gate left will never start, or has ended.
    if (request.term == successor_) note_successor(request.next);
    LeaveAck ack = leave_ack(now, request.term);
    // Only the word of a standby counts against the term before.
    const bool may_be_standbys =
        !latest_ || latest_->find(request.term) == nullptr || latest_->find_parent(request.term) != nullptr;
    if (request.term > kFirstEpoch && may_be_standbys)
      ack.granted = earlier_leases_.own_grants.revoke_for(now, port_, previous_term(request.term), from);
    return port_.send(from, ack);
  }
  const Members& running = active_->members();
  const bool is_from_standby =
      running.has_standby_term(request.next) && from.incarnation == running.standby->incarnation;
  const bool is_from_latest =
      request.next == latest_term() && from.incarnation == latest_->members.gate.incarnation;
  // Nobody else can tell a gate that has no leader of a later term.
  const bool is_from_later = is_leaderless_ && request.next >= latest_->members.end();
  if (!is_from_standby && !is_from_latest && !is_from_later) return;
  // The standby asks because the customer is suffering, so it goes before a planned change.
  const bool has_other = request_ && request_->signal.next != request.next;
  if (has_other && (state_ == State::handing_over || !is_from_standby)) return;
  const Process& asker = is_from_standby ? *running.standby : is_from_latest ? latest_->members.gate : from;
  request_ = {asker, request, now + kRepeat};
}

void GateFsm::on_leave_ack(Time now, const Process& from, const LeaveAck& ack) {
  // A term that is being fenced may be one that the leader no longer lists.
  const bool is_for_latest = pending_ && pending_->on_leave_ack(now, from, ack);
  const bool is_for_failover = failover_ && failover_->on_leave_ack(now, from, ack);
  if (is_for_latest || is_for_failover) raise_revision(now, ack.revision);
  if (active_ && replaced_gate_ && from.incarnation == replaced_gate_->incarnation &&
      ack.term == previous_term(started_) && ack.holder != Incarnation{}) {
    inheritance_.expires_at =
        std::min(inheritance_.expires_at, now + std::clamp(ack.unexpired, Duration{}, kExpiryWait));
    replaced_gate_.reset();
  }
  if (!is_member(from, ack.term)) return;
  // This gate has left for a later term, but its owner had left for the standby, which now has the customer.
  const Members* parent = state_ == State::left ? latest_->find_parent(ack.successor) : nullptr;
  if (parent != nullptr && parent->epoch == started_ && ack.term == started_ && ack.holder != Incarnation{} &&
      successor_ == left_.successor_of(started_)) {
    successor_ = ack.successor;
  }
  if (!active_ || active_->members().epoch != ack.term) return;
  if (from.incarnation == active_->owner().incarnation) {
    leave(now, ack.successor);
  } else if (active_->members().has_host(from.incarnation)) {
    active_->on_shadow_left();
  }
}

void GateFsm::on_stopped(Time now, const Process& from, const Stopped& stopped) {
  if (handover_) handover_->on_stopped(from, stopped);
  if (state_ == State::left && inheritance_.handed_over && stopped.attempt == attempt_ &&
      is_member(from, started_)) {
    tell_owner_of_leaving(now, from);
  }
}

Time GateFsm::report_lost_paths(Time now) {
  const Members& members = active_->members();
  if (!paths_.are_impaired() || !members.standby) return kNever;
  if (now >= report_paths_at_) {
    // The first ones may be spent on an exchange of keys.
    const bool is_heard = port_.liveness(*members.standby) != Liveness::doubted;
    report_paths_at_ = now + (is_heard ? kRepeat : port_.stretched(kRepeatUrgent));
    const StandbyCheck check{members.epoch, paths_.abridged(), revision_, active_->epoch() != members.epoch,
                             own_revision_ >= revision_ ? admission_ : 0};
    port_.send(*members.standby, check);
    if (!paths_.lost.empty() && port_.liveness(*members.standby) >= Liveness::silent)
      members.for_each_host([&](const Process& host) { port_.send(host, check); });
  }
  return report_paths_at_;
}

void GateFsm::try_to_leave(Time now, bool can_hold) {
  if (state_ == State::active && request_ && now >= request_->holds_until) request_.reset();
  if (!request_) return;
  const Request request = *request_;
  const Process owner = active_->owner();

  const bool is_only_way_on = active_->lacks_pledge() && next_owner() != owner.incarnation;
  if (!active_->all_hosts_are(Liveness::down) && !is_only_way_on && !request.signal.is_dead) {
    if (state_ == State::active && can_hold && may_begin_handover(now)) begin_handover(now);
    if (state_ != State::handing_over) return;
    if (handover_->are_hosts_done() && !is_heard_by(port_, request.from, now)) return call_off(now);
    if (!handover_->is_complete()) {
      if (handover_->is_overdue(now) || !can_hold) return call_off(now);
      return handover_->poll(now, port_);
    }
  }
  leave(now, request.signal.next, port_.is_self(request.from));
  granted_ = request;
  port_.send(request.from, leave_ack(now, request.signal.term));
  if (inheritance_.handed_over) tell_owner_of_leaving(now, owner);
}

Incarnation GateFsm::next_owner() const {
  const LeaveRequest& request = request_->signal;
  if (active_->members().has_standby_term(request.next)) return active_->owner().incarnation;
  return request.next == latest_term() ? latest_->members.owner.incarnation : request.owner;
}

bool GateFsm::may_begin_handover(Time now) const {
  if (!request_->signal.in_step || now < retries_.not_before || !active_->hears_owner()) return false;
  if (paths_.are_better_than(request_->signal.paths)) return false;
  if (!is_heard_by(port_, request_->from, now)) return false;
  // Another host must not undo a change of config, and must wait out the expiry (rule 4).
  return next_owner() == active_->owner().incarnation ||
         (request_->signal.assigned >= revision_ && now >= inheritance_.expires_at);
}

void GateFsm::begin_handover(Time now) {
  attempt_ = Attempt{raw(attempt_) + 1};
  last_hold_from_ = last_hold_until_ = now;
  // To leave a lost switch behind cannot wait for a better time, any more than a promotion can.
  const bool mends_path =
      !port_.is_self(request_->from) && !std::ranges::includes(request_->signal.paths.lost, paths_.lost);
  const Duration limit =
      mends_path ? promote_after(bfd_silence_)
                 : std::min(port_.stretched(kHandoverLimit) * (1 << std::min(retries_.failures, 8)),
                            longest_handover(hosts_bfd_silence_));
  // The owner may have no leader either.
  if (request_->signal.next >= latest_->members.end())
    port_.send(active_->owner(), Notice{active_->epoch(), request_->signal.next, next_owner()});
  handover_.emplace(now, limit, Marker{active_->epoch(), request_->signal.next, attempt_}, active_->owner(),
                    next_owner(),
                    port_.is_self(request_->from) ? std::nullopt : std::optional(request_->from));
  enter(State::handing_over);
}

void GateFsm::call_off(Time now) {
  // The customer runs for a good deal longer than it was held before it is held again.
  const Duration held = now - handover_->began_at();
  retries_ = {retries_.failures + 1, now + std::max(4 * held, kRepeat)};
  handover_.reset();
  active_->call_off(now, attempt_);
  enter(State::active);
}

void GateFsm::leave(Time now, Epoch successor, bool stays_gate) {
  end_lease(now, stays_gate);
  const bool handed_over = handover_ && handover_->is_complete() && successor == request_->signal.next;
  const Duration outage = active_->outage(now);
  inheritance_.holder = handed_over ? handover_->next_owner() : active_->owner().incarnation;
  inheritance_.handed_over = handed_over;
  inheritance_.fault_at = outage > Duration{} ? now - outage : kNever;
  held_since_ = handover_ ? handover_->began_at() : now;
  if (handed_over) last_pause_ = now - held_since_;

  left_.leave(active_->members().epoch, successor);
  note_successor(successor);
  last_epoch_ = active_->epoch();
  left_at_ = now;
  request_.reset();
  handover_.reset();
  active_.reset();
  enter(State::left);
}

const Process& GateFsm::next_gate() const {
  const Process* gate = gate_of(successor_);
  return gate != nullptr ? *gate : latest_->members.gate;
}

const Process* GateFsm::gate_of(Epoch term) const {
  if (const Members* listed = latest_->find(term)) return &listed->gate;
  if (const Members* parent = latest_->find_parent(term)) return &*parent->standby;
  return term > latest_term() && granted_ && granted_->signal.next == term ? &granted_->from : nullptr;
}

bool GateFsm::note_relayed(Time now, Epoch term) {
  const bool is_new_successor = note_successor(term);
  if (term <= std::max(relayed_for_, started_)) return is_new_successor;
  relayed_for_ = term;
  relay_ends_at_ = now + kLongestRelay;
  return true;
}

// A frame goes on under a later term than it came for, so it cannot go round in a circle.
const Process* GateFsm::onward_gate() const {
  if (state_ != State::idle || !latest_ || relayed_for_ <= started_ || !left_.contains(relayed_for_))
    return nullptr;
  const Epoch successor = left_.successor_of(relayed_for_);
  const Process* gate = successor > relayed_for_ ? gate_of(successor) : nullptr;
  return gate != nullptr && !port_.is_self(*gate) ? gate : nullptr;
}

Steering GateFsm::onward_steering() const {
  const Process* gate = onward_gate();
  if (gate == nullptr || port_.liveness(*gate) != Liveness::up) return {};
  return {Steering::Kind::relay, left_.successor_of(relayed_for_), gate};
}

void GateFsm::tell_owner_of_leaving(Time now, const Process& owner) {
  const LeaveAck ack = leave_ack(now, started_);
  port_.send(owner, LeaveRequest{.term = ack.term,
                                 .next = ack.successor,
                                 .gate_unexpired = ack.unexpired,
                                 .gate_mark = ack.high_water_mark,
                                 .gate_lease = ack.lease});
}

LeaveAck GateFsm::leave_ack(Time now, Epoch term) const {
  LeaveAck ack{.term = term, .successor = left_.successor_of(term), .revision = revision_};
  ack.is_unpledged = pledge_.is_free_in(previous_term(term));
  if (started_ == Epoch{} || started_ < term) return ack;
  ack.last_epoch = last_epoch_;
  ack.lease = lease_left(now);
  ack.high_water_mark = inheritance_.high_water_mark;
  ack.holder = active_ ? active_->owner().incarnation : inheritance_.holder;
  ack.unexpired = std::max(inheritance_.expires_at - now, Duration{});
  ack.outage = now - std::min(now, inheritance_.fault_at);
  ack.handed_over = inheritance_.handed_over && term == started_;
  return ack;
}

}  // namespace perch::ownership
