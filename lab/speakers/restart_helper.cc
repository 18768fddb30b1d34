#include "lab/speakers/restart_helper.h"

namespace perch::lab {
namespace {

constexpr Duration kOurRestartTime = 120s;
constexpr Duration kFrrStalePathTime = 360s;

}  // namespace

void RestartHelper::offer(Open& ours) const {
  if (manner_ == Manner::no_restart) return;
  ours.graceful_restart = true;
  ours.graceful_notification = manner_ != Manner::like_bird;
  ours.long_lived_restart = true;
  ours.restart_time = kOurRestartTime;
  for (OpenFamily& family : ours.families) family.restartable = family.offered;
}

bool RestartHelper::keeps(const Open& theirs, Ending ending) const {
  if (!agreed(theirs)) return false;
  if (ending == Ending::connection_lost) return true;
  if (manner_ == Manner::like_gobgp && ending == Ending::silence) return true;
  if (manner_ == Manner::like_bird) return ending == Ending::silence && theirs.long_lived_restart;
  return theirs.graceful_notification && (ending == Ending::silence || ending == Ending::notification);
}

void RestartHelper::on_down(Time now, const Open& theirs, Ending ending) {
  for (const Family family : kFamilies) {
    const OpenFamily& offer = theirs.families[raw(family)];
    const bool kept = keeps(theirs, ending) && offer.restartable;
    if (!kept) view_.flush(now, family, ending == Ending::own_crash ? View::Flush::crash : View::Flush::all);
    if (kept && manner_ != Manner::like_gobgp) view_.flush(now, family, View::Flush::stale);
    deadlines_[raw(family)] = kept ? now + theirs.restart_time + offer.long_lived : kNever;
  }
  view_.on_session_down(now);
}

void RestartHelper::on_up(Time now, const Open& theirs) {
  view_.on_session_up();
  for (const Family family : kFamilies) {
    const bool kept = theirs.families[raw(family)].forwarding_kept || manner_ == Manner::like_gobgp;
    if (!agreed(theirs) || !kept) {
      on_end_of_rib(now, family);
    } else if (Time& deadline = deadlines_[raw(family)]; deadline != kNever) {
      deadline = manner_ == Manner::like_frr ? now + kFrrStalePathTime : kNever;
    }
  }
}

void RestartHelper::on_end_of_rib(Time now, Family family) {
  view_.flush(now, family, View::Flush::stale);
  deadlines_[raw(family)] = kNever;
}

void RestartHelper::poll(Time now) {
  for (const Family family : kFamilies) {
    if (now >= deadlines_[raw(family)]) on_end_of_rib(now, family);
  }
}

}  // namespace perch::lab
