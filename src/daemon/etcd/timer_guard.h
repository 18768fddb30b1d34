#pragma once

// gRPC keeps its deadlines on the monotonic clock, but its timer thread sleeps until a time of day. Setting
// the wall clock back by an hour would stop every alarm and timeout for that hour, and the controller with
// them. So the thread is woken a few times a second, and works out afresh how long to sleep.

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/time.h"

// Exported by gRPC, but declared only in its private iomgr/timer.h.
void grpc_kick_poller();

namespace perch::daemon::etcd {

// gRPC must be initialized for as long as this lives.
class TimerGuard {
 private:
  static constexpr Duration kInterval = 100ms;

  static void run(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, kInterval, [&] { return stop.stop_requested(); }))
      grpc_kick_poller();
  }

  std::jthread thread_{run};
};

}  // namespace perch::daemon::etcd
