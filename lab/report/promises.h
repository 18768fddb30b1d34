#pragma once

#include "lab/report/story.h"
#include "lab/report/violations.h"

namespace perch::lab {

// Holds what each customer's peers saw against Perch's promises, but for what its story excuses.
void check_promises(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories,
                    Violations& violations);

}  // namespace perch::lab
