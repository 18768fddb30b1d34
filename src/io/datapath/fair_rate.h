#pragma once

// Decides which data frames an overloaded gate drops as it reads them.
//
// The socket is the only queue in which frames wait for the gate's time: to keep one anywhere else costs more
// than to forward it. A stall or a burst leaves a wait there that falls again, and nothing is dropped. When
// the wait *stands*, every customer is held to one rate, which only the heaviest reach. That rate follows the
// gate's speed, so that the wait falls by degrees and the gate is never idle.
//
// See journal/dropping-as-it-is-read.md.

#include <algorithm>
#include <cstdint>
#include <utility>

#include <absl/functional/function_ref.h>

#include "base/time.h"

namespace perch::io {

class FairRate {
 public:
  // A customer's.
  struct Use {
    uint32_t spell = 0;
    uint32_t passed_in_spell = 0;
    uint64_t passed = 0;  // on the scale of `granted_`
  };

  // At the end of each round. `wait` is that of the frames that are next in the socket. `short_wait` is the
  // longest that nobody notices, and the unit of all other times. `overflows` counts what the socket has
  // lost.
  void on_round(Time now, Duration wait, Duration short_wait, bool is_overloaded,
                absl::FunctionRef<uint64_t()> overflows);

  [[nodiscard]] bool is_reached(const Use& use) const { return use.passed >= limit_; }

  void note_passed(Use& use) {
    if (std::exchange(use.spell, spell_) != spell_) use.passed_in_spell = 0;
    most_in_spell_ = std::max(most_in_spell_, ++use.passed_in_spell);
    if (limit_ != UINT64_MAX) use.passed = std::max(use.passed, granted_) + 1;
  }

  // False if the frame is to be dropped.
  bool take(Use& use) {
    if (!is_reached(use)) return note_passed(use), true;
    has_dropped_ = true;
    return false;
  }

  // A *spell* lasts until the gate has read everything, or for a few short waits.
  [[nodiscard]] bool is_of_this_spell(const Use& use) const { return use.spell == spell_; }

 private:
  void follow_wait(Duration short_wait, bool has_overflowed);

  uint64_t limit_ = UINT64_MAX;
  uint64_t granted_ = 0;
  uint32_t spell_ = 0;
  uint32_t most_in_spell_ = 0;
  bool has_dropped_ = false;  // in this spell

  double per_s_ = 0;  // zero while nobody is held to any
  double fraction_ = 0;
  uint64_t overflows_ = 0;
  Time round_at_{};
  Time read_up_to_{};  // by the time of arrival
  Time falling_since_{};
  Time on_time_at_{};
  Duration stalled_for_{};  // since then
  Time spell_began_at_{};
  Duration ran_for_{};                 // in this spell, but for stalls
  Duration read_span_{};               // in this spell
  Duration trough_ = Duration::max();  // its shortest wait
  Duration last_trough_{};
};

}  // namespace perch::io
