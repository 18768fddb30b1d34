#pragma once

#include <string>
#include <vector>

#include "ordeals.h"

namespace perch::sim {

struct Outcome {
  std::vector<std::string> violations;
  uint64_t digest = 0;  // of every datagram that a node sent
  uint64_t terms = 0;
  uint64_t packets = 0;
  uint64_t resets = 0;
};

// The one that `seed` has unless another is asked for.
const Ordeal& draw_ordeal(uint64_t seed);

// A site starts, is worked and harmed for a while, and must then recover in full.
Outcome simulate(uint64_t seed, const Ordeal& ordeal);

}  // namespace perch::sim
