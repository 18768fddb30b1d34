#pragma once

// What Linux counts for each core, by the core's number.

#include <cstdint>
#include <istream>
#include <map>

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

// Of /proc/net/softnet_stat and /proc/softirqs.
std::map<uint32_t, QueueCounters> parse_queue_counters(std::istream&& softnet, std::istream&& softirqs);

// Of /proc/stat.
std::map<uint32_t, CoreTimes> parse_core_times(std::istream&& text);

}  // namespace perch::offload
