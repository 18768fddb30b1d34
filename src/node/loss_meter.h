#pragma once

// Grades a path by what it loses. The score is the loss beyond 2%, summed over the samples and never below
// zero (Page's CUSUM), so heavy loss shows at once and light loss in the end. One sample adds little, however
// much it has lost: a single outage makes no path lossy.

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace perch::node {

// In the order of proto::Grade. A path passes from `lossy` or `flapping` to `clean` through seconds of
// `doubtful`, so of two paths that are mended together neither is called the better one.
enum class Grade : uint8_t { clean, doubtful, flapping, lossy };

class LossMeter {
 public:
  static constexpr double kAllowedShare = 0.02;
  static constexpr double kMostPerSample = 2;

  // `clean_up_to` is the highest score of a clean path.
  explicit LossMeter(double clean_up_to) : clean_up_to_(clean_up_to) {}

  void add(uint64_t arrived, uint64_t lost) {
    const double excess = static_cast<double>(lost) - kAllowedShare * static_cast<double>(arrived);
    score_ = std::clamp(score_ + std::clamp(excess, -kMostForgiven, kMostPerSample), 0.0, kLossyFrom);
    if (score_ >= kLossyFrom - kMostForgiven) was_lossy_ = true;
    sound_samples_ = excess > 0 ? 0 : std::min(sound_samples_ + 1, kSamplesUntilClean);
    if (sound_samples_ < kSamplesUntilClean) return;
    was_lossy_ = false;
    score_ = 0;
  }

  [[nodiscard]] Grade grade() const {
    if (was_lossy_) return sound_samples_ < kSamplesUntilDoubtful ? Grade::lossy : Grade::doubtful;
    return score_ <= clean_up_to_ ? Grade::clean : Grade::doubtful;
  }

  [[nodiscard]] int sound_samples() const { return sound_samples_; }

 private:
  static constexpr double kLossyFrom = 5.5;
  static constexpr double kMostForgiven = 0.1;
  static constexpr int kSamplesUntilDoubtful = 150;
  static constexpr int kSamplesUntilClean = 200;

  double clean_up_to_;
  double score_ = 0;
  int sound_samples_ = 0;  // in a row
  bool was_lossy_ = false;
};

// Dates a spell in which a path loses over a quarter of its datagrams. It goes by each arrival, as BFD can
// fall before a LossMeter has had its samples.
class LossSpell {
 public:
  // `skipped` datagrams are missing between one that came at `previous_at` and this one.
  void on_arrival(Time previous_at, uint64_t skipped) {
    in_a_row_ = skipped == 0 ? in_a_row_ + 1 : 0;
    if (skipped == 0) return forgive(1);
    if (debt_ == 0) since_ = previous_at;
    gaps_ = debt_ == 0 ? 1 : 2;
    debt_ = std::min(debt_ + kDebtPerLoss * std::min(skipped, kMostDebt), kMostDebt);
  }
  void on_overtaken() { forgive(kDebtPerLoss); }
  void end() { debt_ = 0; }
  void excuse(Duration stall) { since_ += stall; }

  [[nodiscard]] bool is_on() const { return debt_ > 0; }
  // A link that carries only heartbeats is often out of debt by chance, even while it loses one in seven.
  [[nodiscard]] bool is_long_over() const { return in_a_row_ >= kConvincingRun; }
  [[nodiscard]] bool is_one_outage() const { return gaps_ == 1; }
  [[nodiscard]] Time since() const { return since_; }

 private:
  static constexpr uint64_t kDebtPerLoss = 3;
  static constexpr uint64_t kMostDebt = 12;
  static constexpr uint64_t kConvincingRun = 32;

  void forgive(uint64_t debt) { debt_ -= std::min(debt_, debt); }

  uint64_t debt_ = 0;
  uint64_t in_a_row_ = kConvincingRun;
  int gaps_ = 0;
  Time since_{};
};

// A path flaps once it has come back from three outages, each soon after the one before.
class FlapCounter {
 public:
  void note_return(Time now) {
    outages_ = now < returned_at_ + kRemembered ? std::min(outages_ + 1, kOutagesUntilFlapping) : 1;
    returned_at_ = now;
  }

  [[nodiscard]] Grade grade(Time now) const {
    if (outages_ < kOutagesUntilFlapping || now >= returned_at_ + kRemembered) return Grade::clean;
    return now < returned_at_ + kFlappingFor ? Grade::flapping : Grade::doubtful;
  }

 private:
  static constexpr int kOutagesUntilFlapping = 3;
  static constexpr Duration kFlappingFor = 12s;
  static constexpr Duration kRemembered = 15s;

  int outages_ = 0;
  Time returned_at_{};
};

}  // namespace perch::node
