#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <sstream>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/bytes.h"

namespace perch::test {

inline constexpr char kAdvice[] = "the last release would not understand this build; see docs/releases.md";

inline bool may_write_golden_files() { return std::getenv("PERCH_WRITE_GOLDEN") != nullptr; }
inline std::string golden_path(std::string_view name) { return fmt::format("{}/{}", GOLDEN_DIRECTORY, name); }

// Under scripts/golden, a file that is missing is made first.
inline Buffer golden_file(std::string_view name, const std::function<Buffer()>& make) {
  const std::string path = golden_path(name);
  if (may_write_golden_files() && !std::filesystem::exists(path)) std::ofstream(path) << text_of(make());
  std::ostringstream text;
  EXPECT_TRUE(text << std::ifstream(path).rdbuf()) << path << " is missing; run scripts/golden";
  return copy_of(bytes_of(text.str()));
}

}  // namespace perch::test
