#pragma once

#include <filesystem>

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace perch::lab {

// An error reads "FILE:LINE: KEY: what is wrong".
Result<Scenario> parse_scenario(const std::string& text, const std::string& file_name);
Result<Scenario> load_scenario(const std::filesystem::path& file);

// A list of steps for the fleet and the customers of `scenario`.
Result<std::vector<Step>> load_steps(const std::filesystem::path& file, const Scenario& scenario);

}  // namespace perch::lab
