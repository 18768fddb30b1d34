#pragma once

#include "config/site.h"

namespace perch::config {

// Gates whose configs have the same digest admit the same frames. Never zero, which stands for unknown.
[[nodiscard]] uint64_t admission_digest(const Router& router);

}  // namespace perch::config
