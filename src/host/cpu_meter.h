#pragma once

// How much of a step's time the host had its core. To read the thread's own clock takes a system call, as
// long as a small step itself. So steps are timed by the wall, and scaled down if they add up to more than
// the thread has had.

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "host/ticks.h"

namespace perch::host {

class CpuMeter {
 public:
  // No step is longer than a tick, unless the host was paused in it.
  Duration part_of(Duration step) {
    step = std::min(step, Ticks::kInterval);
    steps_ += step;
    return std::chrono::duration_cast<Duration>(step * share_);
  }

  // With the thread's CPU time. Until then steps count for nothing.
  void calibrate(Duration cpu_time) {
    const Duration had = cpu_time - std::exchange(cpu_time_, cpu_time);
    const Duration steps = std::exchange(steps_, {});
    share_ = steps > had ? std::chrono::duration<double>(had) / steps : 1;
  }

 private:
  Duration cpu_time_{};
  Duration steps_{};
  double share_ = 0;
};

}  // namespace perch::host
