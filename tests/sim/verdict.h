#pragma once

// Holds what the peers saw against the promises.

#include "lab/check/record.h"
#include "ordeals.h"

namespace perch::sim {

// What was done to the site. Times count from the start of the load, as the record's do.
struct Harm {
  Duration first_fault = Duration::max();
  Duration recovered = Duration::max();
  uint64_t relayed_frames_destroyed = 0;
};

std::vector<std::string> violations_in(const lab::Record& record, const Harm& harm, const Limits& limits);

}  // namespace perch::sim
