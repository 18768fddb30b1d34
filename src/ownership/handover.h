#pragma once

#include "ownership/signals.h"

namespace perch::ownership {

// One trip of the end marker, as the gate sees it. The gate holds the customer's frames while it lasts.
class Handover {
 public:
  enum class Outcome : uint8_t { pending, done, failed };

  Handover(Time now, Duration limit, Marker marker, Process owner, Process next_owner)
      : marker_(marker),
        owner_(std::move(owner)),
        next_owner_(std::move(next_owner)),
        began_at_(now),
        ends_at_(now + limit),
        repeat_at_(now) {}

  void on(const Process& from, const Stopped& signal) {
    stopped_ |= from.incarnation == owner_.incarnation && signal.attempt == marker_.attempt;
  }

  void on(const Process& from, const CaughtUp& signal) {
    caught_up_ |= from.incarnation == next_owner_.incarnation && signal.attempt == marker_.attempt;
  }

  Outcome poll(Time now, const Seat& seat);

  [[nodiscard]] Time began_at() const { return began_at_; }

 private:
  Marker marker_;
  Process owner_;
  Process next_owner_;
  Time began_at_;
  Time ends_at_;
  Time repeat_at_;
  bool stopped_ = false;
  bool caught_up_ = false;
};

}  // namespace perch::ownership
