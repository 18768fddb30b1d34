#pragma once

#include "lab/report/evidence.h"
#include "lab/report/report.h"

namespace perch::lab {

// The whole report, with `ok` and `violations` first. It depends on nothing but its arguments.
Report judge(const Plan& plan, const Evidence& evidence);

}  // namespace perch::lab
