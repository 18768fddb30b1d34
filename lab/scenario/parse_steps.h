#pragma once

#include "lab/scenario/scenario.h"
#include "lab/scenario/yaml.h"

namespace perch::lab {

// Needs the fleet and the groups. Fills in the steps, and how many members they add to each group.
void parse_steps(const Value& steps, Scenario& scenario);

}  // namespace perch::lab
