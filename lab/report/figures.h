#pragma once

#include <nlohmann/json.hpp>

#include "lab/report/story.h"

namespace perch::lab {

using Report = nlohmann::ordered_json;

// Every key of the report but the verdict.
Report tabulate(const Plan& plan, const Evidence& evidence, const std::vector<Story>& stories);

// "branch-7", or "site-3/branch-7".
std::string full_name(const CustomerPlan& customer);

}  // namespace perch::lab
