#pragma once

#include "config/document.h"

namespace perch::cli {

struct ConfigFile {
  std::string name;
  std::string text;
  config::Document document;
  bool is_amended = false;  // `document` has more than `text`

  // What the site is sent.
  [[nodiscard]] std::string body() const;
  [[noreturn]] void refuse(uint32_t line, std::string_view message) const;
};

// "-" is standard input. Throws a Failure that gives file, line and key.
ConfigFile read_config(const std::string& path);
ConfigFile parse_config(std::string name, std::string text);

}  // namespace perch::cli
