#pragma once

#include <cstdint>

namespace perch::routing {

// Stands between two narrowed lists of terms. A route must be accepted by both, and only the second edits it.
inline constexpr uint16_t kAndThen = UINT16_MAX;

}  // namespace perch::routing
