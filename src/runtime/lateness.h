#pragma once

// The deputy's rules, apart from its thread and timer: when a node's thread counts as late, stuck or short of
// CPU. `cpu` is always the CPU time that the node's thread has used so far.

#include <atomic>
#include <optional>

#include <absl/functional/function_ref.h>

#include "base/time.h"

namespace perch::runtime {

class Lateness {
 public:
  // The timer is set, and the CPU's clock read, in steps of this length, as each costs a system call.
  static constexpr Duration kStep = 4ms;

  explicit Lateness(Duration linger);

  // On the node's thread. Returns the time to set the deputy's timer to, if that has changed.
  std::optional<Time> end_round(Time now, Time deadline, bool has_caught_up,
                                absl::FunctionRef<Duration()> cpu);
  [[nodiscard]] bool is_short_of_cpu() const;

  // On the deputy's thread.
  [[nodiscard]] bool is_stuck(Time now, Duration cpu) const;
  [[nodiscard]] bool is_overdue(Time now, Duration cpu) const;
  void count_notice() { ++notices_; }

 private:
  Duration patience_;
  Time armed_for_{};
  Time review_at_{};
  int late_seconds_ = 0;          // in a row
  std::atomic<int> notices_ = 0;  // since the last review
  std::atomic<Time> round_at_{};  // the end of a recent one
  std::atomic<Duration> cpu_at_round_{};
};

}  // namespace perch::runtime
