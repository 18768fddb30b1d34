#pragma once

// What Linux counts for each core, by the core's number.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "runtime/descriptor.h"

namespace perch::offload {

// They wrap round.
struct QueueCounters {
  uint32_t processed = 0;  // by the network stack, so not what XDP has dealt with
  uint32_t dropped = 0;
  uint32_t polls = 0;
};

// In ticks of 10 ms.
struct CoreTimes {
  uint64_t idle = 0;
  uint64_t threads = 0;
  uint64_t interrupts = 0;  // soft ones too, in which kernel programs run
};

// A file of /proc that is read a hundred times a second, on a core that has packets to forward.
class CounterFile {
 public:
  explicit CounterFile(const char* path);

  // Empty if it cannot be read. The text lasts until the next call.
  std::string_view read();

 private:
  runtime::Descriptor file_;
  std::string text_;
};

// Of /proc/net/softnet_stat and /proc/softirqs.
std::map<uint32_t, QueueCounters> parse_queue_counters(std::string_view softnet, std::string_view softirqs);

// Of /proc/stat.
std::map<uint32_t, CoreTimes> parse_core_times(std::string_view text);

}  // namespace perch::offload
