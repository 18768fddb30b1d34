#pragma once

#include <atomic>

#include "base/ids.h"

namespace perch::host {

// While one of these lives, a crash or a hang of the process is laid at that customer's door.
class Suspect {
 public:
  explicit Suspect(CustomerId customer) {
    const uint64_t turn = (state_.load(std::memory_order_relaxed) >> 32) + 1;
    state_.store(turn << 32 | raw(customer), std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  ~Suspect() {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    state_.store(state_.load(std::memory_order_relaxed) >> 32 << 32, std::memory_order_relaxed);
  }
  Suspect(const Suspect&) = delete;

  struct Current {
    CustomerId customer{};  // zero if none
    uint32_t turn = 0;      // differs from one Suspect to the next

    bool operator==(const Current&) const = default;
  };

  // Safe in a signal handler.
  static Current current() {
    const uint64_t state = state_.load(std::memory_order_relaxed);
    return {static_cast<CustomerId>(state), static_cast<uint32_t>(state >> 32)};
  }

 private:
  static inline std::atomic<uint64_t> state_;
};

}  // namespace perch::host
