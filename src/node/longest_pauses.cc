#include "node/longest_pauses.h"

#include <algorithm>

namespace perch::node {

void LongestPauses::add(const Pause& pause) {
  const auto hides = [](const Pause& one, const Pause& other) {
    return one.ended_at >= other.ended_at && one.length >= other.length;
  };
  if (std::ranges::any_of(pauses_, [&](const Pause& each) { return hides(each, pause); })) return;
  std::erase_if(pauses_, [&](const Pause& each) { return hides(pause, each); });
  pauses_.insert(std::ranges::upper_bound(pauses_, pause.ended_at, {}, &Pause::ended_at), pause);
  if (pauses_.size() <= kMost) return;

  // One is missed only by whoever asks for the time since a moment between it and the one before.
  const auto gap_before = [&](size_t place) { return pauses_[place].ended_at - pauses_[place - 1].ended_at; };
  size_t closest = 1;
  for (size_t place = 2; place < pauses_.size(); ++place) {
    if (gap_before(place) < gap_before(closest)) closest = place;
  }
  pauses_.erase(pauses_.begin() + static_cast<ptrdiff_t>(closest));
}

}  // namespace perch::node
