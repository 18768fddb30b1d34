#pragma once

#include "lab/operator/desk.h"

namespace perch::lab {

// Takes every node of the step's roles through drain, restart and undrain, all sites side by side.
Result<> patch_all(Desk& desk, uint32_t step, StepLog& log);

}  // namespace perch::lab
