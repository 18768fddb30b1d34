#pragma once

// The longest lists that docs/config.md allows. Each must be accepted, and keep a host's steps in bounds.

#include <functional>

#include "config/site.h"
#include "stopwatch.h"

namespace perch::cost_fuzz {

struct Largest {
  std::string name;
  // Fills in the list. Versions have as little in common as they can.
  std::function<void(config::Customer& customer, uint32_t version)> fill;
};

std::vector<Largest> largest_configs();

// Starts it, copies it, replaces the list and fails over. Throws a Violation.
void play(const Largest& largest, Stopwatch& watch);

}  // namespace perch::cost_fuzz
