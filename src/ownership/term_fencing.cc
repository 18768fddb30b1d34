#include "ownership/term_fencing.h"

#include "ownership/promotion_proof.h"
#include "ownership/timing.h"

namespace perch::ownership {
namespace {

bool any_host(const Members& term, auto test) {
  return test(term.owner) || (term.shadow && test(*term.shadow));
}

Time after_lease(Time heard_at, Duration lease) {
  return heard_at + std::clamp(lease, Duration{}, kLongestLeaseWait);
}

}  // namespace

TermFencing::TermFencing(SignalPort port, const Term& terms, Epoch next, Epoch started, EarlierLeases& leases)
    : port_(port), terms_(terms), next_(next), leases_(&leases) {
  if (terms.oldest().epoch > std::max(started, kFirstEpoch)) oldest_ = terms.oldest().epoch;
  const auto is_earlier = [&](Epoch term) { return started <= term && term < next; };
  terms.for_each_term([&](const Members& term) {
    if (is_earlier(term.epoch)) remaining_.push_back({term});
    if (term.has_standby_term(next)) parent_ = term.epoch;
    const Epoch standby = next_term(term.epoch);
    if (term.standby && is_earlier(standby) && terms.find(standby) == nullptr)
      remaining_.push_back({term.standby_term(), standby == started ? std::nullopt : std::optional(term)});
  });
}

bool TermFencing::on_leave_ack(Time now, const Process& from, const LeaveAck& ack) {
  const auto is_member = [&](const Earlier& each) {
    return each.members.epoch == ack.term && each.members.has_member(from.incarnation);
  };
  const auto term = std::ranges::find_if(remaining_, is_member);
  // A mark that is not below this term is false, or comes of a later term, and then this one is dead.
  if (term == remaining_.end() || ack.high_water_mark.epoch >= next_) return false;
  if (answers_.contains({ack.term, from.incarnation})) return false;
  ask_at_ = now;
  if (from.incarnation != term->members.gate.incarnation && !is_credible(term->members, from, ack)) {
    // It has left all the same, and like a host that is gone says nothing of what it wrote (rule 3).
    const LeaveAck bare{.term = ack.term, .successor = ack.successor, .granted = ack.granted};
    answers_.try_emplace({ack.term, from.incarnation}, Answer{bare, now, now, kNever, /*is_credible=*/false});
    return true;
  }
  const Answer answer{ack, now, now + std::clamp(ack.unexpired, Duration{}, kExpiryWait),
                      now - std::clamp<Duration>(ack.outage, {}, 24h)};
  answers_.try_emplace({ack.term, from.incarnation}, answer);
  // An owner that has handed over speaks for its gate too, whose own answer a cut link may keep from us.
  if (ack.handed_over) {
    Answer of_gate = answer;
    of_gate.ack.is_unpledged = false;
    of_gate.ack.lease = ack.granted;
    // The owner's last batches may have let nothing out, and then the shadow need not have them.
    if (ack.gate_mark) of_gate.ack.high_water_mark = std::min(ack.high_water_mark, *ack.gate_mark);
    answers_.try_emplace({ack.term, term->members.gate.incarnation}, of_gate);
  }
  return true;
}

bool TermFencing::poll(Time now, const Approach& approach) {
  is_unpledged_ = approach.is_unpledged;
  awaits_lease_until_ = kNever;
  while (!remaining_.empty() && settle(now, remaining_.back())) {
    const Epoch dead = remaining_.back().members.epoch;
    remaining_.pop_back();
    // A term that started had outlived all before it. A mark that was lost has no holder, and shows nothing.
    if (inheritance_.holder != Incarnation{} && term_of(inheritance_.high_water_mark.epoch) >= dead)
      remaining_.clear();
    ask_at_ = now;
  }
  if (remaining_.empty()) return true;
  if (now >= ask_at_ || approach.in_step != asked_in_step_) {
    asked_in_step_ = approach.in_step;
    ask_at_ = now + kRepeatUrgent;
    ask(now, remaining_.back(), approach);
  }
  return false;
}

bool TermFencing::is_committed() const {
  return std::ranges::any_of(answers_, [this](const auto& entry) {
    return entry.second.ack.successor == next_ && entry.second.ack.holder != Incarnation{};
  });
}

bool TermFencing::has_begun() const {
  return std::ranges::any_of(answers_,
                             [this](const auto& entry) { return entry.second.ack.successor == next_; });
}

// ---- The evidence

const TermFencing::Answer* TermFencing::answer(const Members& term, const Process& member) const {
  const auto found = answers_.find({term.epoch, member.incarnation});
  return found == answers_.end() ? nullptr : &found->second;
}

// The same, if the host can be believed about what it wrote.
const TermFencing::Answer* TermFencing::evidence(const Members& term, const Process& host) const {
  const Answer* found = answer(term, host);
  return found != nullptr && found->is_credible ? found : nullptr;
}

// A host can have written only at an epoch of its own, and at a shadow's only if the gate has let it out.
bool TermFencing::is_credible(const Members& term, const Process& host, const LeaveAck& ack) const {
  const Epoch epoch = ack.high_water_mark.epoch;
  if (epoch < term.epoch) return ack.holder == Incarnation{} && !ack.handed_over;
  const std::optional<Members> written_in = terms_.resolve(epoch);
  if (!written_in) return !ack.handed_over;  // etcd has lost that term
  const Process* writer = written_in->host_at(epoch);
  if (writer == nullptr || writer->incarnation != host.incarnation) return false;
  if (epoch == written_in->epoch) return true;
  const Answer* from_gate = answer(*written_in, written_in->gate);
  return (from_gate != nullptr && from_gate->ack.last_epoch == epoch) ||
         verify_promotion(port_.credentials, written_in->gate, port_.customer, epoch, ack.promotion_proof);
}

bool TermFencing::is_out(const Members& term, const Process& member) const {
  return answer(term, member) != nullptr || port_.liveness(member) == Liveness::gone;
}

bool TermFencing::has_consented(const Members& term, const Process& member) const {
  const Answer* found = answer(term, member);
  return found != nullptr && term.has_standby_term(found->ack.successor);
}

bool TermFencing::has_vetoed(const Members& term, const Process& member) const {
  const Answer* found = answer(term, member);
  return found != nullptr && found->ack.successor != Epoch{} && !has_consented(term, member);
}

// A promotion is for good, so the term has had one host since.
bool TermFencing::has_promoted_shadow_left(const Members& term) const {
  const Answer* found = shadows_evidence(term);
  return found != nullptr && found->ack.high_water_mark.epoch == promoted(term.epoch);
}

// Rule 8: the shadow has not been promoted, and will never be let out. So the term has one host.
bool TermFencing::is_shadow_barred(const Members& term) const {
  if (!term.standby) return false;
  const auto is_unpledged = [](const Answer* found) { return found != nullptr && found->ack.is_unpledged; };
  return is_unpledged(answer(term, term.owner)) && is_unpledged(answer(term.standby_term(), *term.standby));
}

// Rule 8 again: the shadow has not been promoted so far. A standby that is taking over knows its own pledge.
bool TermFencing::is_shadow_unused(const Members& term) const {
  if (term.epoch != parent_) return is_shadow_barred(term);
  const Answer* owner = answer(term, term.owner);
  return is_unpledged_ && owner != nullptr && owner->ack.is_unpledged;
}

// Null if the shadow has not answered, or speaks only of a term that cannot have let it out.
const TermFencing::Answer* TermFencing::shadows_evidence(const Members& term) const {
  const Answer* found = term.shadow ? evidence(term, *term.shadow) : nullptr;
  const bool is_of_later_term = found != nullptr && term_of(found->ack.high_water_mark.epoch) > term.epoch;
  return is_of_later_term || !is_shadow_unused(term) ? found : nullptr;
}

// A standby needs the consent of the gate or of every host, so the gate and any one host can bar it. An owner
// that the gate has deposed is no longer such a host.
bool TermFencing::is_vetoed(const Members& parent) const {
  if (!has_vetoed(parent, parent.gate)) return false;
  if (parent.shadow && has_vetoed(parent, *parent.shadow)) return true;
  return has_vetoed(parent, parent.owner) &&
         answer(parent, parent.gate)->ack.last_epoch != promoted(parent.epoch);
}

// Counts the time for which a term has been dead by rule 2, while a member of it was heard and did not
// answer.
void TermFencing::note_proof(Time now, const Members& term) {
  const auto is_in = [&](const Process& member) { return !is_out(term, member); };
  const auto is_awaited = [&](const Process& member) {
    return is_in(member) && port_.liveness(member) < Liveness::down;
  };
  const bool is_proven = is_in(term.gate)
                             ? !any_host(term, is_in) && is_awaited(term.gate)
                             : port_.liveness(term.gate) == Liveness::gone && any_host(term, is_awaited);
  if (is_proven) {
    proven_at_.try_emplace(term.epoch, now);
  } else {
    proven_at_.erase(term.epoch);
  }
}

bool TermFencing::may_be_running(Time now, const Members& term) const {
  return answer(term, term.gate) == nullptr && !is_dead_by_hosts(now, term);
}

// Returns whether the term is dead, and if so takes in what it hands down.
bool TermFencing::settle(Time now, Earlier& term) {
  const Members& members = term.members;
  if (term.parent) note_proof(now, *term.parent);
  // Nobody is asked about a standby term while its parent may be running.
  if (!term.parent || !may_be_running(now, *term.parent)) note_proof(now, members);
  const Answer* from_gate = answer(members, members.gate);
  if (from_gate != nullptr && (members.epoch != parent_ || has_consented(members, members.gate))) {
    if (!has_lease_ended(now, members, after_lease(from_gate->heard_at, from_gate->ack.lease))) return false;
    // Rule 3. This gate asks for a handover only once the later terms are dead, so a term that hands over to
    // it has outlived them. They wrote nothing, and no mark was lost with them. Its own standby term is not
    // dead by then, and may yet have started.
    const bool has_outlived_later = from_gate->ack.handed_over && from_gate->ack.successor == next_ &&
                                    (!members.standby || is_vetoed(members));
    if (has_outlived_later && inheritance_.holder == Incarnation{}) inheritance_.high_water_mark = {};
    take_evidence(*from_gate);
    return true;
  }
  if (term.parent && is_vetoed(*term.parent)) return true;
  if (!is_dead_by_hosts(now, members)) return false;
  // With no word from its hosts, a standby term's mark would count as lost. Its parent must then be fenced
  // anyway, and may yet show that the standby never took over.
  const bool is_unheard =
      !any_host(members, [&](const Process& host) { return answer(members, host) != nullptr; });
  if (is_unheard && term.parent && may_be_running(now, *term.parent)) return false;
  term.dead_since = std::min(term.dead_since, now);
  if (!has_lease_ended(now, members, lease_end_by_grantors(now, members))) return false;
  take_hosts_evidence(term.dead_since, members);
  return true;
}

// Rule 10. This node's own table has one lease at a time.
bool TermFencing::has_lease_ended(Time now, const Members& term, Time ends_at) {
  if (now >= ends_at || port_.is_self(term.gate)) return true;
  awaits_lease_until_ = ends_at;
  return false;
}

// For a term that is dead without its gate's word. Of each pair in HeldGrants::lease(), one is counted here.
Time TermFencing::lease_end_by_grantors(Time now, const Members& term) {
  const auto granted_until = [&](const Members& asked_about, const Process& member) {
    const Answer* found = answer(asked_about, member);
    return found != nullptr ? after_lease(found->heard_at, found->ack.granted)
                            : lease_end_if_gone(now, member);
  };
  Time ends_at = leases_->own_grants.revoke(port_, term.epoch);
  if (!has_promoted_shadow_left(term)) ends_at = std::max(ends_at, granted_until(term, term.owner));
  if (term.shadow) {
    const bool has_no_say = term.epoch != parent_ && is_shadow_barred(term);
    ends_at = std::max(ends_at, has_no_say ? granted_until(term.standby_term(), *term.standby)
                                           : granted_until(term, *term.shadow));
  }
  for (const auto& [gate, until] : leases_->from_leader) {
    if (gate == term.gate.incarnation && term.epoch != parent_) ends_at = std::max(ends_at, until);
  }
  return std::min(ends_at, lease_end_if_gone(now, term.gate));
}

// A grantor that is gone may have renewed a lease with its last datagram. A gate that is gone may have left
// its kernel program one.
Time TermFencing::lease_end_if_gone(Time now, const Process& member) {
  if (port_.liveness(member) != Liveness::gone) return kNever;
  return gone_at_.try_emplace(member.incarnation, now).first->second + kLongestLeaseWait;
}

bool TermFencing::is_dead_by_hosts(Time now, const Members& term) const {
  const auto all_hosts = [&](auto test) {
    return (has_promoted_shadow_left(term) || test(term.owner)) && (!term.shadow || test(*term.shadow));
  };
  // A member that is gone may have vetoed this standby, and forgotten that it did.
  if (term.epoch == parent_) return all_hosts([&](const Process& host) { return has_consented(term, host); });

  // A member that was never sent the next term will not answer, however well it is heard.
  const auto proven = proven_at_.find(term.epoch);
  if (proven != proven_at_.end() && now >= proven->second + kLongDownAfter) return true;

  // A gate that is up is waited for: its answer spares the expiry, and it knows the mark if a host is gone.
  // The hosts of a gate that is gone are waited for too, for a while.
  const Liveness gate = port_.liveness(term.gate);
  const auto has_answered = [&](const Process& host) {
    const Answer* found = answer(term, host);
    return found != nullptr && (gate != Liveness::up || now >= found->expires_at);
  };
  if (all_hosts(has_answered) || (gate >= Liveness::silent && is_shadow_barred(term))) return true;
  return gate >= Liveness::silent && all_hosts([&](const Process& host) {
           return is_out(term, host) ||
                  (gate == Liveness::gone && port_.liveness(host) >= Liveness::long_down);
         });
}

void TermFencing::take_evidence(const Answer& answer) {
  const LeaveAck& ack = answer.ack;
  if (ack.holder == Incarnation{}) return;
  inheritance_.expires_at = std::max(inheritance_.expires_at, answer.expires_at);
  if (ack.high_water_mark < inheritance_.high_water_mark) return;
  inheritance_.high_water_mark = ack.high_water_mark;
  inheritance_.holder = ack.holder;
  inheritance_.fault_at = ack.outage > Duration{} ? answer.fault_at : kNever;
  inheritance_.handed_over = ack.handed_over && ack.successor == next_;
}

void TermFencing::take_hosts_evidence(Time dead_since, const Members& term) {
  const Answer* owner = evidence(term, term.owner);
  const Answer* shadow = shadows_evidence(term);
  if (owner != nullptr) take_evidence(*owner);
  if (shadow != nullptr) take_evidence(*shadow);

  // Rule 3: a host that is gone says nothing of what it wrote. Only a promoted shadow is known to have more.
  // Nor does an owner that wrote nothing say what was written in the terms that are no longer listed.
  const bool was_promoted = shadow != nullptr && shadow->ack.holder != Incarnation{};
  const bool is_mute = owner == nullptr || (term.epoch == oldest_ && owner->ack.holder == Incarnation{});
  if ((term.shadow && shadow == nullptr && !is_shadow_unused(term)) || (is_mute && !was_promoted))
    inheritance_ = {.high_water_mark = {next_, 0},
                    .expires_at = std::max(inheritance_.expires_at, expiry(dead_since, term))};
}

// Rule 4, if nobody can say. A gate that is gone lets nothing out, but its predecessor's frames may last for
// as long from the start of the term.
Time TermFencing::expiry(Time dead_since, const Members& term) const {
  Time from = dead_since;
  term.for_each_host([&](const Process& host) {
    const Answer* found = port_.liveness(term.gate) == Liveness::gone ? answer(term, host) : nullptr;
    if (found != nullptr)
      from = std::min(from, found->heard_at - std::clamp(found->ack.started_for, Duration{}, kExpiryWait));
  });
  return from + kExpiryWait;
}

// ---- The questions

void TermFencing::ask(Time now, const Earlier& term, const Approach& approach) {
  if (term.members.epoch == parent_) return ask_for_consent(term.members, approach);
  if (!term.parent) return ask_members(term.members, approach);

  const Members& parent = *term.parent;
  if (const Process* owner = stopped_owner(parent)) return send(parent, *owner, approach);
  if (is_standbys_turn(now, parent)) return;
  ask_members(parent, approach);
  // A standby term protects its parent, so the standby is not asked while the parent may still be running.
  const auto has_left = [&](const Process& member) { return answer(parent, member) != nullptr; };
  if (has_left(parent.gate) || any_host(parent, has_left) || is_dead_by_hosts(now, parent))
    ask_members(term.members, approach);
}

// A failover that has begun is given time to finish. It keeps the sessions, and needs no member to have been
// sent a later term.
bool TermFencing::is_standbys_turn(Time now, const Members& parent) const {
  const auto vetoed = [&](const Process& member) { return has_vetoed(parent, member); };
  const auto has_just_consented = [&](const Process& host) {
    return has_consented(parent, host) && now < answer(parent, host)->heard_at + kDownAfter;
  };
  return port_.liveness(*parent.standby) == Liveness::up && !any_host(parent, vetoed) &&
         any_host(parent, has_just_consented) && answer(parent, parent.gate) == nullptr;
}

// After a handover, the old owner is the only one to be asked for the second veto. The owner so learns that
// its frames have all left, and can tell a standby so if the next gate fails before it has started its term.
const Process* TermFencing::stopped_owner(const Members& term) const {
  const Answer* from_gate = answer(term, term.gate);
  if (from_gate == nullptr || !from_gate->ack.handed_over || has_consented(term, term.gate)) return nullptr;
  const Process* owner = term.host_at(from_gate->ack.last_epoch);
  return owner != nullptr && port_.liveness(*owner) == Liveness::up && !is_out(term, *owner) ? owner
                                                                                             : nullptr;
}

// The hosts judge for themselves whether the gate has failed. If one has left and the other still hears the
// gate, only the gate's handover can complete the change.
void TermFencing::ask_for_consent(const Members& parent, const Approach& approach) {
  const bool has_begun = any_host(parent, [&](const Process& host) { return has_consented(parent, host); });
  if (has_begun || approach.gate_wants_to_leave) send(parent, parent.gate, approach);
  ask_hosts(parent, approach);
}

void TermFencing::ask_members(const Members& term, const Approach& approach) {
  send(term, term.gate, approach);
  if (may_ask_hosts(term, approach)) ask_hosts(term, approach);
}

// This node may only just have begun to listen for that gate, and BFD leaves no time to find its silence
// twice.
bool TermFencing::is_said_to_be_lost(const Process& gate, const Approach& approach) const {
  return port_.liveness(gate) != Liveness::up &&
         std::ranges::count(approach.lost_gates, gate.incarnation) != 0;
}

bool TermFencing::may_ask_hosts(const Members& term, const Approach& approach) const {
  if (answer(term, term.gate) != nullptr || parent_ != Epoch{} || is_said_to_be_lost(term.gate, approach))
    return true;
  if (port_.liveness(term.gate) < Liveness::down) return false;
  // A hint that the gate has ended does not take the standby's turn away.
  const bool has_standby = term.standby && port_.liveness(*term.standby) == Liveness::up;
  return !has_standby || port_.observed_silence(term.gate) >= kDownAfter;
}

// The host that is likely to be serving leaves last, unless it has no gate left to serve through.
void TermFencing::ask_hosts(const Members& term, const Approach& approach) {
  const bool is_promoted = term.shadow && approach.served == promoted(term.epoch);
  const bool shadow_is_last =
      is_promoted || (term.shadow && term.shadow->incarnation == approach.likely_owner);
  const Process& last = shadow_is_last ? *term.shadow : term.owner;
  const Process* first = shadow_is_last ? &term.owner : term.shadow ? &*term.shadow : nullptr;
  if (first != nullptr) send(term, *first, approach);
  const bool is_first_done = first == nullptr || is_promoted ||
                             (term.epoch == parent_ ? has_consented(term, *first) : is_out(term, *first));
  // Rule 8: the owner and the standby can do without a shadow that is down.
  const bool can_do_without_first = !is_first_done && !shadow_is_last &&
                                    port_.liveness(*first) >= Liveness::down && term.standby &&
                                    port_.liveness(*term.standby) == Liveness::up;
  if (is_first_done || (term.epoch != parent_ && (can_do_without_first || is_out(term, term.gate))))
    send(term, last, approach);
}

void TermFencing::send(const Members& term, const Process& member, const Approach& approach) {
  if (is_out(term, member)) return;
  LeaveRequest request{term.epoch, next_, approach.in_step, approach.assigned, approach.paths};
  request.is_for_paths = approach.is_for_paths && !has_begun();
  request.owner = approach.owner;
  request.is_dead = awaits_lease_until_ != kNever && term.epoch == remaining_.back().members.epoch;
  if (const Answer* from_gate = answer(term, term.gate)) {
    request.gate_unexpired = from_gate->ack.unexpired;
    request.gate_lease = from_gate->ack.lease;
  }
  port_.send(member, request);
}

std::vector<std::string> TermFencing::waiting_for() const {
  if (remaining_.empty()) return {};
  const Earlier& term = remaining_.back();
  const bool awaits_parent = term.parent && answer(*term.parent, term.parent->gate) == nullptr;
  const Members& members = awaits_parent ? *term.parent : term.members;
  std::vector<std::string> names{members.gate.node};
  members.for_each_host([&](const Process& host) {
    if (!is_out(members, host) && port_.liveness(host) >= Liveness::down) names.push_back(host.node);
  });
  return names;
}

}  // namespace perch::ownership
