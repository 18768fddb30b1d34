#pragma once

#include "ownership/signal_port.h"

namespace perch::ownership {

// One trip of the end marker, as the gate sees it. The gate holds the customer's frames while it lasts.
class Handover {
 public:
  enum class State : uint8_t {
    marker_sent,
    owner_stopped,     // the next owner has yet to replay up to the marker
    next_caught_up,    // the owner's last frames have yet to arrive
    asking_next_gate,  // whether it is still there: a partition after its answer strands the customer
    complete,
  };

  // `next_gate` is nothing if the gate stays.
  Handover(Time now, Duration limit, Marker marker, Process owner, Incarnation next_owner,
           std::optional<Process> next_gate);

  void on_stopped(const Process& from, const Stopped& stopped);
  void on_caught_up(const Process& from, const CaughtUp& caught_up);

  // Sends the marker, and repeats it.
  void poll(Time now, const SignalPort& port);

  [[nodiscard]] bool are_hosts_done() const { return state_ >= State::asking_next_gate; }
  [[nodiscard]] bool is_complete() const { return state_ == State::complete; }
  [[nodiscard]] bool is_overdue(Time now) const { return now >= ends_at_; }
  [[nodiscard]] Time began_at() const { return began_at_; }
  [[nodiscard]] Time ends_at() const { return ends_at_; }
  [[nodiscard]] Incarnation next_owner() const { return next_owner_; }

 private:
  void on_hosts_done();

  State state_;
  Marker marker_;
  Process owner_;
  Incarnation next_owner_;
  std::optional<Process> next_gate_;
  Time began_at_;
  Time ends_at_;
  Time repeat_at_;
};

}  // namespace perch::ownership
