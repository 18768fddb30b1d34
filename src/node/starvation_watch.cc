#include "node/starvation_watch.h"

namespace perch::node {

using ownership::Liveness;

Time StarvationWatch::poll(Time now, Duration bfd_silence, std::span<const Watch> members,
                           std::span<const Incarnation> bystanders) {
  if (given_up_ != Incarnation{} && !fabric_.has_stalled(given_up_)) given_up_ = {};
  if (bfd_silence == Duration::max() || given_up_ != Incarnation{}) return kNever;

  const Link* late = nullptr;
  bool has_company = false;
  for (const Watch& member : members) {
    if (std::ranges::count(bystanders, member->incarnation()) != 0) continue;
    if (fabric_.is_prompt(now, *member)) {
      has_company = true;
    } else if (late == nullptr || late == member.get()) {
      late = member.get();
    } else {
      return kNever;
    }
  }
  if (late == nullptr || !has_company) return kNever;

  const bool has_stalled = fabric_.has_stalled(late->incarnation());
  if (!has_stalled && fabric_.liveness(late->incarnation()) != Liveness::doubted) return kNever;
  // A gate's deputy has its leases renewed only for as long as BFD can bear that.
  const Duration left =
      std::max(patience(bfd_silence) - fabric_.idle_for(now, *late), late->leases_end_at() - now);
  if (left > Duration{}) return now + left;
  if (has_stalled) given_up_ = late->incarnation();
  return kNever;
}

Liveness StarvationWatch::liveness(Incarnation peer) const {
  return std::max(fabric_.liveness(peer), has_given_up(peer) ? Liveness::silent : Liveness::up);
}

// Enough for a promotion that keeps the sessions, and not for one that costs them.
Duration StarvationWatch::observed_silence(Incarnation peer) const {
  return std::max(fabric_.observed_silence(peer), has_given_up(peer) ? ownership::kDownAfter : Duration{});
}

}  // namespace perch::node
