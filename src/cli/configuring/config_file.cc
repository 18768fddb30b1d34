#include "cli/configuring/config_file.h"

#include <cstring>
#include <fstream>
#include <iostream>
#include <sstream>

#include <nlohmann/json.hpp>

#include "cli/failure.h"

namespace perch::cli {

std::string ConfigFile::body() const { return is_amended ? config::to_json(document).dump() : text; }

void ConfigFile::refuse(uint32_t line, std::string_view message) const {
  give_up(Cause::bad_input, "{}{}: {}", name, line == 0 ? "" : fmt::format(":{}", line), message);
}

ConfigFile read_config(const std::string& path) {
  std::ifstream stream(path == "-" ? "/dev/null" : path);
  if (!stream) give_up(Cause::bad_input, "{}: {}", path, std::strerror(errno));
  std::ostringstream text;
  text << (path == "-" ? std::cin : stream).rdbuf();
  return parse_config(path == "-" ? "<stdin>" : path, std::move(text).str());
}

ConfigFile parse_config(std::string name, std::string text) {
  ConfigFile file{std::move(name), std::move(text)};
  auto document = config::parse_document(file.text);
  if (!document) file.refuse(document.error().line, to_string(document.error()));
  file.document = std::move(*document);
  return file;
}

}  // namespace perch::cli
