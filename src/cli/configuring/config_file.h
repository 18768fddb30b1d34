#pragma once

#include "config/document.h"

namespace perch::cli {

// Or several that have been joined.
struct ConfigFile {
  struct Source {
    std::string name;
    std::string text;
  };
  // Where a part of `document` was read.
  struct Origin {
    std::shared_ptr<const Source> source;
    size_t index = 0;  // among its customers
    std::optional<uint64_t> based_on;
  };

  std::string name;
  std::string text;
  config::Document document;
  bool is_amended = false;  // `document` has more than `text`
  Origin site_origin;
  std::vector<Origin> origins;                   // of the customers
  std::map<std::string, std::string> renamings;  // of other sites; see first_names.h

  // What the site is sent.
  [[nodiscard]] std::string body() const;
  [[noreturn]] void refuse(uint32_t line, std::string_view message) const;

  // The site's message about the key at `path`, by the file and line that have it.
  [[nodiscard]] std::string locate(std::string path, std::string message) const;

  // False if `path` is in no customer, or none would be left.
  bool leave_out_customer_at(const std::string& path);
};

[[noreturn]] void refuse_all(const std::vector<std::string>& faults);

// "-" is standard input. Throws a Failure that gives file, line and key.
ConfigFile read_config(const std::string& path);
ConfigFile parse_config(std::string name, std::string text);

// A folder stands for the YAML and JSON files in and below it. The Failure has the faults of all.
std::vector<ConfigFile> read_configs(const std::vector<std::string>& paths);

// As one document, which is based on the earliest revision that any of them is.
ConfigFile join(std::vector<ConfigFile> files);

}  // namespace perch::cli
