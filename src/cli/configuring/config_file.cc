#include "cli/configuring/config_file.h"

#include <cstring>
#include <fstream>
#include <iostream>
#include <sstream>

#include "cli/failure.h"

namespace perch::cli {

void ConfigFile::refuse(uint32_t line, std::string_view message) const {
  give_up(Cause::bad_input, "{}{}: {}", name, line == 0 ? "" : fmt::format(":{}", line), message);
}

ConfigFile read_config(const std::string& path) {
  std::ifstream stream(path == "-" ? "/dev/null" : path);
  if (!stream) give_up(Cause::bad_input, "{}: {}", path, std::strerror(errno));
  std::ostringstream text;
  text << (path == "-" ? std::cin : stream).rdbuf();
  ConfigFile file{path == "-" ? "<stdin>" : path, std::move(text).str()};
  auto document = config::parse_document(file.text);
  if (!document) file.refuse(document.error().line, to_string(document.error()));
  file.document = std::move(*document);
  return file;
}

}  // namespace perch::cli
