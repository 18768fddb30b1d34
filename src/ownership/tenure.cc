// Only a Serve from a term's own gate makes a host the owner. A Marker stops it, until a later Serve calls
// the handover off or names its successor. Word of a later owner deposes it, whoever brings that. Once it has
// left a term, it answers whatever mentions the term with Left, so that it may be asked any number of times.

#include "ownership/tenure.h"

#include <utility>

#include "base/overloaded.h"
#include "ownership/timing.h"

namespace perch::ownership {

void Tenure::assign(const Term& term) {
  if (term.members.epoch < latest_term()) return;
  if (term.members.epoch > latest_term()) {
    ready_at_ = {};
    first_asked_at_.reset();
  }
  latest_ = term;
}

void Tenure::learn_of_owner(Time now, Epoch epoch, const Process& owner) {
  if (epoch <= epoch_ || seat_.is(owner)) return;
  step_down(now);
  leave_below(term_of(epoch));
  epoch_ = epoch;
  owner_ = owner;
}

bool Tenure::release(Time now, Epoch started) {
  const auto keeps = [&](const Members& term) { return term.epoch >= started && is_in(term); };
  if (latest_ && (keeps(latest_->members) || std::ranges::any_of(latest_->earlier, keeps))) return false;
  if (current_ && keeps(*current_)) return false;
  step_down(now);
  leave_below(started);

  return true;
}

void Tenure::resign(Time now) {
  step_down(now);
  leave_below(next_term(latest_term()));
  if (current_) correct(current_->gate, current_->epoch);
}

void Tenure::leave_below(Epoch term) {
  floor_ = std::max(floor_, term);
  left_.erase(left_.begin(), left_.lower_bound(floor_));
}

void Tenure::step_down(Time now) {
  if (!serving_) return;
  serving_ = stopped_ = false;
  copy_->step_down(now);
}

const Members* Tenure::find(Epoch epoch) const {
  if (current_ && current_->epoch == term_of(epoch)) return &*current_;
  return latest_ ? latest_->find(epoch) : nullptr;
}

void Tenure::on_signal(Time now, const Process& from, const Signal& signal) {
  std::visit(Overloaded{
                 [&](const Serve& serve) { on_serve(now, from, serve); },
                 [&](const Marker& marker) { on_marker(now, from, marker); },
                 [&](const Yield& yield) { on_yield(now, from, yield); },
                 [](const auto& /*for gates*/) {},
             },
             signal);
}

void Tenure::on_serve(Time now, const Process& from, const Serve& serve) {
  if (has_left(term_of(serve.epoch))) return correct(from, serve.epoch);
  const Members* term = find(serve.epoch);
  if (copy_ == nullptr || term == nullptr || term->gate.incarnation != from.incarnation) return;
  if (serve.epoch < epoch_ || term->host_at(serve.epoch) == nullptr) return;

  if (!current_ || current_->epoch != term->epoch) {
    current_ = *term;
    settled_ = {};
    marker_ = {};
  }
  settled_ = std::max(settled_, serve.settled);
  owes_answer_ = true;

  const Process& owner = *current_->host_at(serve.epoch);
  if (!seat_.is(owner)) return learn_of_owner(now, serve.epoch, owner);
  if (serve.epoch > epoch_) {
    if (!stopped_) step_down(now);
    leave_below(current_->epoch);
    epoch_ = serve.epoch;
    owner_ = owner;
    serving_ = true;
    stopped_ = false;
    copy_->take_over(now, serve);
  } else if (stopped_ && settled_ >= marker_.attempt) {
    stopped_ = false;
  }
}

void Tenure::on_marker(Time now, const Process& from, const Marker& marker) {
  if (!serves(from.incarnation, marker.epoch)) return correct(from, marker.epoch);
  if (marker.attempt <= settled_ || marker.attempt < marker_.attempt || marker.next != latest_term()) return;

  const bool first = !std::exchange(stopped_, true);
  marker_ = marker;
  const Process& next_owner = latest_->members.owner;
  copy_->stop(now, marker, next_owner.incarnation, first);
  owes_stopped_ = true;
  if (seat_.is(next_owner)) on_caught_up(marker);
}

void Tenure::on_caught_up(const Marker& marker) {
  const Members* term = find(marker.epoch);
  if (term != nullptr && marker.next == latest_term() && is_in(latest_->members)) {
    seat_.send(term->gate, CaughtUp{marker.attempt});
  }
}

// Leaving a gate without a handover costs the customer the expiry of rule 4.
bool Tenure::stands_by_gate(Time now, const Yield& yield) {
  if (!current_ || current_->epoch != yield.term || has_left(yield.term)) return false;
  if (seat_.liveness(gate()) >= Liveness::down) return false;
  if (!first_asked_at_) first_asked_at_ = now;
  return now < *first_asked_at_ + kStandByGate;
}

void Tenure::on_yield(Time now, const Process& from, const Yield& yield) {
  if (stands_by_gate(now, yield)) return;
  if (serving_ && term_of(epoch_) == yield.term) {
    if (latest_term() != yield.next) return;
    // The asker cannot hear our gate but we can, and it would put another host in our place.
    if (seat_.liveness(gate()) < Liveness::down && !latest_->members.has_host(seat_.self)) return;
    step_down(now);
  }
  if (!has_left(yield.term)) {
    left_.insert(yield.term);
    if (const Members* term = find(yield.term)) correct(term->gate, yield.term);
  }
  seat_.send(from, testimony(yield.term, yield.gate));
}

void Tenure::correct(const Process& gate, Epoch epoch) {
  if (has_left(term_of(epoch))) seat_.send(gate, testimony(term_of(epoch), gate.incarnation));
}

Left Tenure::testimony(Epoch term, Incarnation gate) const {
  return {.term = term,
          .mark = wrote_.position,
          .stamp_age = seat_.peers->stamp_age(gate),
          .revision = wrote_.revision};
}

Time Tenure::poll(Time now) {
  if (copy_ == nullptr || !latest_) return kNever;

  // Its last segments wait for the shadow like any others, as the handover may yet be called off.
  if (stopped_ && copy_->has_sent_all() && std::exchange(owes_stopped_, false)) {
    seat_.send(gate(), Stopped{marker_.attempt});
  }

  const Fitness fitness = copy_->fitness();
  const bool changed = std::exchange(said_, fitness) != fitness;
  if ((std::exchange(owes_answer_, false) || changed) && current_ && is_in(*current_)) {
    seat_.send(current_->gate, Heard{epoch_, settled_, fitness});
  }

  const Members& next = latest_->members;
  if (next.epoch <= epoch_ || !is_in(next)) return kNever;
  if (now >= ready_at_ || changed) {
    seat_.send(next.gate, Ready{next.epoch, fitness.in_step, fitness.assigned});
    // The first one may outrun the gate's copy of the term.
    ready_at_ = now + (ready_at_ == Time{} ? kRepeatUrgent : kRepeat);
  }
  return ready_at_;
}

bool Tenure::may_stand_in(Incarnation gate, Epoch epoch) const {
  return !serving_ && current_ && epoch == promoted(current_->epoch) && epoch > epoch_ && current_->shadow &&
         seat_.is(*current_->shadow) && gate == current_->gate.incarnation && !has_left(current_->epoch);
}

Incarnation Tenure::shadow() const {
  return epoch_ == current_->epoch && current_->shadow ? current_->shadow->incarnation : Incarnation{};
}

std::vector<Process> Tenure::gates() const {
  std::vector<Process> gates;
  const auto add = [&](const Members& term) {
    if (is_in(term)) gates.push_back(term.gate);
  };
  if (current_) add(*current_);
  if (latest_) {
    add(latest_->members);
    std::ranges::for_each(latest_->earlier, add);
  }
  return gates;
}

}  // namespace perch::ownership
