#pragma once

// The limits that Linux sets to this process's memory.

#include <filesystem>
#include <vector>

#include "base/host_memory.h"

namespace perch::daemon {

// The machine's memory, and then each cgroup around this process that allows less. `kernel_id` tells this
// machine from others. /proc and /sys are looked for under `root`.
std::vector<MemoryPool> find_memory_pools(uint64_t kernel_id, const std::filesystem::path& root = "/");

}  // namespace perch::daemon
