#pragma once

// When to replace a shadow that is alive, but so far behind that its owner goes on alone.
//
// The cause may be the shadow's host, or a load that no host could follow, and a copy only adds to that. So a
// host on which a shadow has lagged is given none for that reason, and each try doubles a customer's
// patience. Or the cause is the owner's own link, and then shadows lag wherever they are. An owner that has
// outrun two hosts therefore changes seats with its shadow, once.

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace perch::controller {

class ShadowLag {
 public:
  static constexpr Duration kHostSuspectFor = 60s;

  // At least once a second. A shadow that catches up only for a moment is still lagging.
  void note(Time now, Incarnation shadow, bool is_behind) {
    if (now > behind_at_ + kForgivenAfter) tries_ = 0;
    const bool is_new = std::exchange(shadow_, shadow) != shadow;
    if (is_new || (!is_behind && now > behind_at_ + kCaughtUpAfter)) since_ = kNever;
    if (is_new || now > relapsed_at_ + kCutRemembered) relapsing_since_ = kNever;
    if (!is_behind) return;
    if (since_ == kNever) patience_ = kPatience * (1 << std::min(tries_, kMostDoublings));
    since_ = std::min(since_, now);
    behind_at_ = now;
    if (!is_lasting()) return;
    relapsing_since_ = std::min(relapsing_since_, now);
    relapsed_at_ = now;
  }

  // Hosts send each other no datagrams, so only its cuts show that the link between the two flaps.
  void note_link(Time now, Incarnation shadow, bool is_cut) {
    if (shadow != shadow_ || now > cut_at_ + kCutRemembered) cuts_ = 0;
    if (is_cut) cut_at_ = now;
    if (std::exchange(is_cut_, is_cut) && !is_cut) ++cuts_;
  }

  void note_try() {
    ++tries_;
    left_ = shadow_;
  }

  [[nodiscard]] bool may_swap(Time now) const { return now > swapped_at_ + kForgivenAfter; }
  void note_swap(Time now) { swapped_at_ = now; }

  // Lately, because it lagged there.
  [[nodiscard]] bool has_left(Incarnation host, Time now) const {
    return host == left_ && host != shadow_ && now < behind_at_ + kHostSuspectFor;
  }

  // The try has failed.
  void wait_again() {
    since_ = relapsing_since_ = kNever;
    cuts_ = 0;
  }

  // No lag or cut is being timed, so note() need not be called until the shadow is behind again.
  [[nodiscard]] bool is_idle() const {
    return since_ == kNever && relapsing_since_ == kNever && cuts_ == 0 && !is_cut_;
  }

  [[nodiscard]] bool is_flapping() const { return cuts_ >= kCutsUntilFlapping; }

  [[nodiscard]] bool is_lasting() const { return since_ != kNever && behind_at_ - since_ >= kCaughtUpAfter; }
  [[nodiscard]] bool is_too_long() const {
    return (since_ != kNever && behind_at_ - since_ >= patience_) ||
           (relapsing_since_ != kNever && relapsed_at_ - relapsing_since_ >= kLongestRelapses + patience_);
  }

 private:
  static constexpr Duration kPatience = 5s;
  static constexpr Duration kCaughtUpAfter = 1500ms;
  static constexpr Duration kLongestRelapses = 40s;
  static constexpr Duration kForgivenAfter = 10min;
  static constexpr Duration kCutRemembered = 15s;
  static constexpr int kCutsUntilFlapping = 3;
  static constexpr int kMostDoublings = 7;

  Incarnation shadow_{};
  Incarnation left_{};
  Time since_ = kNever;
  Time relapsing_since_ = kNever;  // it has caught up in between, but never for long
  Time relapsed_at_ = Time::min();
  Time behind_at_ = Time::min();
  Time swapped_at_ = Time::min();
  Duration patience_ = kPatience;
  int tries_ = 0;
  int cuts_ = 0;  // that have ended, each soon after the last
  Time cut_at_{};
  bool is_cut_ = false;
};

}  // namespace perch::controller
