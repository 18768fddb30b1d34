#include "ownership/handover.h"

#include "ownership/timing.h"

namespace perch::ownership {

Handover::Outcome Handover::poll(Time now, const Seat& seat) {
  // The marker can come back through the journal before the owner's last frames arrive, hence both.
  if (stopped_ && caught_up_) return Outcome::done;
  if (now >= ends_at_) return Outcome::failed;
  if (now >= repeat_at_) {
    seat.send(owner_, marker_);
    // Ever less often. Each marker costs the owner a write, and it may be late because it is busy.
    repeat_at_ = now + std::max(seat.stretched(kRepeatUrgent), (now - began_at_) / 2);
  }
  return Outcome::pending;
}

}  // namespace perch::ownership
