// Only a Serve from a term's own gate makes a host the owner. A Marker stops the owner, until a later Serve
// calls the handover off or names its successor. News of a later owner deposes it, whoever brings that news.

#include "ownership/host_fsm.h"

#include "base/overloaded.h"
#include "ownership/timing.h"
#include "ownership/transitions.h"

namespace perch::ownership {

using enum HostFsm::State;

void HostFsm::enter(State next) {
  static constexpr std::array kAllowed{
      std::pair{following, serving}, std::pair{serving, flushing}, std::pair{serving, deposed},
      std::pair{flushing, serving},  std::pair{flushing, stopped}, std::pair{flushing, deposed},
      std::pair{stopped, serving},   std::pair{stopped, deposed},  std::pair{deposed, serving},
      std::pair{deposed, following},
  };
  transition(state_, next, kAllowed);
  PERCH_CHECK(!is_owner() || (replica_ != nullptr && current_ && port_.is_self(owner_)));
  PERCH_CHECK(next != serving || !left_.contains(current_->epoch));
}

void HostFsm::assign(const Term& term) {
  if (term.members.epoch < latest_term()) return;
  if (term.members.epoch > latest_term()) repeat_ready_at_ = {};
  latest_ = term;
  grants_.forget_below(term.oldest().epoch);
  ++gates_version_;
}

void HostFsm::learn_of_owner(Time now, Epoch epoch, const Process& owner) {
  if (epoch <= epoch_ || port_.is_self(owner)) return;
  step_down(now);
  left_.leave_below(term_of(epoch));
  epoch_ = epoch;
  owner_ = owner;
  old_gate_.reset();
  ++gates_version_;
}

bool HostFsm::release(Time now, Epoch started) {
  const auto is_needed_in = [&](const Members& term) { return term.epoch >= started && is_in(term); };
  bool is_needed = current_ && is_needed_in(*current_);
  if (latest_)
    latest_->for_each_term([&](const Members& term) { is_needed = is_needed || is_needed_in(term); });
  if (is_needed) return false;
  step_down(now);
  if (state_ == deposed) enter(following);
  left_.leave_below(started);
  return true;
}

void HostFsm::resign(Time now) {
  if (latest_ && wrote_.position.epoch == Epoch{}) {
    // A shadow that has no copy goes first, and the owner may yet need its consent to the standby.
    left_.leave_below(latest_->oldest().epoch);
    latest_->for_each_term([this](const Members& term) {
      left_.leave(term.epoch, term.standby ? next_term(term.epoch) : Epoch{});
      if (term.standby) left_.leave(next_term(term.epoch), Epoch{});
    });
  } else if (latest_) {
    release(now, latest_->members.end());
  }
  if (!current_) return;
  tell_if_left(now, current_->gate, current_->epoch);
  // That may be lost, and the link would go on renewing the lease. A revocation makes the gate ask again.
  if (left_.contains(current_->epoch)) grants_.revoke(port_, current_->epoch);
}

void HostFsm::step_down(Time now) {
  if (!is_owner()) return;
  if (!left_.contains(current_->epoch)) note_end_of_ownership(now);
  enter(deposed);
  replica_->step_down(now);
}

std::optional<Members> HostFsm::resolve(Epoch epoch) const {
  if (current_ && current_->epoch == term_of(epoch)) return current_;
  if (current_ && current_->has_standby_term(term_of(epoch))) return current_->standby_term();
  return latest_ ? latest_->resolve(epoch) : std::nullopt;
}

void HostFsm::on_signal(Time now, const Process& from, const Signal& signal) {
  std::visit(Overloaded{
                 [&](const Serve& serve) { on_serve(now, from, serve); },
                 [&](const Marker& marker) { on_marker(now, from, marker); },
                 [&](const LeaveRequest& request) { on_leave_request(now, from, request); },
                 [&](const StandbyCheck& check) { on_standby_check(now, from, check); },
                 [&](const PledgeRequest& request) { on_pledge_request(from, request); },
                 [&](const LeaseRequest& request) {
                   if (!grants_.on_request(port_, from, request)) tell_if_left(now, from, request.term);
                 },
                 [&](const FarewellCheck& /*check*/) {
                   if (replica_ == nullptr) port_.send(from, Farewell{wrote_.position.epoch});
                 },
                 [](const auto& /*for gates*/) {},
             },
             signal);
}

void HostFsm::on_serve(Time now, const Process& from, const Serve& serve) {
  if (left_.contains(term_of(serve.epoch))) return tell_if_left(now, from, serve.epoch);
  std::optional<Members> term = resolve(serve.epoch);
  if (replica_ == nullptr || !term || term->gate.incarnation != from.incarnation) return;
  if (serve.epoch < epoch_ || term->host_at(serve.epoch) == nullptr) return;

  const Process owner = *term->host_at(serve.epoch);
  // Rule 7: a host that has no replica at the noted config would start with the one that it was assigned.
  const ReplicaStatus status = replica_->status();
  if (port_.is_self(owner) && serve.epoch > epoch_ && status.applied != serve.noted &&
      status.assigned > serve.noted)
    return port_.send(from, ServeAck{serve.epoch, serve.settled, status, serve.noted});

  const bool continues = port_.is_self(owner) && (serve.epoch == epoch_ || state_ == stopped);
  if (!continues) step_down(now);
  if (!current_ || current_->epoch != term->epoch) {
    current_ = std::move(term);
    current_since_ = now;
    settled_ = {};
    marker_ = {};
    gate_wants_to_leave_until_ = {};
    ++gates_version_;
  }
  settled_ = std::max(settled_, serve.settled);
  high_water_mark_ = serve.high_water_mark;
  noted_ = serve.noted;
  reported_.reset();

  if (!port_.is_self(owner)) return learn_of_owner(now, serve.epoch, owner);
  if (serve.epoch > epoch_) return take_over(now, serve);
  if ((state_ == flushing || state_ == stopped) && settled_ >= marker_.attempt) enter(serving);
}

void HostFsm::take_over(Time now, const Serve& serve) {
  left_.leave_below(current_->epoch);
  epoch_ = serve.epoch;
  owner_ = *current_->host_at(serve.epoch);
  ownership_ = {.fault_at = now - serve.outage.value_or(Duration{}),
                .promotion_proof = serve.promotion_proof};
  enter(serving);
  replica_->take_over(now, serve);
}

void HostFsm::on_wrote(const wire::Provenance& batch) {
  if (batch.position.epoch != wrote_.position.epoch) proof_of_wrote_ = ownership_.promotion_proof;
  wrote_ = batch;
}

void HostFsm::on_marker(Time now, const Process& from, const Marker& marker) {
  if (left_.contains(term_of(marker.epoch))) return tell_if_left(now, from, marker.epoch);
  if (!owns(from.incarnation, marker.epoch)) return;
  if (marker.attempt <= settled_ || marker.attempt < marker_.attempt) return;
  const bool is_for_standby = current_->has_standby_term(marker.next);
  // An owner needs the next term in hand only if it is to serve in it.
  const bool is_noticed =
      marker.next > latest_term() && marker.next == noticed_.first && noticed_.second != port_.self;
  if (!is_for_standby && !is_noticed && marker.next != latest_term()) return;

  const bool first = state_ == serving;
  if (first) enter(flushing);
  marker_ = marker;
  repeat_stopped_at_ = now;
  marker_for_ = is_for_standby ? port_.self
                : is_noticed   ? noticed_.second
                               : latest_->members.owner.incarnation;
  replica_->stop(now, marker, marker_for_, first);
}

bool HostFsm::on_notice(const Process& from, const Notice& notice) {
  if (!current_ || current_->gate.incarnation != from.incarnation || notice.epoch != epoch_) return false;
  if (!is_in(*current_) || (port_.is_self(owner_) && !is_owner())) return false;
  noticed_ = {notice.next, notice.next_owner};
  port_.send(from, Leaderless{epoch_});
  return true;
}

void HostFsm::on_pledge_request(const Process& from, const PledgeRequest& request) {
  const std::optional<Members> term = resolve(request.term);
  if (!term || term->gate.incarnation != from.incarnation) return;
  if (pledge_.take(request, left_.contains(request.term))) port_.send(from, Pledged{request});
}

void HostFsm::on_caught_up(const Marker& marker) {
  const std::optional<Members> term = resolve(marker.epoch);
  if (term && marker.next == latest_term() && is_in(latest_->members))
    port_.send(term->gate, CaughtUp{marker.attempt});
}

Time HostFsm::poll(Time now) {
  if (replica_ == nullptr || !latest_) return kNever;
  const ReplicaStatus status = replica_->status();
  if (state_ == deposed && !port_.is_self(owner_) && status.in_step) enter(following);
  check_old_gate(now);
  const Time status_at = report_status(now, status);
  const Ready ready{.in_step = status.in_step,
                    .assigned = status.assigned,
                    .served = wrote_.position.epoch,
                    .bfd_silence = bfd_silence_,
                    .admission = admission_};
  return std::min({status_at, report_stop(now), report_loss(now), ask_for_latest(now, ready),
                   ask_for_failover(now, ready)});
}

// The owner's last segments wait for the shadow like any others, as the handover may yet be called off.
Time HostFsm::report_stop(Time now) {
  if (state_ == flushing && replica_->has_sent_all()) enter(stopped);
  if (state_ != stopped || left_.contains(current_->epoch)) return kNever;
  if (now >= repeat_stopped_at_) {
    repeat_stopped_at_ = now + port_.stretched(2 * kRepeatUrgent);
    port_.send(gate(), Stopped{marker_.attempt});
  }
  return repeat_stopped_at_;
}

// The gate cannot see what is lost on the way here.
Time HostFsm::report_loss(Time now) {
  if (!current_ || !is_in(*current_)) return kNever;
  const Duration lasted = port_.loss(current_->gate).heavy_for;
  const bool is_losing = lasted > Duration{};
  if (is_losing ? now >= repeat_losing_at_.value_or(now) : repeat_losing_at_.has_value()) {
    port_.send(current_->gate, Losing{lasted});
    repeat_losing_at_ = is_losing ? std::optional(now + kRepeat) : std::nullopt;
  }
  return repeat_losing_at_.value_or(kNever);
}

// A shadow follows a new epoch only once the owner has answered it. If it has reached the gate's mark it can
// take over without that answer, as it must if the owner fails just as the term starts.
Time HostFsm::report_status(Time now, ReplicaStatus status) {
  const bool has_reached_mark = replica_->has_reached(high_water_mark_);
  const std::pair report(status, has_reached_mark);
  const bool is_news = std::exchange(reported_, report) != report;
  const bool awaits_gate = state_ == serving && !may_act_on(status.assigned);
  if (is_news) repeat_ready_at_ = {};
  if (is_news || (awaits_gate && now >= repeat_status_at_)) {
    repeat_status_at_ = now + kRepeat;
    status.in_step |= has_reached_mark;
    if (current_ && is_in(*current_)) port_.send(current_->gate, ServeAck{epoch_, settled_, status, noted_});
  }
  return awaits_gate ? repeat_status_at_ : kNever;
}

Time HostFsm::ask_for_latest(Time now, Ready ready) {
  const Members& next = latest_->members;
  if (next.epoch <= epoch_ || !is_in(next)) return kNever;
  if (now >= repeat_ready_at_) {
    // The first Ready may outrun the gate's copy of the term.
    repeat_ready_at_ = now + (repeat_ready_at_ == Time{} ? kRepeatUrgent : kRepeat);
    ready.term = next.epoch;
    if (current_) {
      current_->for_each_io_node([&](const Process& node) {
        if (port_.observed_silence(node) >= kDownAfter) ready.lost_gates.push_back(node.incarnation);
      });
    }
    port_.send(next.gate, ready);
  }
  return repeat_ready_at_;
}

Incarnation HostFsm::shadow() const {
  return epoch_ == current_->epoch && current_->shadow ? current_->shadow->incarnation : Incarnation{};
}

void HostFsm::for_each_gate(absl::FunctionRef<void(const Process&)> visit) const {
  if (old_gate_) visit(*old_gate_);
  if (current_ && current_->has_host(port_.self) && current_->epoch >= term_of(epoch_))
    current_->for_each_io_node(visit);
  if (!latest_) return;
  // An owner answers for the term that it hands over to, until that term has an owner of its own.
  latest_->for_each_term([&](const Members& term) {
    if (is_in(term) || (state_ != following && !left_.contains(term.epoch))) term.for_each_io_node(visit);
  });
}

}  // namespace perch::ownership
