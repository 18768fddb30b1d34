#pragma once

#include <filesystem>

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace perch::lab {

// An error reads "FILE:LINE: KEY: what is wrong".
Result<Scenario> parse_scenario(const std::string& text, const std::string& file_name);
Result<Scenario> load_scenario(const std::filesystem::path& file);

}  // namespace perch::lab
