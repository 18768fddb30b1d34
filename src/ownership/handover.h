#pragma once

#include "ownership/signal_port.h"

namespace perch::ownership {

// One trip of the end marker, as the gate sees it. The gate holds the customer's frames while it lasts.
class Handover {
 public:
  enum class State : uint8_t {
    marker_sent,
    owner_stopped,   // the next owner has yet to replay up to the marker
    next_caught_up,  // the owner's last frames have yet to arrive
    complete,
  };

  Handover(Time now, Duration limit, Marker marker, Process owner, Incarnation next_owner);

  void on_stopped(const Process& from, const Stopped& stopped);
  void on_caught_up(const Process& from, const CaughtUp& caught_up);

  // Sends the marker, and repeats it.
  void poll(Time now, const SignalPort& port);

  [[nodiscard]] bool is_complete() const { return state_ == State::complete; }
  [[nodiscard]] bool is_overdue(Time now) const { return now >= ends_at_; }
  [[nodiscard]] Time began_at() const { return began_at_; }
  [[nodiscard]] Incarnation next_owner() const { return next_owner_; }

 private:
  State state_;
  Marker marker_;
  Process owner_;
  Incarnation next_owner_;
  Time began_at_;
  Time ends_at_;
  Time repeat_at_;
};

}  // namespace perch::ownership
