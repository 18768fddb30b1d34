// A gate runs one term, its Reign, while it works toward the next, `latest_`:
//
//   1. It waits for the next owner's Ready or, if another I/O node is to be the gate, for that one's Yield.
//   2. If it is to be the gate, a Succession gathers proof that the terms of other gates are dead.
//   3. If it is running a term, a Handover takes the marker round, and it leaves that term.
//   4. It starts the next term, or tells the next gate that it has left.
//
// Signals only record what is known. poll() takes the steps, so a signal may be lost or come twice.

#include "ownership/gate.h"

#include "base/overloaded.h"
#include "ownership/timing.h"

namespace perch::ownership {

void Gate::assign(Time now, const Term& term, std::optional<Duration> outage) {
  const Epoch epoch = term.members.epoch;
  if (epoch < latest_term()) return;
  const bool is_new = epoch > latest_term();
  latest_ = term;
  if (!is_new) return;

  call_off(now);
  pending_ = {};
  ever_served_ |= outage.has_value();
  fault_at_.reset();
  if (outage && *outage > Duration{}) fault_at_ = now - *outage;
  if (seat_.is(term.members.gate) && epoch > left_) pending_.succession.emplace(seat_, term, started_);
}

bool Gate::release(Epoch started) {
  const bool has_later =
      (reign_ && reign_->members().epoch >= started) || (pending_.succession && latest_term() >= started);
  if (has_later) return false;
  left_ = std::max(left_, std::min(latest_term(), Epoch{raw(started) - 1}));
  if (reign_) handed_over_ = false;
  pending_ = {};
  handover_.reset();
  reign_.reset();
  return true;
}

void Gate::on_signal(Time now, const Process& from, const Signal& signal) {
  std::visit(Overloaded{
                 [&](const Ready& ready) { on_ready(now, from, ready); },
                 [&](const Yield& yield) { on_yield(now, from, yield); },
                 [&](const Stopped& stopped) { handover_ ? handover_->on(from, stopped) : void(); },
                 [&](const CaughtUp& caught_up) { handover_ ? handover_->on(from, caught_up) : void(); },
                 [&](const Heard& heard) { reign_ ? reign_->on_heard(from, heard) : void(); },
                 [&](const Left& left) {
                   if (reign_) reign_->on_left(from, left);
                   if (pending_.succession) pending_.succession->on_left(now, from, left);
                   revision_ = std::max(revision_, left.revision);
                 },
                 [](const auto& /*for hosts*/) {},
             },
             signal);
}

void Gate::on_ready(Time now, const Process& from, const Ready& ready) {
  if (!pending_.succession || ready.term != latest_term()) return;
  if (from.incarnation == latest_->members.owner.incarnation) {
    pending_.owner = ready;
    pending_.wanted_until = now + 4 * kRepeat;
  } else if (latest_->members.has_host(from.incarnation)) {
    pending_.shadow_ready = true;
  }
}

void Gate::on_yield(Time now, const Process& from, const Yield& yield) {
  if (reign_ && reign_->members().epoch == yield.term) {
    if (yield.next != latest_term() || from.incarnation != latest_->members.gate.incarnation) return;
    pending_.yield = yield;
    pending_.wanted_until = now + kRepeat;
    return;
  }
  left_ = std::max(left_, yield.term);
  if (pending_.succession && latest_term() <= left_) {
    call_off(now);
    pending_ = {};
  }
  seat_.send(from, Left{.term = yield.term,
                        .mark = mark_,
                        .handed_over = handed_over_ && yield.term == started_,
                        .revision = revision_});
}

Time Gate::poll(Time now) {
  if (reign_ && reign_->fail_over(now, mark_, attempt_)) {
    handover_.reset();
    last_failover_ = reign_->outage(now);
  }
  if (handover_ || now < pending_.wanted_until) {
    if (pending_.succession) try_to_start(now);
    if (pending_.yield) try_to_yield(now);
  }
  const Time deadline = reign_ ? reign_->poll(now) : kNever;
  const bool is_changing = handover_ || now < pending_.wanted_until;
  return is_changing ? std::min(deadline, now + seat_.stretched(kRepeatUrgent)) : deadline;
}

bool Gate::next_is_in_step() const {
  const auto& shadow = latest_->members.shadow;
  return pending_.owner->in_step &&
         (!shadow || pending_.shadow_ready || seat_.liveness(*shadow) >= Liveness::down);
}

void Gate::try_to_start(Time now) {
  if (!handover_ && seat_.liveness(latest_->members.owner) != Liveness::up) return;
  if (!pending_.succession->pursue(now, next_is_in_step())) return;

  // The next owner must not undo a change of config.
  if (!handover_ && pending_.owner->assigned < revision_) return;

  const bool was_open = reign_ && !pending_.succession->overtaken();
  if (was_open && !try_to_leave(now, next_is_in_step())) return;
  if (!was_open) handed_over_ = pending_.succession->handed_over();
  start(now, /*new_gate=*/!was_open);
}

void Gate::start(Time now, bool new_gate) {
  mark_ = std::max(mark_, pending_.succession->mark());
  const Members& next = latest_->members;
  Serve serve{next.epoch, attempt_, mark_, handed_over_, new_gate};
  if (ever_served_) serve.outage = fault_at_ ? now - *fault_at_ : Duration{};

  // The old gate promoted the shadow and died before anyone knew: only that host can resume.
  if (next.shadow && next.shadow->incarnation == pending_.succession->witness())
    serve.epoch = promoted(next.epoch);

  for (const Members& earlier : latest_->earlier) {
    earlier.for_each_host([&](const Process& host) {
      if (!next.has_host(host.incarnation)) seat_.send(host, serve);
    });
  }
  reign_.emplace(now, seat_, next, serve, revision_);
  started_ = left_ = next.epoch;
  ever_served_ = true;
  pending_ = {};
}

void Gate::try_to_yield(Time now) {
  // Its frames would wait for a gate that we cannot reach.
  if (!handover_ && !reign_->is_deserted() && seat_.liveness(latest_->members.gate) != Liveness::up) return;
  const Epoch term = pending_.yield->term;
  if (!try_to_leave(now, pending_.yield->in_step)) return;
  seat_.send(latest_->members.gate,
             Left{.term = term, .mark = mark_, .handed_over = handed_over_, .revision = revision_});
  pending_ = {};
}

// Ends the reign, by a handover unless there is nobody to hand over from.
bool Gate::try_to_leave(Time now, bool in_step) {
  if (reign_->is_deserted()) {
    leave(now, false);
    return true;
  }
  if (!handover_) {
    if (!in_step || now < pending_.retry_at || !reign_->is_calm()) return false;
    attempt_ = Attempt{raw(attempt_) + 1};
    const Duration limit =
        std::min(seat_.stretched(kHandoverLimit) * (1 << std::min(pending_.failures, 8)), kLongestHandover);
    handover_.emplace(now, limit, Marker{reign_->epoch(), latest_term(), attempt_}, reign_->owner(),
                      latest_->members.owner);
  }
  const Handover::Outcome outcome = handover_->poll(now, seat_);
  if (outcome == Handover::Outcome::failed) call_off(now);
  if (outcome != Handover::Outcome::done) return false;
  last_pause_ = now - handover_->began_at();
  leave(now, true);
  return true;
}

void Gate::call_off(Time now) {
  if (!handover_) return;
  // The customer runs for a good deal longer than it was held before it is held again.
  pending_.retry_at = now + 4 * (now - handover_->began_at());
  ++pending_.failures;
  handover_.reset();
  reign_->call_off(now, attempt_);
}

void Gate::leave(Time now, bool handed_over) {
  if (const Duration outage = reign_->outage(now); outage > Duration{}) {
    fault_at_ = std::min(fault_at_.value_or(kNever), now - outage);
  }
  handed_over_ = handed_over;
  handover_.reset();
  reign_.reset();
}

Steering Gate::steering() const {
  if (handover_) return {Steering::Kind::hold};
  if (reign_) {
    const Process* stand_in = reign_->standing_in() ? &*reign_->members().shadow : nullptr;
    return {Steering::Kind::open, reign_->epoch(), &reign_->owner(), stand_in};
  }
  if (started_ != Epoch{} && !seat_.is(latest_->members.gate)) {
    return {Steering::Kind::relay, latest_term(), &latest_->members.gate};
  }
  return {};
}

bool Gate::lets_segment_out(Incarnation sender, Epoch epoch, const wire::Provenance& provenance, bool lone) {
  if (!lets_out(sender, epoch) || epoch != reign_->epoch()) return false;
  mark_ = std::max(mark_, provenance.position);
  revision_ = std::max(revision_, provenance.revision);
  stirred_ |= reign_->on_segment(provenance.revision, lone);
  return true;
}

std::vector<Process> Gate::peers() const {
  std::vector<Process> peers;
  const auto add = [&](const Members& members) {
    if (!seat_.is(members.gate)) peers.push_back(members.gate);
    members.for_each_host([&](const Process& host) { peers.push_back(host); });
  };
  if (reign_) add(reign_->members());
  if (latest_ && (reign_ || pending_.succession)) add(latest_->members);
  if (pending_.succession) std::ranges::for_each(latest_->earlier, add);
  return peers;
}

std::vector<std::string> Gate::waiting_for() const {
  if (!pending_.succession) return {};
  if (!pending_.owner) return {latest_->members.owner.node};
  return pending_.succession->waiting_for();
}

}  // namespace perch::ownership
