#pragma once

// For whom the host is working, so that a crash or a hang can be laid at that customer's door. The signal
// handlers of daemon/crash_guard.cc read it.

#include <atomic>
#include <utility>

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

}  // namespace perch::host
