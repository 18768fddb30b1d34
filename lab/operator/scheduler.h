#pragma once

// The operator's time and threads. They are the machine's, unless the simulator plays the scenario.

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/time.h"

namespace perch::lab {

// The simulator's threads take turns, and change only where one sleeps. So none may sleep, or ask the API,
// while it holds a mutex.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  [[nodiscard]] virtual Time now() const = 0;
  virtual void sleep_for(Duration span) = 0;

  // Returns a function that waits for the new thread to end.
  virtual std::function<void()> start_thread(std::function<void()> work) = 0;
};

Scheduler& scheduler();

// Not while a scenario is being played. Returns the one before.
Scheduler& exchange_scheduler(Scheduler& next);

// Like std::jthread, on the scheduler.
class Thread {
 public:
  explicit Thread(const std::function<void(const std::stop_token&)>& work)
      : join_(scheduler().start_thread(std::bind_front(work, stop_.get_token()))) {}
  Thread(const Thread&) = delete;
  ~Thread() {
    stop_.request_stop();
    join_();
  }

 private:
  std::stop_source stop_;
  std::function<void()> join_;
};

// Like what std::async returns, on the scheduler.
template <class T>
class Future {
 public:
  explicit Future(const std::function<T()>& work)
      : thread_(std::in_place, [this, work](const std::stop_token&) { result_ = work(); }) {}

  const T& get() {
    thread_.reset();
    return *result_;
  }

 private:
  std::optional<T> result_;
  std::optional<Thread> thread_;
};

}  // namespace perch::lab
