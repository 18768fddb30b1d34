#include "offload/core_counters.h"

#include <array>
#include <sstream>
#include <string>

namespace perch::offload {

std::map<uint32_t, QueueCounters> parse_queue_counters(std::istream&& softnet, std::istream&& softirqs) {
  enum : size_t { kProcessed, kDropped, kCore = 12 };
  std::map<uint32_t, QueueCounters> cores;
  for (std::string line; std::getline(softnet, line);) {
    std::istringstream in(line);
    std::array<uint32_t, kCore + 1> columns{};
    for (uint32_t& column : columns) in >> std::hex >> column;
    if (in) cores[columns[kCore]] = {columns[kProcessed], columns[kDropped]};
  }
  for (std::string word; softirqs >> word && word != "NET_RX:";) continue;
  for (uint32_t core = 0, polls = 0; softirqs >> polls; ++core) {
    if (cores.contains(core)) cores[core].polls = polls;
  }
  return cores;
}

std::map<uint32_t, CoreTimes> parse_core_times(std::istream&& text) {
  enum : size_t { kCore, kUser, kNice, kSystem, kIdle, kWaiting, kHardInterrupts, kSoftInterrupts };
  constexpr std::string_view kPrefix = "cpu";
  std::map<uint32_t, CoreTimes> cores;
  for (std::string line; std::getline(text, line) && line.starts_with(kPrefix);) {
    if (line.starts_with("cpu ")) continue;  // the sum
    std::istringstream in(line.substr(kPrefix.size()));
    std::array<uint64_t, kSoftInterrupts + 1> columns{};
    for (uint64_t& column : columns) in >> column;
    if (in)
      cores[static_cast<uint32_t>(columns[kCore])] = {columns[kIdle] + columns[kWaiting],
                                                      columns[kUser] + columns[kNice] + columns[kSystem],
                                                      columns[kHardInterrupts] + columns[kSoftInterrupts]};
  }
  return cores;
}

}  // namespace perch::offload
