#include "ownership/succession.h"

#include "ownership/timing.h"

namespace perch::ownership {

Succession::Succession(Seat seat, const Term& next, Epoch started)
    : seat_(seat), next_(next.members.epoch), next_owner_(next.members.owner.incarnation), started_(started) {
  for (const Members& term : next.earlier) {
    if (term.epoch > started && !seat_.is(term.gate)) remaining_.push_back(term);
  }
}

void Succession::on_left(Time now, const Process& from, const Left& left) {
  if (remaining_.empty() || left.term != remaining_.back().epoch) return;
  const Members& term = remaining_.back();
  const bool from_gate = from.incarnation == term.gate.incarnation;
  if (!from_gate && !term.has_host(from.incarnation)) return;

  const Duration age = std::clamp(left.stamp_age, Duration{}, kExpiryWait);
  if (!left_.emplace(from.incarnation, now + kExpiryWait - age).second) return;
  if (left.mark > mark_) {
    mark_ = left.mark;
    witness_ = from_gate ? Incarnation{} : from.incarnation;
  }
  handed_over_ = from_gate && left.handed_over;
  ask_at_ = now;
}

bool Succession::pursue(Time now, bool in_step) {
  while (!remaining_.empty() && is_dead(now, remaining_.back())) {
    const Epoch dead = remaining_.back().epoch;
    remaining_.pop_back();
    left_.clear();
    if (term_of(mark_.epoch) >= dead) remaining_.clear();
    ask_at_ = now;
  }
  if (remaining_.empty()) return now >= expired_at_;
  if (now >= ask_at_) {
    ask(remaining_.back(), in_step);
    ask_at_ = now + 2 * kRepeatUrgent;
  }
  return false;
}

bool Succession::is_out(const Process& process) const {
  return has_left(process) || seat_.liveness(process) == Liveness::gone;
}

bool Succession::is_dead(Time now, const Members& term) {
  if (has_left(term.gate)) return true;

  // A gate that is gone has left, but took its mark along: the hosts' word is worth a short wait.
  const bool gate_gone = is_out(term.gate);
  bool dead = true;
  term.for_each_host([&](const Process& host) {
    dead = dead && (is_out(host) || (gate_gone && seat_.liveness(host) >= Liveness::long_down));
  });
  if (!dead || rests_on_hearsay(term)) return false;

  term.for_each_host([&](const Process& host) {
    const auto testimony = left_.find(host.incarnation);
    const bool testified = testimony != left_.end();
    mark_lost_ = mark_lost_ || !testified;
    if (!gate_gone) expired_at_ = std::max(expired_at_, testified ? testimony->second : now + kExpiryWait);
  });
  return true;
}

// If all hosts have said that they left, the term is dead whatever became of its gate.
bool Succession::rests_on_hearsay(const Members& term) const {
  bool hearsay = false;
  term.for_each_host([&](const Process& host) {
    hearsay = hearsay || (!has_left(host) && (seat_.peers->is_hearsay(host.incarnation) ||
                                              seat_.peers->is_hearsay(term.gate.incarnation)));
  });
  return hearsay;
}

void Succession::ask(const Members& term, bool in_step) {
  const Yield yield{term.epoch, next_, term.gate.incarnation, in_step};
  const Liveness gate = seat_.liveness(term.gate);
  if (gate != Liveness::gone) seat_.send(term.gate, yield);
  if (gate < Liveness::down) return;

  // The host that is likely to be serving leaves last, unless there is no gate to serve through.
  const Process* last = term.shadow && term.shadow->incarnation == next_owner_ ? &*term.shadow : &term.owner;
  bool others_out = true;
  term.for_each_host([&](const Process& host) {
    if (&host == last || is_out(host)) return;
    others_out = false;
    seat_.send(host, yield);
  });
  if ((others_out || gate == Liveness::gone) && !is_out(*last)) seat_.send(*last, yield);
}

std::vector<std::string> Succession::waiting_for() const {
  if (remaining_.empty()) return {};
  std::vector<std::string> names{remaining_.back().gate.node};
  remaining_.back().for_each_host([&](const Process& host) {
    if (!is_out(host) && seat_.liveness(host) >= Liveness::down) names.push_back(host.node);
  });
  return names;
}

}  // namespace perch::ownership
