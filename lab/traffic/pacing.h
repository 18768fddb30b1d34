#pragma once

// How often, and to whom.

#include <cmath>

#include "base/random.h"
#include "lab/speakers/customer.h"

namespace perch::lab {

// Load leaves in bursts this far apart, which fill bundles as a packet card's batches would.
inline constexpr Duration kTick = 500us;

class Pacer {
 public:
  Pacer() = default;
  // Up to `always_owed` events are made up for, however long they are overdue.
  explicit Pacer(uint32_t always_owed) : always_owed_(always_owed) {}

  void set_rate(Time now, double per_s) {
    if (per_s_ == 0) last_ = now;
    per_s_ = per_s;
  }

  // How many events are due, up to `most`. Those that are too long overdue are dropped and counted.
  uint32_t take(Time now, uint32_t most, uint64_t& skipped) {
    constexpr double kMaxLagSeconds = 0.2;
    if (now < next_deadline()) return 0;
    due_ += per_s_ * to_seconds(now - last_);
    last_ = now;
    const double most_owed = std::max<double>(always_owed_, per_s_ * kMaxLagSeconds);
    const double excess = std::floor(std::max(0.0, due_ - 1 - most_owed));
    skipped += static_cast<uint64_t>(excess);
    const auto taken = static_cast<uint32_t>(std::min<double>(due_ - excess, most));
    due_ -= excess + taken;
    return taken;
  }

  [[nodiscard]] Time next_deadline() const {
    if (per_s_ <= 0) return kNever;
    return due_ >= 1 ? last_ : last_ + std::max(kTick, from_seconds(std::min(1.0, (1 - due_) / per_s_)));
  }
  [[nodiscard]] bool running() const { return per_s_ > 0; }

 private:
  uint32_t always_owed_ = 0;
  double per_s_ = 0;
  double due_ = 0;
  Time last_{};
};

// Draws customers by weight.
class Lottery {
 public:
  void add(Customer& customer, double weight) {
    if (weight <= 0) return;
    bounds_.push_back(weight + (bounds_.empty() ? 0 : bounds_.back()));
    customers_.push_back(&customer);
  }

  [[nodiscard]] bool empty() const { return customers_.empty(); }
  Customer& draw(Random& random) const {
    // As std::upper_bound, without the branches that no predictor can guess.
    const double drawn = random.unit() * bounds_.back();
    size_t first = 0;
    for (size_t size = bounds_.size(); size > 1; size -= size / 2)
      first += (size / 2) & -static_cast<size_t>(bounds_[first + size / 2 - 1] <= drawn);
    return *customers_[first];
  }

 private:
  std::vector<double> bounds_;
  std::vector<Customer*> customers_;
};

}  // namespace perch::lab
