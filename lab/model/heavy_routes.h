#pragma once

// The routes of a `heavy` flood. They are in no customer's table, but beside the markers, in 198.18.0.0/15.

#include "lab/model/attributes.h"
#include "lab/model/prefix_space.h"

namespace perch::lab {

inline constexpr uint32_t kHeavyPrefixes = 4096;

ShortPrefix heavy_prefix(uint32_t number);
bool is_heavy(const ShortPrefix& prefix);

// No two turns have the same. They take four forms: the longest path, the most communities, half of each,
// and as much as a backbone is likely to be sent.
Attributes heavy_attributes(uint32_t first_as, uint32_t turn);

}  // namespace perch::lab
