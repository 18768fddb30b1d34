#pragma once

// When an owner must take the segments that its sandbox has queued: at the host's next tick, as a rule.

#include <algorithm>
#include <utility>

#include "host/ticks.h"
#include "sandbox/urgency.h"
#include "tcp/round_trip.h"

namespace perch::host {

class Turns {
 public:
  // A customer that has had no change for so long has its next one taken at once.
  static constexpr Duration kQuiet = 2s;

  // A segment that comes so soon after one of an exchange may be its answer, or its last.
  static constexpr Duration kLongestRoundTrip = 200ms;

  void on_arrival(Time now, sandbox::Urgency urgency, const Ticks& ticks) {
    using enum sandbox::Urgency;
    if (urgency == exchange) on_exchange(now);
    // One change often comes by several sessions, as a withdrawal must by both reflectors.
    if (urgency == change && now >= std::exchange(quiet_at_, now + kQuiet)) first_change_at_ = now;
    const bool is_first_change = urgency == change && now < first_change_at_ + ownership::kHeartbeat;
    if (urgency > change || is_first_change || is_in_exchange(now)) {
      due_at_ = out_of_turn_at_ = now;
    } else {
      const Duration wait = urgency == acknowledgement ? tcp::RoundTrip::kMinTimeout : 0s;
      due_at_ = std::min(due_at_, tick_after(now + wait, ticks));
    }
  }

  // A customer that is quiet has only keepalives, and is served at every second tick.
  [[nodiscard]] Time tick_after(Time time, const Ticks& ticks) const {
    return ticks.after(time, time >= std::max(quiet_at_, exchange_until_) ? 2 : 1);
  }

  void on_exchange(Time now) { exchange_until_ = now + kLongestRoundTrip; }
  void on_taken() { due_at_ = kNever; }

  // Nothing has gone out of turn since the last tick, so nobody is waiting for this one's answers.
  [[nodiscard]] bool is_calm(Time now) const {
    return now >= std::max(exchange_until_, out_of_turn_at_ + Ticks::kInterval);
  }
  [[nodiscard]] bool is_in_exchange(Time now) const { return now < exchange_until_; }
  [[nodiscard]] Time due_at() const { return due_at_; }

 private:
  Time due_at_ = kNever;
  Time exchange_until_{};
  Time out_of_turn_at_{};
  Time quiet_at_{};
  Time first_change_at_{};
};

}  // namespace perch::host
