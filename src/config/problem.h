#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace perch::config {

// What is wrong with a config, and where.
struct Problem {
  std::string path;     // such as "customers[3].circuits[0].vni"; empty for the document as a whole
  std::string message;  // without the path
  uint32_t line = 0;    // from one; zero if it is not known

  // The same problem as seen from further out: "vni" under "circuits[0]" is "circuits[0].vni".
  [[nodiscard]] Problem under(std::string_view parent) const {
    const bool dot = !path.empty() && !path.starts_with('[');
    return {std::string(parent) + (dot ? "." : "") + path, message, line};
  }
};

// "path: message"
inline std::string to_string(const Problem& problem) {
  return problem.path.empty() ? problem.message : problem.path + ": " + problem.message;
}

}  // namespace perch::config
