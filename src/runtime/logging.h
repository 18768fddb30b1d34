#pragma once

#include <string>

#include <spdlog/common.h>

namespace perch::runtime {

// While it lives, spdlog's lines go to stderr as `time=... level=... node=... MESSAGE`, from a thread of
// their own. If stderr is slow the oldest lines are lost; the caller never waits for it.
class Logging {
 public:
  Logging(const std::string& node, spdlog::level::level_enum level);
  Logging(const Logging&) = delete;
  Logging& operator=(const Logging&) = delete;
  ~Logging();  // writes what is queued
};

}  // namespace perch::runtime
