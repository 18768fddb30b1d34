#pragma once

#include <atomic>
#include <functional>

#include "lab/operator/scheduler.h"

namespace perch::lab {

// A run's time, and every way of waiting in it. All waits end early once the lab has been interrupted.
class Clock {
 public:
  void start(Time zero) { zero_ = zero; }
  [[nodiscard]] bool started() const { return zero_.load() != kNever; }

  // Since time 0; zero before it.
  [[nodiscard]] Duration now() const;

  [[nodiscard]] Time time_of(Duration moment) const { return zero_.load() + moment; }

  void sleep_until(Duration moment) const;

 private:
  std::atomic<Time> zero_ = kNever;
};

// Whether `done` came true within `patience`.
bool wait_for(const std::function<bool()>& done, Duration patience = Duration::max(),
              Duration interval = 20ms);

// True for so long from now, unless the lab is interrupted.
std::function<bool()> patience_for(Duration span);

// Makes SIGINT, SIGTERM and SIGHUP do nothing but set interrupted().
void catch_interrupts();
void interrupt();
bool interrupted();
void forget_interrupt();

}  // namespace perch::lab
