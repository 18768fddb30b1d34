#include "lab/check/relay_stalls.h"

#include <algorithm>

namespace perch::lab {
namespace {

constexpr Duration kShortestStall = 1ms;  // a round trip on an idle machine takes a tenth of that

}  // namespace

void RelayStalls::probe_due(Time at) {
  const std::lock_guard lock(mutex_);
  due_ = at;
}

void RelayStalls::probe_returned(Time at) {
  const std::lock_guard lock(mutex_);
  if (at - due_ >= kShortestStall) stalls_.push_back({due_, at});
  due_ = kNever;
}

Duration RelayStalls::stalled_between(Time from, Time until) const {
  const std::lock_guard lock(mutex_);
  Duration stalled = due_ <= until - kShortestStall ? until - std::max(from, due_) : Duration{};
  for (auto stall = std::ranges::upper_bound(stalls_, from, {}, &Stall::until);
       stall != stalls_.end() && stall->from < until; ++stall) {
    stalled += std::min(until, stall->until) - std::max(from, stall->from);
  }
  return stalled;
}

}  // namespace perch::lab
