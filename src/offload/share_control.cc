#include "offload/share_control.h"

#include <algorithm>

namespace perch::offload {
namespace {

// Linux tells idle time in steps of 10 ms, so this long without one means that the core is nearly full.
constexpr Duration kStandsAfter = 80ms;

// What a stall of the core has left in its queue is gone sooner.
constexpr Duration kOverflowsAfter = 2 * ShareControl::kInterval;

// A queue goes on standing while it empties.
constexpr Duration kFallShowsAfter = 3 * ShareControl::kInterval;

constexpr Duration kCalm = 1s;

// A flood that comes in pulses finds the rate still in force. But a rate that has cut a mere burst short
// ends.
constexpr Duration kRateKeptFor = 60s;

constexpr double kFall = 0.8;
constexpr double kRise = 1.05;       // well within the idle time that it is given for
constexpr double kQuickRise = 1.25;  // for a core that is half idle

constexpr uint64_t kFullPoll = 64;
constexpr uint64_t kPollsError = 2;  // as the counters are not read at one instant

}  // namespace

// Many more than that were polled by a thread, as under threaded NAPI, whose polls are not counted.
bool ShareControl::Sample::has_full_polls() const {
  constexpr uint64_t kNearlyFull = kFullPoll - kPollsError;
  constexpr uint64_t kMostOfAllQueues = 384;
  return has_overflowed ||
         (polls != 0 && polled >= kNearlyFull * polls && polled <= kMostOfAllQueues * polls);
}

// A queue that stands shares its core with a busy thread, half and half. But several short queues add up to
// full polls too, and leave threads the rest. So beside threads, only one queue's full polls count.
bool ShareControl::is_standing(const Sample& sample) const {
  constexpr uint64_t kMostTurnsOfThreads = 2;
  if (sample.has_idled || !sample.has_full_polls()) return false;
  return sample.has_overflowed || !sample.has_run_threads ||
         (turns_of_threads_ <= kMostTurnsOfThreads &&
          sample.polled <= (kFullPoll + kPollsError) * sample.polls);
}

void ShareControl::on_sample(const Sample& sample) {
  turns_of_threads_ = sample.has_run_threads ? turns_of_threads_ + 1 : 0;
  const bool stands = is_standing(sample);
  stood_for_ = stands ? stood_for_ + std::min(sample.span, kInterval) : Duration{};
  // Threads may take all of the core's idle time, and yet leave room for the queue, which goes first.
  const bool has_spared_time = !stands && (sample.has_idled || sample.has_run_threads);
  const Duration busy_for = busy_for_ + sample.span;
  busy_for_ = has_spared_time ? Duration{} : busy_for;
  const bool has_ceased_shedding = sample.shed == 0 && spell_ != Duration{};
  spell_ = sample.shed != 0 ? spell_ + std::min(sample.span, kInterval) : Duration{};
  const bool is_flooded = spell_ >= kStandsAfter;
  calm_for_ = is_flooded ? Duration{} : calm_for_ + sample.span;
  if (calm_for_ >= kCalm) shedding_for_ = {};
  if (is_flooded) shedding_for_ += sample.span;

  if (stood_for_ >= (sample.has_overflowed ? kOverflowsAfter : kStandsAfter)) {
    const double passed = static_cast<double>(sample.packets - sample.shed) * (1.0s / sample.span);
    rate_ = std::max((rate_ == 0 ? passed / 2 : std::min(rate_, passed) * kFall), kLeastRate);
    stood_for_ = kStandsAfter - kFallShowsAfter;
    calm_for_ = {};
  } else if (sample.shed != 0 && has_spared_time && busy_for < kStandsAfter) {
    rate_ *= busy_for < 2 * kInterval ? kQuickRise : kRise;
  } else if (calm_for_ >= (has_ceased_shedding ? kCalm : kRateKeptFor)) {
    rate_ = 0;
  }
}

bool ShareControl::is_overloaded() const { return shedding_for_ >= kCalm; }

}  // namespace perch::offload
