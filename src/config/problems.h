#pragma once

#include <vector>

#include "config/problem.h"

namespace perch::config {

// Why parse_document() refuses the text: that problem, and the first of each other customer and of the site.
// In the order of their lines.
std::vector<Problem> problems_in(std::string_view text);

}  // namespace perch::config
