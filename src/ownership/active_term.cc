#include "ownership/active_term.h"

#include "ownership/promotion_proof.h"
#include "ownership/timing.h"

namespace perch::ownership {

ActiveTerm::ActiveTerm(Time now, SignalPort port, Members members, const Serve& serve, Pledges pledges)
    : port_(port), members_(std::move(members)), serve_(serve), pledges_(std::move(pledges)) {
  PERCH_CHECK(members_.host_at(serve.epoch) != nullptr);
  PERCH_CHECK(!has_promoted() || may_use_shadow());
  if (serve.outage && *serve.outage > Duration{}) fault_at_ = now - *serve.outage;
  if (has_promoted()) sign_serve();
}

void ActiveTerm::sign_serve() {
  serve_.promotion_proof = sign_promotion(port_.credentials, port_.self, port_.customer, serve_.epoch);
}

void ActiveTerm::on_serve_ack(const Process& from, const ServeAck& ack) {
  if (!members_.has_host(from.incarnation) || ack.epoch != serve_.epoch) return;
  if (from.incarnation == owner().incarnation) {
    if (ack.noted < ack.status.assigned) {
      owner_progress_ = Progress::unanswered;
      return;
    }
    if (ack.settled == serve_.settled) owner_progress_ = Progress::answered;
    if (!ack.status.recovering) fault_at_.reset();
    return;
  }
  shadow_status_ = {.in_step = shadow_status_.in_step || ack.status.in_step,
                    .applied = std::max(shadow_status_.applied, ack.status.applied),
                    .assigned = std::max(shadow_status_.assigned, ack.status.assigned)};
  review_shadow_progress();
}

// The gate repeats Serve to a shadow until it has the noted config, as the ServeAck that says so may be lost.
void ActiveTerm::review_shadow_progress() {
  if (shadow_progress_ == Progress::left) return;
  const bool is_settled = has_promoted() || shadow_has_config();
  shadow_progress_ = is_settled ? Progress::answered : Progress::unanswered;
}

void ActiveTerm::on_losing(Time now, const Process& from, const Losing& losing) {
  if (!members_.has_host(from.incarnation)) return;
  const Duration lasted = std::clamp<Duration>(losing.lasted, {}, 24h);
  (from.incarnation == members_.owner.incarnation ? owners_loss_ : shadows_loss_) =
      HostsLoss{now - lasted, lasted > Duration{} ? now + 2 * kRepeat : now};
}

bool ActiveTerm::on_segment(bool is_async) {
  const Replication before = replication_;
  replication_ = is_async ? Replication::async : Replication::sync;
  return replication_ != before;
}

void ActiveTerm::note_revision(Revision revision) {
  if (std::exchange(serve_.noted, revision) == revision) return;
  owner_progress_ = Progress::unanswered;
  serve_owner_at_ = {};
  if (!has_promoted()) review_shadow_progress();
}

void ActiveTerm::call_off(Time now, Attempt attempt) {
  serve_.settled = attempt;
  owner_progress_ = Progress::unanswered;
  serve_owner_at_ = now;
}

Liveness ActiveTerm::shadow_liveness() const {
  const bool has_shadow = members_.shadow && !has_promoted() && shadow_progress_ != Progress::left;
  return has_shadow ? port_.liveness(*members_.shadow) : Liveness::gone;
}

// Hosts that stall together, as under overload, wake in any order. To promote whichever wakes first would
// cost a copy for every other customer, and so bring on the next stall.
void ActiveTerm::track_common_silence(Time now, Duration longest_grace) {
  auto& [since, granted, grace_until] = common_silence_;
  if (port_.liveness(owner()) == Liveness::up) {
    common_silence_ = {};
  } else if (shadow_liveness() != Liveness::up) {
    since = std::min(since, now);
  } else if (since != kNever) {
    const Duration grace = std::clamp(longest_grace - granted, Duration{}, now - since);
    since = kNever;
    granted += grace;
    grace_until = std::max(grace_until, now) + grace;
  }
}

// A link that loses most of its packets is never silent for long, and yet BFD falls. It counts against the
// owner only if the shadow has a clean one, and would keep the sessions.
Time ActiveTerm::lossy_since(Time now) const {
  if (shadow_liveness() != Liveness::up || !can_shadow_resume()) return kNever;
  if (!port_.loss(*members_.shadow).is_clean || now < shadows_loss_.holds_until) return kNever;
  const Duration lasted = port_.loss(owner()).heavy_for;
  return std::min(lasted > Duration{} ? now - lasted : kNever,
                  now < owners_loss_.holds_until ? owners_loss_.since : kNever);
}

Time ActiveTerm::promotion_due_at(Time now, const PromotionInputs& inputs) const {
  const Liveness liveness = port_.liveness(owner());
  if (shadow_liveness() != Liveness::up) return kNever;
  // To have no owner for a while is better than to have one that undoes a change of config.
  if (shadow_status_.assigned < serve_.noted) return kNever;
  if (liveness >= Liveness::refused) return inputs.not_before;
  const Duration patience = can_shadow_resume() ? inputs.after : kLongDownAfter;
  Time due_at = liveness == Liveness::up ? kNever : now + patience - port_.observed_silence(owner());
  if (const Time since = lossy_since(now); since != kNever)
    due_at = std::min(due_at, since + inputs.after_loss);
  return std::max({due_at, common_silence_.grace_until, inputs.not_before});
}

bool ActiveTerm::try_to_promote(Time now, const PromotionInputs& inputs) {
  track_common_silence(now, inputs.after);
  promote_at_ = promotion_due_at(now, inputs);
  if (now < promote_at_ || !may_use_shadow()) return false;

  fault_at_ = now - outage(now);
  serve_ = {.epoch = promoted(members_.epoch),
            .settled = inputs.settled,
            .high_water_mark = inputs.high_water_mark,
            .new_gate = serve_.new_gate,
            .outage = Duration{},
            // A shadow that has not replayed the noted config has only the one that it was assigned.
            .noted = shadow_status_.applied == serve_.noted ? serve_.noted : shadow_status_.assigned};
  sign_serve();
  owner_progress_ = shadow_progress_ = Progress::unanswered;
  promote_at_ = kNever;
  serve_owner_at_ = serve_shadow_at_ = now;
  return true;
}

// The standby is asked as soon as the owner is in doubt. While the standby is silent the owner is asked in
// advance, as it cannot be asked when it has failed. After a promotion nothing is given back.
Time ActiveTerm::seek_pledges(Time now, bool keeps_pledge) {
  lacks_pledge_ = false;
  if (!members_.standby || !members_.shadow || has_promoted()) return kNever;
  const bool is_in_doubt = port_.liveness(owner()) != Liveness::up || promote_at_ <= now + kDownAfter;
  const bool needs_shadow = is_in_doubt && shadow_liveness() == Liveness::up;
  const bool lacks_standby = port_.liveness(*members_.standby) >= Liveness::silent;
  const Time ask_at =
      pledges_.poll(now, {.owner = keeps_pledge || lacks_standby || (needs_shadow && pledges_.has_owners()),
                          .standby = needs_shadow});
  if (may_use_shadow() || promote_at_ == kNever) return ask_at;
  const Time give_up_at = std::max(promote_at_, pledges_.overdue_at());
  lacks_pledge_ = now >= give_up_at;
  return lacks_pledge_ ? ask_at : std::min(ask_at, give_up_at);
}

Time ActiveTerm::poll(Time now, bool keeps_pledge) {
  const Time pledges_at = seek_pledges(now, keeps_pledge);
  // The ServeAck that ends a recovery may be lost, and the next fault would then be dated from this one.
  if (fault_at_ && now >= serve_owner_at_ + kRepeatSlowly) owner_progress_ = Progress::unanswered;
  const bool awaits_recovery = fault_at_ && owner_progress_ == Progress::answered;
  return std::min({may_use_shadow() ? promote_at_ : kNever, pledges_at, repeat_serve(now),
                   awaits_recovery ? serve_owner_at_ + kRepeatSlowly : kNever});
}

Time ActiveTerm::repeat_serve(Time now) {
  Time next = kNever;
  members_.for_each_host([&](const Process& host) {
    const bool is_owner = &host == &owner();
    const Progress progress = is_owner ? owner_progress_ : shadow_progress_;
    Time& due_at = is_owner ? serve_owner_at_ : serve_shadow_at_;
    // A host that is not heard may still hear, and would drop frames that came before its first Serve.
    const bool is_first = due_at == Time{};
    if (progress != Progress::unanswered || (!is_first && port_.liveness(host) >= Liveness::down)) return;
    if (now >= due_at) {
      if (serve_.outage && fault_at_) serve_.outage = now - *fault_at_;
      port_.send(host, serve_);
      due_at = now + (is_owner ? port_.stretched(kRepeatUrgent) : kRepeat);
    }
    next = std::min(next, due_at);
  });
  return next;
}

bool ActiveTerm::awaits_leader() const {
  return !may_use_shadow() && port_.liveness(owner()) >= Liveness::silent &&
         port_.liveness(*members_.standby) >= Liveness::silent && shadow_liveness() == Liveness::up &&
         has_ready_shadow();
}

bool ActiveTerm::all_hosts_are(Liveness liveness) const {
  return port_.liveness(owner()) >= liveness && shadow_liveness() >= liveness;
}

Duration ActiveTerm::outage(Time now) const {
  if (fault_at_) return now - *fault_at_;
  return port_.liveness(owner()) == Liveness::up ? Duration{} : port_.silence(owner());
}

}  // namespace perch::ownership
