#pragma once

#include "config/problem.h"
#include "config/site.h"

namespace perch::config {

// The first problem, with a path from the value itself and no line.
[[nodiscard]] std::optional<Problem> validate(const Customer& customer);
[[nodiscard]] std::optional<Problem> validate(const Site& site);
[[nodiscard]] std::optional<Problem> validate(const Router& router);

}  // namespace perch::config
