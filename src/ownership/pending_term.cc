#include "ownership/pending_term.h"

#include "ownership/timing.h"

namespace perch::ownership {

PendingTerm::PendingTerm(SignalPort port, const Term& terms, Members members, Epoch started,
                         EarlierLeases& leases)
    : port_(port),
      members_(std::move(members)),
      kind_(terms.find_parent(members_.epoch) != nullptr ? Kind::standby : Kind::committed),
      fencing_(port, terms, members_.epoch, started, leases),
      pledges_(port, members_) {
  if (kind_ == Kind::standby) parents_gate_ = terms.find_parent(members_.epoch)->gate;
  terms.for_each_term([this](const Members& term) {
    if (term.epoch <= members_.epoch)
      term.for_each_host([this](const Process& host) { hosts_.push_back(host.incarnation); });
  });
}

void PendingTerm::on_ready(Time now, const Process& from, const Ready& ready) {
  const bool is_host = std::ranges::count(hosts_, from.incarnation) != 0;
  const bool is_standby = members_.standby && members_.standby->incarnation == from.incarnation;
  if (ready.term != members_.epoch || (!is_host && !is_standby)) return;
  ready_[from.incarnation] = ready;
  assigned_[from.incarnation] = ready.assigned;
  served_ = std::max(served_, ready.served);
  if (ready.bfd_silence) hosts_bfd_silence_ = std::min(hosts_bfd_silence_, *ready.bfd_silence);
  latest_admission_ = std::max(latest_admission_, {ready.assigned, ready.admission});
  const bool is_owner = from.incarnation == members_.owner.incarnation;
  if (is_owner || kind_ == Kind::standby) note_wanted(now);
}

void PendingTerm::note_wanted(Time now) {
  if (!is_wanted(now)) wanted_since_ = now;
  wanted_until_ = now + kWantedFor;
}

bool PendingTerm::on_leave_ack(Time now, const Process& from, const LeaveAck& ack) {
  if (members_.has_host(from.incarnation))
    assigned_[from.incarnation] = std::max(assigned_to(from), ack.assigned);
  return fencing_.on_leave_ack(now, from, ack);
}

void PendingTerm::on_gate_wants_to_leave(Time now, const StandbyCheck& check) {
  note_wanted(now);
  gate_wants_to_leave_until_ = wanted_until_;
  if (!check.paths.are_impaired()) relieves_gate_until_ = wanted_until_;
  noted_by_gate_ = check.noted;
  latest_admission_ = std::max(latest_admission_, {check.noted, check.admission});
  if (check.is_promoted) served_ = std::max(served_, promoted(check.term));
}

const Ready* PendingTerm::ready_of(const Process& member) const {
  const auto found = ready_.find(member.incarnation);
  return found == ready_.end() ? nullptr : &found->second;
}

bool PendingTerm::is_ready_or_down(const std::optional<Process>& member) const {
  return !member || ready_of(*member) != nullptr || port_.liveness(*member) >= Liveness::down;
}

Revision PendingTerm::assigned_to(const Process& host) const {
  const auto found = assigned_.find(host.incarnation);
  return found == assigned_.end() ? Revision{} : found->second;
}

bool PendingTerm::lacks_config(const Revisions& revisions) const {
  const auto has_more = [&](const auto& entry) { return entry.second > revisions.own; };
  return !revisions.is_in_use && (noted_by_gate_ > revisions.own || std::ranges::any_of(assigned_, has_more));
}

// Only a leader takes the customer back. So BFD does not hurry a node that would refuse some of the
// customer's frames into replacing a gate that may return.
Duration PendingTerm::wait_if_stale(const Revisions& revisions) const {
  if (latest_admission_.second != revisions.admission && port_.liveness(parents_gate_) < Liveness::refused)
    return kStaleGateWait;
  return stale_gate_wait(std::min(revisions.bfd_silence, hosts_bfd_silence_));
}

TermFencing::Approach PendingTerm::approach(Time now) const {
  if (kind_ == Kind::standby) {
    const auto latest =
        std::ranges::max_element(ready_, {}, [](const auto& entry) { return entry.second.served; });
    const bool is_promoted = members_.shadow && served_ == promoted(previous_term(members_.epoch));
    return {.in_step = port_.liveness(is_promoted ? *members_.shadow : members_.owner) == Liveness::up,
            .likely_owner =
                latest != ready_.end() && latest->second.served != Epoch{} ? latest->first : Incarnation{},
            .gate_wants_to_leave = now < gate_wants_to_leave_until_,
            .is_for_paths = now < gate_wants_to_leave_until_ && now >= relieves_gate_until_};
  }
  // A planned change waits until the shadow and the standby hold the term too, so that it leaves no gap in
  // the customer's protection.
  const Ready* owner = ready_of(members_.owner);
  return {.in_step = owner != nullptr && owner->in_step && is_ready_or_down(members_.shadow) &&
                     is_ready_or_down(members_.standby),
          .assigned = assigned_to(members_.owner),
          .likely_owner = members_.owner.incarnation,
          .lost_gates = owner != nullptr ? owner->lost_gates : std::vector<Incarnation>()};
}

void PendingTerm::check_standby(Time now) {
  if (is_ready_or_down(members_.standby) || now < check_standby_at_) return;
  check_standby_at_ = now + port_.stretched(kRepeatUrgent);
  port_.send(*members_.standby, StandbyCheck{members_.epoch});
}

std::optional<Epoch> PendingTerm::poll(Time now, const Revisions& revisions, const SwitchPaths& paths,
                                       bool has_worse_paths, const Pledge& pledge) {
  if (!is_wanted(now)) return std::nullopt;
  // No working term is given up for an owner that this gate cannot reach.
  const bool reaches_owner = port_.liveness(members_.owner) == Liveness::up;
  if (kind_ == Kind::committed && !reaches_owner && !fencing_.is_committed()) return std::nullopt;
  // A gate with old config would undo a change. It is better than no gate, but never than one that works.
  const bool is_stale = lacks_config(revisions) && !fencing_.has_begun();
  if (is_stale && now < wanted_since_ + wait_if_stale(revisions)) return std::nullopt;
  // Nothing fails back, so a standby that has lost a switch does not act on what may be a false alarm.
  if (kind_ == Kind::standby && has_worse_paths && !fencing_.has_begun()) {
    const bool may_return =
        port_.liveness(parents_gate_) < Liveness::refused && now < wanted_since_ + kUnfitGateWait;
    if (may_return || paths.reached.empty()) return std::nullopt;
  }
  check_standby(now);
  TermFencing::Approach how = approach(now);
  const bool lacks_table = revisions.awaits_table && !revisions.is_in_use;
  if (kind_ == Kind::committed && (lacks_config(revisions) || lacks_table)) how.in_step = false;
  how.served = served_;
  how.is_unpledged = kind_ == Kind::standby && pledge.is_free_in(previous_term(members_.epoch));
  if (kind_ == Kind::committed) how.owner = members_.owner.incarnation;
  if (paths.are_impaired()) how.paths = paths.abridged();
  const std::optional<Epoch> epoch = fencing_.poll(now, how) ? first_epoch(now, revisions) : std::nullopt;
  if (epoch != promoted(members_.epoch) || pledges_.allow_shadow()) return epoch;
  pledges_.poll(now, {.owner = true, .standby = true});
  return std::nullopt;
}

// Rule 4: the host that holds the journal goes on at once, as the old gate's late frames can only be its own.
// That host is the shadow if the old gate had promoted it. Any other host waits until those frames have
// expired.
std::optional<Epoch> PendingTerm::first_epoch(Time now, const Revisions& revisions) const {
  const Inheritance& inherited = inheritance();
  // Rule 7. If nobody can say what the last owner did, it may have acted on the config that this gate has.
  const Revision revision =
      inherited.holder == Incarnation{} ? std::max(revisions.noted, revisions.own) : revisions.noted;
  // The holder need not have said anything yet, if the old gate has handed over by itself.
  const auto may_go_on = [&](const Process& host) {
    return host.incarnation == inherited.holder &&
           (!assigned_.contains(host.incarnation) || assigned_to(host) >= revision);
  };
  const auto& shadow = members_.shadow;
  if (shadow && may_go_on(*shadow) && port_.liveness(*shadow) == Liveness::up) {
    if (kind_ == Kind::standby || ready_of(*shadow) != nullptr) return promoted(members_.epoch);
    // A host that was never sent the term would ignore its Serve.
    if (now < wanted_since_ + kDownAfter) return std::nullopt;
  }
  if (may_go_on(members_.owner)) return members_.epoch;
  if (now < inherited.expires_at || assigned_to(members_.owner) < revision) return std::nullopt;
  return members_.epoch;
}

std::vector<std::string> PendingTerm::waiting_for() const {
  if (ready_of(members_.owner) == nullptr) return {members_.owner.node};
  return fencing_.waiting_for();
}

}  // namespace perch::ownership
