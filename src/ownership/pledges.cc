#include "ownership/pledges.h"

#include "ownership/timing.h"

namespace perch::ownership {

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
  if (binds ? now >= giver.give_back_at : is_needed) {
    ++giver.request.round;
    giver.is_answered = false;
    giver.asked_at = giver.repeat_at = now;
    giver.give_back_at = kNever;
  }
  if (giver.is_answered || port_.liveness(giver.process) >= Liveness::down) return giver.give_back_at;
  if (now >= giver.repeat_at) {
    giver.repeat_at = now + std::clamp((now - giver.asked_at) / 4, kRepeatUrgent, kRepeat);
    port_.send(giver.process, giver.request);
  }
  return std::min(giver.repeat_at, giver.give_back_at);
}

Time Pledges::overdue_at() const {
  if (!standby_.request.binds()) return kNever;
  if (port_.liveness(standby_.process) >= Liveness::silent) return standby_.asked_at;
  return standby_.asked_at + kDownAfter;
}

}  // namespace perch::ownership
