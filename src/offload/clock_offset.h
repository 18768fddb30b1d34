#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/time.h"

namespace perch::offload {

// How far a process's CLOCK_BOOTTIME is ahead of the one that kernel programs read, which belongs to no time
// namespace. It fails if that cannot be told, as leases would then end at the wrong time.
Result<Duration> boot_clock_offset(const std::filesystem::path& process = "/proc/self");

}  // namespace perch::offload
