#pragma once

#include <functional>
#include <thread>

#include "lab/fleet/process.h"

namespace perch::lab {

// Stops some things for a share of every 10 ms, for as long as this object lives. They are left running.
//
// On a busy machine, a process that is let go may wait for a core for longer than it was to run. Its turn
// then begins when it gets one, or it would be far slower than was asked.
class Throttle {
 public:
  // Both are called on a thread of the throttle's own.
  struct Subject {
    std::function<void(bool stopped)> set_stopped;
    std::function<std::optional<Turns>()> turns;  // nothing unless it is a process
  };

  Throttle(double percent, std::vector<Subject> subjects);

 private:
  std::jthread thread_;
};

}  // namespace perch::lab
