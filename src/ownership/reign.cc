#include "ownership/reign.h"

#include <utility>

#include "ownership/timing.h"

namespace perch::ownership {

Reign::Reign(Time now, Seat seat, Members members, const Serve& serve, Revision revision)
    : seat_(seat), members_(std::move(members)), serve_(serve), revision_(revision), repeat_at_(now) {
  if (serve.outage && *serve.outage > Duration{}) fault_at_ = now - *serve.outage;
}

Reign::Host* Reign::find(const Process& process) {
  if (!members_.has_host(process.incarnation)) return nullptr;
  return process.incarnation == members_.owner.incarnation ? &owner_ : &shadow_;
}

void Reign::on_heard(const Process& from, const Heard& heard) {
  Host* host = find(from);
  if (host == nullptr || heard.epoch != serve_.epoch) return;
  const Fitness& fitness = heard.fitness;
  if (from.incarnation == owner().incarnation) {
    host->heard |= heard.settled == serve_.settled;
    if (!fitness.recovering) fault_at_.reset();
  } else {
    shadow_fitness_ = {.in_step = shadow_fitness_.in_step || fitness.in_step,
                       .applied = std::max(shadow_fitness_.applied, fitness.applied),
                       .assigned = std::max(shadow_fitness_.assigned, fitness.assigned)};
    host->heard = is_promoted() || is_shadow_fit();
  }
}

bool Reign::on_segment(Revision revision, bool lone) {
  const bool was_alone = std::exchange(owner_alone_, lone);
  if (revision <= revision_) return was_alone != lone;
  revision_ = revision;
  if (!is_promoted()) shadow_.heard = is_shadow_fit();
  return true;
}

void Reign::on_left(const Process& from, const Left& left) {
  if (Host* host = find(from); host != nullptr && left.term == members_.epoch) host->left = true;
}

void Reign::call_off(Time now, Attempt attempt) {
  serve_.settled = attempt;
  (is_promoted() ? shadow_ : owner_).heard = false;
  repeat_at_ = now;
}

Liveness Reign::shadow_liveness() const {
  return members_.shadow && !is_promoted() ? liveness(*members_.shadow, shadow_) : Liveness::gone;
}

// Hosts that stall together, as under overload, wake in any order. Promoting whichever is first would cost a
// copy for every other customer, and so bring on the next stall.
void Reign::mind_common_silence(Time now) {
  if (owner_liveness() == Liveness::up) {
    common_silence_ = {};
  } else if (shadow_liveness() != Liveness::up) {
    common_silence_.since = std::min(common_silence_.since, now);
  } else if (common_silence_.since != kNever) {
    auto& [since, granted, grace_until] = common_silence_;
    const Duration grace = std::min(now - std::exchange(since, kNever), kDownAfter - granted);
    granted += grace;
    grace_until = std::max(grace_until, now) + grace;
  }
}

bool Reign::fail_over(Time now, Position mark, Attempt settled) {
  mind_common_silence(now);
  if (now < common_silence_.grace_until && owner_liveness() != Liveness::gone) return false;
  const Liveness patience = is_shadow_current() ? Liveness::down : Liveness::long_down;
  if (owner_liveness() < patience || shadow_liveness() != Liveness::up) return false;
  // Better no owner for a while than one that undoes a change of config.
  if (shadow_fitness_.assigned < revision_) return false;

  fault_at_ = now - outage(now);
  serve_ = {.epoch = promoted(members_.epoch),
            .settled = settled,
            .mark = mark,
            .new_gate = serve_.new_gate,
            .outage = Duration{}};
  owner_.heard = shadow_.heard = false;
  repeat_at_ = now;
  return true;
}

Time Reign::poll(Time now) {
  const bool stand_in =
      owner_liveness() != Liveness::up && shadow_liveness() == Liveness::up && is_shadow_current();
  if (standing_in_ && !stand_in) stood_in_until_ = now;
  standing_in_ = stand_in;

  const bool due = now >= repeat_at_;
  if (due && serve_.outage && fault_at_) serve_.outage = now - *fault_at_;
  Duration interval = Duration::max();
  members_.for_each_host([&](const Process& process) {
    const Host host = *find(process);
    if (host.heard || liveness(process, host) >= Liveness::down) return;
    if (due) seat_.send(process, serve_);
    interval = std::min(interval, &process == &owner() ? seat_.stretched(kRepeatUrgent) : kRepeat);
  });
  const Time grace_ends = common_silence_.grace_until > now ? common_silence_.grace_until : kNever;
  if (interval == Duration::max()) return grace_ends;
  if (due) repeat_at_ = now + interval;
  return std::min(repeat_at_, grace_ends);
}

bool Reign::is_calm() const {
  if (owner_liveness() != Liveness::up || standing_in_) return false;
  return !stood_in_until_ || shadow_liveness() >= Liveness::down ||
         seat_.peers->has_answered(members_.shadow->incarnation, *stood_in_until_);
}

bool Reign::is_deserted() const {
  return owner_liveness() >= Liveness::down && shadow_liveness() >= Liveness::down;
}

bool Reign::is_over() const {
  return (is_promoted() ? shadow_ : owner_).left ||
         (owner_liveness() == Liveness::gone && shadow_liveness() == Liveness::gone);
}

Duration Reign::outage(Time now) const {
  if (fault_at_) return now - *fault_at_;
  return seat_.liveness(owner()) == Liveness::up ? Duration{} : seat_.peers->silence(owner().incarnation);
}

}  // namespace perch::ownership
