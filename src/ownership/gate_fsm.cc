// Every change of term takes the same three steps, whether the gate stays, moves or has failed:
//
//   1. A host says that it is Ready for the next term, and that term's gate fences the earlier terms.
//   2. The gate that runs the old term, which may be the same node, hands over and leaves
//   (gate_fsm_leave.cc).
//      If that gate is silent, its hosts leave instead.
//   3. The next gate starts its term (gate_fsm_start.cc).
//
// A signal only records what is known, and poll() takes the steps. So a signal may be lost or come twice.

#include "ownership/gate_fsm.h"

#include "base/overloaded.h"
#include "ownership/transitions.h"

namespace perch::ownership {

using enum GateFsm::State;

void GateFsm::enter(State next) {
  static constexpr std::array kAllowed{
      std::pair{idle, active},         std::pair{active, handing_over}, std::pair{active, left},
      std::pair{handing_over, active}, std::pair{handing_over, left},   std::pair{left, active},
      std::pair{left, idle},
  };
  transition(state_, next, kAllowed);
  PERCH_CHECK(active_.has_value() == (next == active || next == handing_over));
  PERCH_CHECK(handover_.has_value() == (next == handing_over));
}

void GateFsm::assign(Time now, const Term& term, std::optional<Duration> outage,
                     const LeadersLeases& leases) {
  const Epoch epoch = term.members.epoch;
  if (epoch < latest_term()) return;
  const bool is_new = epoch > latest_term();
  latest_ = term;
  // The leader forgets a term only when a later one has started.
  note_successor(term.oldest().epoch);
  if (active_ && active_->members().epoch < term.oldest().epoch) {
    leave(now, term.oldest().epoch);
    left_.leave_below(term.oldest().epoch);
  }
  earlier_leases_.own_grants.forget_below(term.oldest().epoch);
  held_grants_.on_assign(term, active_ ? &active_->members() : nullptr, leases.own);
  update_lease();
  if (!is_new) return;

  earlier_leases_.from_leader = leases.of_earlier_gates;
  if (state_ == handing_over) call_off(now);
  request_.reset();
  retries_ = {};
  if (outage) assigned_fault_at_ = now - *outage;
  prepare_latest();
}

bool GateFsm::release(Time now, Epoch started) {
  const auto is_needed_in = [&](const Members& term) {
    return term.epoch >= started && !left_.contains(term.epoch) && port_.is_self(term.gate);
  };
  bool is_needed = active_ && is_needed_in(active_->members());
  if (latest_) {
    const Members& latest = latest_->members;
    is_needed = is_needed || is_needed_in(latest) || (latest.standby && is_needed_in(latest.standby_term()));
  }
  if (is_needed) return false;
  started = std::min(started, latest_ ? latest_->members.end() : Epoch{});
  if (active_) leave(now, started);
  left_.leave_below(started);
  pending_.reset();
  failover_.reset();
  return true;
}

std::optional<Time> GateFsm::await_farewells(Time now) {
  if (!latest_) return std::nullopt;
  const bool is_due = now >= ask_farewells_at_;
  if (is_due) ask_farewells_at_ = now + kRepeat;
  awaits_farewells_since_ = std::min(awaits_farewells_since_, now);
  bool is_needed = false;
  latest_->for_each_term([&](const Members& term) {
    if (!term.standby || !may_start(term.standby_term())) return;
    // A host that has served goes only when the peers have been told.
    if (std::ranges::any_of(farewells_, [&](const auto& entry) { return entry.second >= term.epoch; }))
      return;
    term.for_each_host([&](const Process& host) {
      if (farewells_.contains(host.incarnation) || port_.liveness(host) >= Liveness::long_down) return;
      is_needed = true;
      if (is_due) port_.send(host, FarewellCheck{});
    });
    // Neither the gate nor the owner may have heard of the deletion. As the gate, this node can tell the
    // owner.
    if (is_needed && now >= awaits_farewells_since_ + kLeaderlessAfter)
      relieve_gate(now, port_.liveness(term.owner) == Liveness::up ? term.epoch : promoted(term.epoch));
  });
  return is_needed ? std::optional(ask_farewells_at_) : std::nullopt;
}

void GateFsm::on_signal(Time now, const Process& from, const Signal& signal) {
  std::visit(
      Overloaded{
          [&](const Ready& ready) { on_ready(now, from, ready); },
          [&](const StandbyCheck& check) { on_standby_check(now, from, check); },
          [&](const LeaveRequest& request) { on_leave_request(now, from, request); },
          [&](const LeaveAck& ack) { on_leave_ack(now, from, ack); },
          [&](const Stopped& stopped) { on_stopped(now, from, stopped); },
          [&](const CaughtUp& caught_up) {
            if (handover_) handover_->on_caught_up(from, caught_up);
          },
          [&](const Marker& marker) {
            if (pending_ || failover_) port_.send(from, CaughtUp{marker.attempt});
          },
          [&](const ServeAck& ack) { on_serve_ack(now, from, ack); },
          [&](const PledgeRequest& request) { on_pledge_request(from, request); },
          [&](const Pledged& pledged) {
            if (active_) active_->on_pledged(from, pledged);
            if (pending_) pending_->on_pledged(from, pledged);
          },
          [&](const LeaseRequest& request) { earlier_leases_.own_grants.on_request(port_, from, request); },
          [&](const LeaseGrant& grant) { held_grants_.on_grant(from, grant); },
          [&](const Leaderless& answer) {
            if (answer.epoch == epoch()) notices_.on_leaderless(now, from);
          },
          [&](const Losing& losing) {
            if (active_) active_->on_losing(now, from, losing);
          },
          [&](const Farewell& farewell) {
            if (ask_farewells_at_ != Time{} && latest_->has_host(from.incarnation))
              farewells_[from.incarnation] = farewell.served;
          },
          [](const auto& /*for hosts*/) {},
      },
      signal);
}

// A standby that the leader cannot reach pledges all the same, without the term in hand.
void GateFsm::on_pledge_request(const Process& from, const PledgeRequest& request) {
  const Members* term = latest_ ? latest_->find(request.term) : nullptr;
  if (term != nullptr && term->gate.incarnation != from.incarnation) return;
  if (pledge_.take(request, left_.contains(next_term(request.term)))) port_.send(from, Pledged{request});
}

// Rule 7: the owner acts on new config only once a Serve has noted it. During a handover it must wait, as the
// next owner has been judged already. A gate that filters by itself waits for the same config (rule 9),
// unless it has no leader to send that. It then steers all packets to the owner instead.
void GateFsm::on_serve_ack(Time now, const Process& from, const ServeAck& ack) {
  if (!active_) return;
  const bool is_from_owner =
      from.incarnation == active_->owner().incarnation && ack.epoch == active_->epoch();
  const bool awaits_config = table_ != nullptr && ack.status.assigned > own_revision_ && !is_leaderless_;
  if (state_ == active && is_from_owner && !awaits_config) raise_revision(now, ack.status.assigned);
  active_->on_serve_ack(from, ack);
}

void GateFsm::raise_revision(Time now, Revision revision) {
  if (revision <= revision_) return;
  revision_ = revision;
  revision_raised_at_ = now;
  update_lease();
  if (active_) active_->note_revision(revision_);
}

void GateFsm::limit_revision(Revision revision, Time time) {
  if (revision >= revision_ || time < revision_raised_at_ + kDeposedLeaderEndsWithin) return;
  revision_ = revision;
  if (active_) active_->note_revision(revision_);
}

// An owner that falls silent during a hold has sent no BFD packet since that began.
Duration GateFsm::patience_with_owner(Time now) const {
  const Duration usual = promote_after(hosts_bfd_silence_);
  const Time heard_at = now - port_.observed_silence(active_->owner());
  if (heard_at <= last_hold_from_ || heard_at > last_hold_until_ + kHeartbeat) return usual;
  return std::clamp(hosts_bfd_silence_ / 3 * 2 - (heard_at - last_hold_from_), kDoubtAfter + kHeartbeat,
                    usual);
}

Time GateFsm::poll(Time now, bool can_hold) {
  if (handover_) last_hold_until_ = now;
  if (active_ && active_->try_to_promote(
                     now, {patience_with_owner(now), inheritance_.expires_at, inheritance_.high_water_mark,
                           attempt_, promote_after_loss(hosts_bfd_silence_)})) {
    last_failover_ = active_->outage(now);
    raise_revision(now, active_->noted());
    handover_.reset();
    if (state_ == handing_over) enter(active);
  }
  seek_lease(now);
  // A Notice of the next term goes ahead of the marker.
  const auto poll_notices = [&] {
    return active_ ? notices_.poll(now, port_, active_->members(), epoch(), latest_->members) : kNever;
  };
  poll_notices();
  for (;;) {
    try_to_start(now, failover_);
    try_to_start(now, pending_);
    try_to_leave(now, can_hold);
    if (loopback_.empty()) break;
    for (const auto& [self, signal] : std::exchange(loopback_, {})) on_signal(now, self, signal);
  }
  if (state_ == left && now >= left_at_ + kLongestRelay) enter(idle);
  if (now >= relay_ends_at_) {
    relayed_for_ = {};
    relay_ends_at_ = kNever;
  }

  poll_at_ = active_ ? std::min(active_->poll(now, keeps_pledge_ || is_leaderless_), report_lost_paths(now))
                     : kNever;
  poll_at_ = std::min(poll_at_, poll_notices());
  awaits_expiry_ = active_ && now < inheritance_.expires_at;
  if (awaits_expiry_) poll_at_ = std::min(poll_at_, inheritance_.expires_at);
  poll_at_ = std::min(poll_at_, ask_replaced_gate(now));
  if (state_ == left) poll_at_ = left_at_ + kLongestRelay;
  if (state_ == idle) poll_at_ = relay_ends_at_;
  const auto is_wanted = [now](const std::optional<PendingTerm>& term) {
    return term && term->is_wanted(now);
  };
  if (request_ || is_wanted(pending_) || is_wanted(failover_))
    poll_at_ = std::min(poll_at_, now + port_.stretched(kRepeatUrgent));
  for (const std::optional<PendingTerm>* term : {&pending_, &failover_}) {
    if (*term && (*term)->awaits_lease_until() > now)
      poll_at_ = std::min(poll_at_, (*term)->awaits_lease_until());
  }
  if (handover_) poll_at_ = std::min(poll_at_, handover_->ends_at());
  poll_at_ = std::min(poll_at_, seek_lease(now));
  return poll_at_;
}

Steering GateFsm::steering() const {
  switch (state_) {
    case idle:
      return {};
    case active:
      return {Steering::Kind::open, active_->epoch(), &active_->owner(), !active_->hears_owner()};
    case handing_over:
      return {Steering::Kind::hold};
    case left:
      break;
  }
  const Process& next = next_gate();
  // The customer is coming back to this gate, after another has had it.
  if (port_.is_self(next) && successor_ != left_.successor_of(started_)) return {};
  if (port_.is_self(next) || port_.liveness(next) != Liveness::up) return {Steering::Kind::hold};
  return {Steering::Kind::relay, successor_, &next};
}

bool GateFsm::lets_segment_out(Incarnation sender, Epoch epoch, const wire::Provenance& provenance,
                               bool is_async) {
  if (!lets_out(sender, epoch)) return false;
  if (provenance.position.epoch > epoch) return false;  // no later owner could reach such a mark
  inheritance_.high_water_mark = std::max(inheritance_.high_water_mark, provenance.position);
  const bool is_news = provenance.revision > revision_;
  raise_revision(revision_raised_at_, provenance.revision);
  if (active_->on_segment(is_async) || is_news) poll_at_ = Time{};
  return true;
}

void GateFsm::for_each_peer(Time now, absl::FunctionRef<void(const Process&)> visit) const {
  const auto visit_other = [&](const Process& process) {
    if (!port_.is_self(process)) visit(process);
  };
  if (active_) active_->members().for_each_host(visit);
  if (active_ && active_->members().standby) visit(*active_->members().standby);
  if (request_) visit_other(request_->from);
  if (replaced_gate_) visit(*replaced_gate_);
  if (state_ == left) visit_other(next_gate());
  if (const Process* onward = onward_gate()) visit(*onward);
  if (!latest_) return;

  const bool is_fencing = pending_ || (failover_ && failover_->is_wanted(now));
  if (active_) visit_other(latest_->members.gate);
  latest_->for_each_term([&](const Members& term) {
    const bool is_standby =
        term.standby && port_.is_self(*term.standby) && !left_.contains(next_term(term.epoch));
    if (is_fencing || is_standby) term.for_each_host(visit);
    if (is_fencing) term.for_each_io_node(visit_other);
  });
}

std::optional<Process> GateFsm::other_gate_of(Epoch term) const {
  const std::optional<Members> members = latest_ ? latest_->resolve(term) : std::nullopt;
  return members && !port_.is_self(members->gate) ? std::optional(members->gate) : std::nullopt;
}

bool GateFsm::is_member(const Process& process, Epoch term) const {
  if (active_ && active_->members().epoch == term) return active_->members().has_member(process.incarnation);
  const std::optional<Members> members = latest_ ? latest_->resolve(term) : std::nullopt;
  return members && members->has_member(process.incarnation);
}

std::vector<std::string> GateFsm::waiting_for() const {
  return pending_ ? pending_->waiting_for() : std::vector<std::string>();
}

}  // namespace perch::ownership
