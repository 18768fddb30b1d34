#pragma once

// Estimates the packets a second that an I/O node can carry, from how busy its present packets keep it. A
// fuller node spends less on each packet, so the estimate errs low, and rises as the node is given more.

#include <algorithm>
#include <array>
#include <cstdint>

namespace perch::io {

class CapacityMeter {
 public:
  // About once a second. `busy` is a share of the time, or zero if that is not known.
  void note(uint64_t packets_per_s, double busy) {
    const double capacity =
        busy > 0 ? static_cast<double>(packets_per_s) * kFullest / std::max(busy, kLeastBusy) : 0;
    recent_[next_++ % recent_.size()] = {static_cast<uint64_t>(capacity), busy};
  }

  [[nodiscard]] uint64_t capacity_pps() const { return best().capacity_pps; }

  // Otherwise its time goes mostly to other work, and the estimate is far too low.
  [[nodiscard]] bool is_loaded() const { return best().busy >= kLoaded; }

 private:
  static constexpr double kFullest = 0.95;
  static constexpr double kLoaded = 0.5;
  static constexpr double kLeastBusy = 0.05;  // less cannot be measured well

  struct Estimate {
    uint64_t capacity_pps = 0;
    double busy = 0;
  };

  // A burst of routing work spoils a second or two.
  [[nodiscard]] Estimate best() const { return std::ranges::max(recent_, {}, &Estimate::capacity_pps); }

  std::array<Estimate, 5> recent_{};
  size_t next_ = 0;
};

}  // namespace perch::io
