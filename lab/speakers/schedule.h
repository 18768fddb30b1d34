#pragma once

// Whose turn it is, among a shard's many peers. One that has more to do at once goes behind those that are
// already due, so that tables take turns and keepalives wait for none of them.

#include <queue>
#include <tuple>
#include <utility>

#include "base/time.h"

namespace perch::lab {

class Scheduled {
 public:
  virtual ~Scheduled() = default;

  // Returns about how many bytes it read and wrote.
  virtual size_t poll(Time now) = 0;
  [[nodiscard]] virtual Time next_deadline() const = 0;

 private:
  friend class Schedule;
  Time alarm_ = kNever;  // may be earlier than it needs
  bool ready_ = false;
};

class Schedule {
 public:
  void wake(Scheduled& task) {
    if (!std::exchange(task.ready_, true)) ready_.push_back(&task);
  }

  // Stops when about `bytes` have been handled.
  void run(Time now, size_t bytes) {
    constexpr size_t kBytesPerTurn = 100;  // what a turn costs by itself
    ring_alarms(now);
    for (size_t spent = 0; spent < bytes && !ready_.empty(); ready_.pop_front()) {
      Scheduled& task = *ready_.front();
      task.ready_ = false;
      spent += kBytesPerTurn + task.poll(now);
      const Time deadline = task.next_deadline();
      deadline <= now ? wake(task) : set_alarm(task, deadline);
    }
  }

  [[nodiscard]] Time next_deadline() const {
    return !ready_.empty() ? Time{} : alarms_.empty() ? kNever : std::get<Time>(alarms_.top());
  }

 private:
  using Alarm = std::tuple<Time, uint64_t, Scheduled*>;  // the number keeps addresses out of the order

  void set_alarm(Scheduled& task, Time at) {
    if (at >= task.alarm_) return;
    task.alarm_ = at;
    alarms_.push({at, alarms_set_++, &task});
  }

  void ring_alarms(Time now) {
    for (; !alarms_.empty() && std::get<Time>(alarms_.top()) <= now; alarms_.pop()) {
      const auto [at, number, task] = alarms_.top();
      if (at != task->alarm_) continue;  // it has been set earlier since
      task->alarm_ = kNever;
      wake(*task);
    }
  }

  std::deque<Scheduled*> ready_;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  uint64_t alarms_set_ = 0;
};

}  // namespace perch::lab
