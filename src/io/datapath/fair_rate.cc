#include "io/datapath/fair_rate.h"

#include <cmath>

namespace perch::io {
namespace {

// In short waits.
constexpr int kSpell = 2;
constexpr int kStandingWait = 5;
constexpr int kLongerThanLull = 7;  // between stalls; a wait that falls fast for longer ends the overload

// The part of the time by which the wait is to fall. What has waited is lost only if it falls more slowly.
constexpr double kFall = 0.05;

// A run of stalls that ends within these costs nothing. They do not grow with the short wait, as the socket
// keeps nothing for longer than 0.75 s.
constexpr Duration kLongestRunOfStalls = 500ms;
constexpr Duration kLongestWaitForStalls = 400ms;

constexpr double kLeastPerS = 1600;  // to drop the frames of those who send less would gain next to nothing
constexpr double kMostPerS = 1e9;
constexpr double kLeastBurst = 256;
constexpr double kLeastFirstPart = 0.5;  // a stall makes the gate look slower than it is
constexpr double kRise = 1.25;           // in a spell in which the gate has time to spare

}  // namespace

void FairRate::on_round(Time now, Duration wait, Duration short_wait, bool is_overloaded,
                        absl::FunctionRef<uint64_t()> overflows) {
  const Duration read = std::max(now - wait - read_up_to_, Duration{});
  read_up_to_ += read;
  read_span_ += read;
  const Duration round = now - std::exchange(round_at_, now);
  ran_for_ += std::min(round, short_wait);
  trough_ = std::min(trough_, wait);
  if (wait <= short_wait) {
    on_time_at_ = now;
    stalled_for_ = {};
  } else if (round > short_wait) {
    stalled_for_ += round;
  }

  const bool is_over = ran_for_ >= kSpell * short_wait;
  if (!is_overloaded) {
    per_s_ = 0;
  } else if (is_over) {
    const uint64_t before = std::exchange(overflows_, overflows());
    follow_wait(short_wait, overflows_ != before);
  }
  if (is_over || (per_s_ == 0 && wait <= Duration{})) {
    ++spell_;
    most_in_spell_ = 0;
    has_dropped_ = false;
    ran_for_ = read_span_ = {};
    last_trough_ = std::exchange(trough_, Duration::max());
    spell_began_at_ = now;
  }

  double whole = 0;
  fraction_ = std::modf(fraction_ + per_s_ * to_seconds(read), &whole);
  granted_ += static_cast<uint64_t>(whole);
  const double burst = kLeastBurst + per_s_ * to_seconds(short_wait);
  limit_ = per_s_ != 0 && wait > short_wait ? granted_ + static_cast<uint64_t>(burst) : UINT64_MAX;
}

// By the shortest wait of each spell, which is the part that no stall explains.
void FairRate::follow_wait(Duration short_wait, bool has_overflowed) {
  const double standing = to_seconds(kStandingWait * short_wait);
  // The wait in a full socket cannot rise, however slow the gate is.
  const bool is_full = has_overflowed && to_seconds(trough_) > standing;
  const double rise =
      to_seconds(std::max(trough_ - last_trough_, is_full ? kSpell * short_wait : Duration::min()));
  const double heaviest = most_in_spell_ / to_seconds(std::max<Duration>(read_span_, 1ms));
  if (per_s_ == 0) {
    if (to_seconds(last_trough_) <= standing || rise < 0) return;
    // A gate that lingers for long has borne nearly as much by now.
    const bool is_from_stalls = stalled_for_ > trough_ && 2 * standing < to_seconds(kLongestWaitForStalls);
    const bool may_pass =
        !is_full && trough_ < kLongestWaitForStalls && spell_began_at_ - on_time_at_ < kLongestRunOfStalls;
    if (is_from_stalls && may_pass) return;
    const double speed = to_seconds(read_span_) / to_seconds(round_at_ - spell_began_at_);
    // After stalls it begins late, and so has no room to feel its way down.
    per_s_ = heaviest * (is_from_stalls ? kLeastFirstPart : std::clamp(speed, kLeastFirstPart, 1.0));
    falling_since_ = round_at_;
  } else if (trough_ > short_wait) {
    const double wanted_fall = kFall * to_seconds(round_at_ - spell_began_at_);
    if (!has_dropped_) per_s_ = std::min(per_s_, heaviest);
    per_s_ *= std::exp(-(rise + wanted_fall) / standing);
    if (-rise <= 2 * wanted_fall) falling_since_ = round_at_;
    if (round_at_ - falling_since_ > kLongerThanLull * short_wait) per_s_ *= kRise;
  } else if (has_dropped_) {
    per_s_ *= kRise;
  } else {
    return void(per_s_ = 0);
  }
  per_s_ = std::clamp(per_s_, kLeastPerS, kMostPerS);
}

}  // namespace perch::io
