#pragma once

#include <functional>
#include <thread>

namespace perch::lab {

// Stops something for a share of every 10 ms, for as long as this object lives. It is left running.
class Throttle {
 public:
  using SetStopped = std::function<void(bool stopped)>;  // called on a thread of the throttle's own

  Throttle(double percent, SetStopped set_stopped);

 private:
  std::jthread thread_;
};

}  // namespace perch::lab
