#pragma once

// What a host and the leader must agree on about the host's memory.

#include <algorithm>
#include <cstdint>

namespace perch {

// Memory that processes draw on together: a machine's, or that of a cgroup with a limit.
struct MemoryPool {
  uint64_t id = 0;  // equal for all of those processes
  uint64_t bytes = 0;
};

// A host's resident memory is about 43 MB more than 1.1 times what its sandboxes count. The controller plans
// by their count, and keeps back 24 MB for what is in transit.
constexpr uint64_t room_for_sandboxes(uint64_t memory_bytes) {
  constexpr uint64_t kProgramBytes = 20 << 20;
  return (memory_bytes - std::min(memory_bytes / 2, kProgramBytes)) / 11 * 10;
}

}  // namespace perch
