#pragma once

// Ordeals whose faults never end, so that the site must get round them. No seed draws one unless asked to.

#include "simulation.h"

namespace perch::sim {

struct LastingOrdeal {
  std::string_view name;
  Outcome (*simulate)(uint64_t seed);
};

std::span<const LastingOrdeal> lasting_ordeals();

}  // namespace perch::sim
