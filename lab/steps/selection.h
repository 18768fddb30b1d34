#pragma once

#include "lab/operator/desk.h"

namespace perch::lab {

// The nodes that a step's selectors stand for at this moment: one list, or one for each side of a partition.
// The same step in the same state of the fleet draws the same "any".
Result<std::vector<Nodes>> select_nodes(const Desk& desk, uint32_t step);

// The site whose moves the step's `when` waits for, if it concerns only one.
std::optional<uint32_t> site_of(const Step& step);

}  // namespace perch::lab
