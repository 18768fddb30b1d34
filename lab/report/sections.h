#pragma once

#include "lab/report/report.h"
#include "lab/report/story.h"

namespace perch::lab {

// Every key of the report but the verdict: the figures of the whole run, and then its `steps`, `groups`,
// `bystanders`, `sites` and `lab`.
Report tabulate(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories);

}  // namespace perch::lab
