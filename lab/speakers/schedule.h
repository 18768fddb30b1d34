#pragma once

// Whose turn it is, among a shard's many peers. One that has more to do at once goes behind those that are
// already due, so that tables take turns and keepalives wait for none of them.

#include <queue>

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
  Time due_ = kNever;
};

class Schedule {
 public:
  void wake(Scheduled& task, Time at) {
    if (at >= task.due_) return;
    task.due_ = at;
    queue_.push({at, turns_++, &task});
  }

  // Stops when about `bytes` have been handled.
  void run(Time now, size_t bytes) {
    constexpr size_t kBytesPerTurn = 100;  // what a turn costs by itself
    for (size_t spent = 0; spent < bytes && next_deadline() <= now;) {
      const auto [at, turn, task] = queue_.top();
      queue_.pop();
      if (at != task->due_) continue;  // it has been woken earlier since
      task->due_ = kNever;
      spent += kBytesPerTurn + task->poll(now);
      wake(*task, std::max(now, task->next_deadline()));
    }
  }

  [[nodiscard]] Time next_deadline() const { return queue_.empty() ? kNever : std::get<Time>(queue_.top()); }

 private:
  using Turn = std::tuple<Time, uint64_t, Scheduled*>;

  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> queue_;
  uint64_t turns_ = 0;
};

}  // namespace perch::lab
