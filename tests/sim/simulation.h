#pragma once

#include <string>
#include <vector>

namespace perch::sim {

// What a seed throws at its site, and so what the site must live up to.
enum class Ordeal : uint8_t {
  controllers,  // only the controllers suffer: no packet may be lost and no session reset
  one_fault,    // one host or I/O node is taken out: no session may reset
  chaos,        // anything, overlapping: every answer must still be right
  blackout,     // every host, or every machine, loses power: stale routes must go by 120 s
};

std::string_view to_string(Ordeal ordeal);

struct Outcome {
  Ordeal ordeal{};
  std::vector<std::string> violations;
  uint64_t digest = 0;  // of every datagram that a node sent
  uint64_t terms = 0;
  uint64_t packets = 0;
  uint64_t resets = 0;
};

// A site starts, is worked and harmed for a while, and must then recover in full.
Outcome simulate(uint64_t seed);

}  // namespace perch::sim
