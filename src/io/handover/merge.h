#pragma once

// Keeps a customer's packets in order when its gate moves. Once a switch has learned the new gate, its frames
// would overtake those that are still on their way through the old one. So each waits here until the old gate
// has answered two questions that were put after it came. That gate answers once it has relayed all that had
// reached it before the question, however far behind it is. One answer would not do, as the earlier frame may
// have had the longer way, and a gate of release 0.2.1 answers at once.
//
// It is over when the switches have been told, and the old gate has twice had nothing to relay.

#include "io/datapath/backlog.h"
#include "node/fabric.h"
#include "ownership/timing.h"

namespace perch::io {

class Merge {
 public:
  // A new gate holds its data for the owner's announcements, but no longer than this. Data would teach a
  // switch one circuit at a time, and the relayed frames of the other circuits would pass those that wait
  // here.
  static constexpr Duration kAnnouncedWithin = 10ms;

  // At the old gate.
  struct Question {
    node::Watch new_gate;
    Time read_at{};
  };

  Merge(Time now, node::Watch old_gate) : old_gate_(std::move(old_gate)), ends_at_(now + kSwitchesLearnIn) {}

  // Where a frame waits that has come directly.
  Backlog& direct() { return unasked_; }

  // Packets that this gate forwards by its table teach some switches sooner than the owner's announcements
  // teach the rest. So a quiet old gate means nothing until those have left.
  void await_announcements(bool awaits) { awaits_announcements_ = awaits; }

  void on_relayed() { quiet_answers_ = 0; }
  void on_answer() {
    if (std::exchange(repeat_at_, kNever) == kNever) return;
    quiet_answers_ += was_asked_after_announcements_ ? 1 : 0;
    passed_.append(std::move(answered_once_));
    answered_once_.append(std::move(asked_));
  }

  // Whether to put a question to the old gate now.
  bool take_question(Time now) {
    if (repeat_at_ == kNever) {
      if (unasked_.empty() && answered_once_.empty() && quiet_answers_ == 0) return false;
      asked_.append(std::move(unasked_));
      was_asked_after_announcements_ = !awaits_announcements_;
    } else if (now < repeat_at_) {
      return false;
    }
    repeat_at_ = now + ownership::kRepeat;
    return true;
  }

  // The frames that can overtake nothing, or all.
  Backlog take_passed() { return std::move(passed_); }
  Backlog take_all() {
    for (Backlog* each : {&answered_once_, &asked_, &unasked_}) passed_.append(std::move(*each));
    return take_passed();
  }

  [[nodiscard]] size_t bytes() const { return unasked_.bytes() + asked_.bytes() + answered_once_.bytes(); }
  [[nodiscard]] bool is_over(Time now) const { return quiet_answers_ >= 2 || now >= ends_at_; }
  [[nodiscard]] Time next_deadline() const { return std::min(ends_at_, repeat_at_); }
  [[nodiscard]] const ownership::Process& old_gate() const { return old_gate_->peer(); }

 private:
  static constexpr Duration kSwitchesLearnIn = 1s;

  node::Watch old_gate_;
  Backlog unasked_;
  Backlog asked_;
  Backlog answered_once_;
  Backlog passed_;
  Time ends_at_;
  Time repeat_at_ = kNever;  // while a question is open
  int quiet_answers_ = 0;
  bool awaits_announcements_ = false;
  bool was_asked_after_announcements_ = false;
};

}  // namespace perch::io
