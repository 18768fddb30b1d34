#pragma once

#include "config/document.h"

namespace perch::cli {

struct ConfigFile {
  std::string name;
  std::string text;
  config::Document document;

  [[noreturn]] void refuse(uint32_t line, std::string_view message) const;
};

// "-" is standard input. Throws a Failure that gives file, line and key.
ConfigFile read_config(const std::string& path);

}  // namespace perch::cli
