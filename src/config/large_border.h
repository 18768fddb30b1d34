#pragma once

#include <cstdint>

namespace perch::config {

// A border of this size is not copied between builds. Its owner would send checkpoints, each of which takes
// 0.7 ms for a megabyte of the tables that have changed, and have no time left for its sessions. See
// journal/bugs/large-border-cannot-change-build.md.
inline constexpr uint64_t kLargeBorderBytes = 64 << 20;

}  // namespace perch::config
