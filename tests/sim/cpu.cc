#include "cpu.h"

#include <algorithm>

namespace perch::sim {
namespace {

constexpr Duration kTurn = 300us;  // what runtime::ask_for_short_turns() asks for
constexpr Duration kWakingIdleCore = 20us;
constexpr Duration kContextSwitch = 15us;  // with the cold caches that follow

// A thread runs ahead of the timeline by less than this, which saves most switches. It is a third of the
// underlay's latency.
constexpr Duration kMostOwed = 50us;

}  // namespace

void Thread::start(std::function<void()> round) {
  is_ending_ = false;
  owed_ = {};
  fiber_.start([this, round = std::move(round)] {
    take_core();
    while (!is_ending_) round();
    leave_core();
  });
}

void Thread::end() {
  is_ending_ = true;
  fiber_.resume();
}

void Thread::charge(Duration cpu) {
  if (!is_current()) return;
  owed_ += std::chrono::duration_cast<Duration>(cpu * core_.slowdown);
  if (owed_ >= kMostOwed) work_off();
}

void Thread::work_off() {
  while (owed_ > 0s && !is_ending_) {
    const Time began = timeline_.now();
    fiber_.wait_until(began + std::min(owed_, kTurn - used_in_turn_));
    const Duration worked = timeline_.now() - began;
    owed_ -= worked;
    used_ += worked;
    used_in_turn_ += worked;
    vruntime_ += static_cast<double>(worked / 1ns) / weight_;
    if (used_in_turn_ >= kTurn) {
      core_.waiting_.push_back(this);
      leave_core();
    }
    take_core();
  }
}

void Thread::take_core() {
  for (; !is_ending_; fiber_.wait_until(kNever)) {
    std::erase(core_.waiting_, this);
    if (is_stopped()) {
      leave_core();
      continue;
    }
    vruntime_ = std::max(vruntime_, core_.least_vruntime_);  // sleep earns nothing
    if (core_.running_ == nullptr) {
      core_.running_ = this;
      core_.least_vruntime_ = vruntime_;
    }
    if (core_.running_ == this) return;
    core_.waiting_.push_back(this);
  }
  std::erase(core_.waiting_, this);
}

void Thread::leave_core() {
  if (core_.running_ != this) return;
  used_in_turn_ = {};
  core_.running_ = nullptr;
  const auto next = std::ranges::min_element(core_.waiting_, {}, &Thread::vruntime_);
  if (next == core_.waiting_.end()) return;
  core_.running_ = *next;
  core_.waiting_.erase(next);
  core_.least_vruntime_ = core_.running_->vruntime_;
  if (core_.running_ != this) core_.running_->fiber_.wake();
}

void Thread::sleep_until(Time when) {
  work_off();
  if (when <= timeline_.now()) return;
  leave_core();
  sleeps_until_ = when;
  while (!is_runnable() && !is_ending_) fiber_.wait_until(sleeps_until_);
  sleeps_until_ = {};
  const bool was_core_idle = core_.running_ == nullptr;
  take_core();
  charge(was_core_idle ? kWakingIdleCore : kContextSwitch);
}

void Thread::wait_for_event(Time deadline) {
  work_off();
  awaits_event_ = true;
  if (!has_event_) sleep_until(deadline);
  awaits_event_ = has_event_ = false;
}

void Thread::note_event() {
  has_event_ = true;
  if (!awaits_event_ || is_runnable()) return;
  sleeps_until_ = {};
  fiber_.wake();
}

void Thread::set_stopped(bool stopped) {
  stops_ += stopped ? 1 : -1;
  if (is_runnable()) fiber_.wake();
}

}  // namespace perch::sim
