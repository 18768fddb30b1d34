#pragma once

// For whom the host is working, so that a crash or a hang can be laid at that customer's door. The signal
// handlers of daemon/crash_guard.cc read it.

#include <atomic>
#include <utility>

#include <absl/functional/function_ref.h>

#include "base/ids.h"

namespace perch::host {

// While one of these lives, that customer is blamed. They nest.
class Suspect {
 public:
  explicit Suspect(CustomerId customer) : outer_(current().customer) { name(customer); }
  ~Suspect() { name(outer_); }
  Suspect(const Suspect&) = delete;

  struct Current {
    CustomerId customer{};  // zero if none
    uint32_t turn = 0;      // differs from one Suspect to the next

    bool operator==(const Current&) const = default;
  };

  static Current current() {
    const uint64_t state = state_.load(std::memory_order_relaxed);
    return {static_cast<CustomerId>(state), static_cast<uint32_t>(state >> 32)};
  }

  // Whoever has been the Suspect ever since the calling thread last asked; or zero.
  static CustomerId lingering() {
    thread_local Current before;
    const Current present = current();
    return std::exchange(before, present) == present ? present.customer : CustomerId{};
  }

 private:
  static void name(CustomerId customer) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    state_.store(uint64_t{current().turn + 1} << 32 | raw(customer), std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  static inline std::atomic<uint64_t> state_;
  CustomerId outer_;
};

// For work that interleaves several customers too finely to name each, and that changes nothing. If it fails,
// it is done again for one Suspect at a time, until one of them fails by itself.
class Lineup {
 public:
  explicit Lineup(absl::FunctionRef<void()> one_at_a_time) : one_at_a_time_(one_at_a_time) { announce(this); }
  ~Lineup() { announce(nullptr); }
  Lineup(const Lineup&) = delete;

  // Does nothing unless one lives, and only once.
  static void walk() {
    if (const Lineup* lineup = current_.exchange(nullptr)) lineup->one_at_a_time_();
  }

 private:
  static void announce(const Lineup* lineup) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    current_.store(lineup, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  static inline std::atomic<const Lineup*> current_;
  Suspect nobody_{CustomerId{}};
  absl::FunctionRef<void()> one_at_a_time_;
};

}  // namespace perch::host
