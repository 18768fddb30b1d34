#pragma once

// Runs a ShareControl for each core. It has a thread of its own, as a flood may keep the node's from its
// core.

#include <atomic>
#include <span>
#include <thread>
#include <vector>

#include "fib/layout.h"
#include "offload/core_counters.h"
#include "offload/share_control.h"

namespace perch::offload {

class QueueWatch {
 public:
  // One lane for each core, by the core's number.
  explicit QueueWatch(std::span<fib::Lane> lanes);

  // These two are for any thread.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }
  // The part of the last second that the busiest of the cores which forward has spent in interrupts.
  [[nodiscard]] double busy_share() const { return busy_share_; }

 private:
  struct Core {
    ShareControl control;
    uint64_t packets = 0;
    uint64_t shed = 0;
    uint64_t packets_at_measure = 0;
  };

  void run(const std::stop_token& stop);
  void sample(Duration span);
  void read_queues(std::span<ShareControl::Sample> samples);
  void measure(Duration span);

  std::span<fib::Lane> lanes_;
  std::vector<Core> cores_;
  CounterFile softnet_{"/proc/net/softnet_stat"};
  CounterFile softirqs_{"/proc/softirqs"};
  CounterFile stat_{"/proc/stat"};
  std::map<uint32_t, QueueCounters> queues_;  // empty unless the last sample read them
  std::map<uint32_t, CoreTimes> times_;       // likewise
  std::map<uint32_t, CoreTimes> measured_times_;
  std::atomic<bool> is_overloaded_ = false;
  std::atomic<double> busy_share_ = 0;
  std::jthread thread_;
};

}  // namespace perch::offload
