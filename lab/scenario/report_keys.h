#pragma once

#include <string>

#include "lab/scenario/scenario.h"

namespace perch::lab {

// Whether the report of this scenario has a number at `key`, such as "steps.0.packets_lost".
bool is_report_key(const Scenario& scenario, std::string_view key);

// The keys that hold one number, in the whole report and in each of its steps, groups and bystanders.
const std::vector<std::string>& figure_keys();

}  // namespace perch::lab
