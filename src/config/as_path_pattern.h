#pragma once

#include <memory>
#include <string_view>

#include <re2/re2.h>

namespace perch::config {

// Compiles a Match::as_path, in which `_` is a space or either end. Ask the result whether it is ok().
std::unique_ptr<re2::RE2> compile_as_path_pattern(std::string_view pattern);

}  // namespace perch::config
