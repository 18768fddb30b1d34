#pragma once

// Holds the API to its word. At a random moment, among moves, drains and older faults, it is asked. Then one
// node or link of a customer that it called protected is struck, or a node that it called drained is switched
// off.

#include <string>
#include <vector>

namespace perch::sim {

struct Claim {
  std::string blow;  // empty if the API claimed nothing
  std::vector<std::string> violations;
};

Claim test_a_claim(uint64_t seed);

}  // namespace perch::sim
