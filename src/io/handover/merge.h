#pragma once

// Keeps a customer's packets in order when its gate moves. Once a switch has learned the new gate, its frames
// would overtake those that are still on their way through the old one. So they wait here until the old gate
// has answered two questions in a row without relaying anything in between. One would not do, as it may read
// the question before the frames that came earlier.

#include "node/fabric.h"
#include "wire/frame_queue.h"

namespace perch::io {

class Merge {
 public:
  // A new gate holds its data for the owner's announcements, but no longer than this. Data would teach a
  // switch one circuit at a time, and the relayed frames of the other circuits would pass those that wait
  // here.
  static constexpr Duration kAnnouncedWithin = 10ms;

  Merge(Time now, node::Watch old_gate) : old_gate_(std::move(old_gate)), ends_at_(now + kSwitchesLearnIn) {}

  void hold(Time now, const wire::Frame& frame) {
    if (direct_.empty()) ends_at_ = now + kLongestWait;
    direct_.push(frame);
  }

  // Packets that this gate forwards by its table teach some switches sooner than the owner's announcements
  // teach the rest. So a quiet old gate means nothing until those have left.
  void await_announcements(bool awaits) { awaits_announcements_ = awaits; }

  void on_relayed() { quiet_answers_ = 0; }
  void on_answer() {
    if (std::exchange(asked_, false)) ++quiet_answers_;
  }

  // Whether to put a question to the old gate now.
  bool take_question() { return !awaits_announcements_ && !direct_.empty() && !std::exchange(asked_, true); }

  [[nodiscard]] bool is_over(Time now) const {
    return quiet_answers_ >= 2 || now >= ends_at_ || direct_.bytes() >= kMostBytes;
  }
  [[nodiscard]] Time ends_at() const { return ends_at_; }
  [[nodiscard]] const ownership::Process& old_gate() const { return old_gate_->peer(); }
  wire::FrameQueue& direct() { return direct_; }

 private:
  static constexpr Duration kSwitchesLearnIn = 1s;
  static constexpr Duration kLongestWait = 25ms;
  static constexpr size_t kMostBytes = 4 << 20;

  node::Watch old_gate_;
  wire::FrameQueue direct_;
  Time ends_at_;
  int quiet_answers_ = 0;
  bool asked_ = false;
  bool awaits_announcements_ = false;
};

}  // namespace perch::io
