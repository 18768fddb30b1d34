#pragma once

// gRPC keeps its deadlines on the monotonic clock, but its timer thread sleeps until a time of day. Setting
// the wall clock back by an hour would stop every alarm and timeout for that hour, and the controller with
// them. So the thread is woken a few times a second, and works out afresh how long to sleep.

#include <thread>

#include "daemon/pause.h"

// Exported by gRPC, but declared only in its private iomgr/timer.h.
void grpc_kick_poller();

namespace perch::daemon::etcd {

// gRPC must be initialized for as long as this lives.
class TimerGuard {
 private:
  static constexpr Duration kInterval = 100ms;

  static void run(const std::stop_token& stop) {
    while (pause(stop, kInterval)) grpc_kick_poller();
  }

  std::jthread thread_{run};
};

}  // namespace perch::daemon::etcd
