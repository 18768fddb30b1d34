#include "ownership/pledges.h"

#include "ownership/timing.h"

namespace perch::ownership {
namespace {

// If both links fail at once, one member is not just heard when the other is doubted.
constexpr Duration kJustHeard = kHeartbeat * 3 / 2;
static_assert(kJustHeard + kHeartbeat < kDoubtAfter);

}  // namespace

bool Pledge::take(const PledgeRequest& request, bool has_left) {
  if (request < latest_ || (request > latest_ && request.binds() && has_left)) return false;
  latest_ = request;
  return true;
}

Pledges::Pledges(SignalPort port, const Members& term)
    : port_(port),
      has_standby_(term.standby.has_value()),
      owner_{term.owner, {term.epoch}},
      standby_{term.standby.value_or(Process{}), {term.epoch}} {}

void Pledges::on_pledged(const Process& from, const Pledged& pledged) {
  for (Giver* giver : {&owner_, &standby_}) {
    if (from.incarnation == giver->process.incarnation && pledged.request == giver->request)
      giver->is_answered = true;
  }
}

Time Pledges::poll(Time now, Needs needs) {
  if (!has_standby_) return kNever;
  return std::min(poll(now, owner_, needs.owner), poll(now, standby_, needs.standby));
}

Time Pledges::poll(Time now, Giver& giver, bool is_needed) {
  const bool binds = giver.request.binds();
  giver.give_back_at = is_needed || !binds ? kNever : std::min(giver.give_back_at, now + kPledgeKeptFor);
  giver.needed_since = is_needed ? std::min(giver.needed_since, now) : kNever;
  const Liveness liveness = port_.liveness(giver.process);
  const bool is_unanswered = !giver.is_answered && liveness >= Liveness::silent;
  const bool may_ask =
      liveness == Liveness::up && port_.observed_silence(giver.process) < port_.stretched(kJustHeard);
  if (binds ? now >= giver.give_back_at || is_unanswered : is_needed && may_ask) {
    ++giver.request.round;
    giver.is_answered = false;
    giver.asked_at = giver.repeat_at = now;
    giver.give_back_at = kNever;
  }
  const bool asks_soon = is_needed && !giver.request.binds() && liveness == Liveness::up;
  const Time change_at = asks_soon ? now + kRepeatUrgent : giver.give_back_at;
  // A member that is not heard may still hear that its pledge is given back.
  if (giver.is_answered || liveness >= Liveness::long_down) return change_at;
  if (now >= giver.repeat_at) {
    giver.repeat_at = now + std::clamp((now - giver.asked_at) / 4, kRepeatUrgent, kRepeat);
    port_.send(giver.process, giver.request);
  }
  return std::min(giver.repeat_at, change_at);
}

Time Pledges::overdue_at() const {
  const Time since = standby_.needed_since;
  return since == kNever || port_.liveness(standby_.process) >= Liveness::silent ? since : since + kDownAfter;
}

}  // namespace perch::ownership
