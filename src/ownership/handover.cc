#include "ownership/handover.h"

#include "ownership/timing.h"

namespace perch::ownership {

Handover::Handover(Time now, Duration limit, Marker marker, Process owner, Incarnation next_owner,
                   std::optional<Process> next_gate)
    : state_(owner.incarnation == next_owner ? State::next_caught_up : State::marker_sent),
      marker_(marker),
      owner_(std::move(owner)),
      next_owner_(next_owner),
      next_gate_(std::move(next_gate)),
      began_at_(now),
      ends_at_(now + limit),
      repeat_at_(now) {}

void Handover::on_stopped(const Process& from, const Stopped& stopped) {
  if (from.incarnation != owner_.incarnation || stopped.attempt != marker_.attempt) return;
  if (state_ == State::marker_sent) state_ = State::owner_stopped;
  if (state_ == State::next_caught_up) on_hosts_done();
}

void Handover::on_caught_up(const Process& from, const CaughtUp& caught_up) {
  if (caught_up.attempt != marker_.attempt) return;
  if (state_ == State::asking_next_gate && from.incarnation == next_gate_->incarnation)
    state_ = State::complete;
  if (from.incarnation != next_owner_) return;
  if (state_ == State::marker_sent) state_ = State::next_caught_up;
  if (state_ == State::owner_stopped) on_hosts_done();
}

void Handover::on_hosts_done() {
  state_ = next_gate_ ? State::asking_next_gate : State::complete;
  repeat_at_ = began_at_;
}

void Handover::poll(Time now, const SignalPort& port) {
  if (now < repeat_at_) return;
  port.send(state_ == State::asking_next_gate ? *next_gate_ : owner_, marker_);
  // The repeats slow down. Each marker costs the owner a write, and the owner may be late because it is busy.
  repeat_at_ = now + std::max(port.stretched(kRepeatUrgent), (now - began_at_) / 2);
}

}  // namespace perch::ownership
