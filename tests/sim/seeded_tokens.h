#pragma once

#include <cstdint>

namespace perch::sim {

// In a simulation security::new_token() draws from this seed. The leader makes the borders' password with it,
// and a run with another password goes another way.
void seed_tokens(uint64_t seed);

}  // namespace perch::sim
