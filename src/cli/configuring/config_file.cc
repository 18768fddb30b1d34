#include "cli/configuring/config_file.h"

#include <cstring>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <sstream>

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "cli/failure.h"
#include "config/problems.h"

namespace perch::cli {
namespace {

std::string at_line(const std::string& name, uint32_t line, std::string_view message) {
  return fmt::format("{}{}: {}", name, line == 0 ? "" : fmt::format(":{}", line), message);
}

std::optional<size_t> customer_at(const std::string& path, size_t customers) {
  size_t index = 0;
  const bool is_one = std::sscanf(path.c_str(), "customers[%zu]", &index) == 1 && index < customers;
  return is_one ? std::optional(index) : std::nullopt;
}

std::vector<std::string> files_at(const std::string& path) {
  namespace fs = std::filesystem;
  if (std::error_code ignored; !fs::is_directory(path, ignored)) return {path};
  std::vector<std::string> files;
  // What is passed over here is deleted by --prune.
  for (fs::recursive_directory_iterator each(path, fs::directory_options::follow_directory_symlink);
       each != fs::end(each); ++each) {
    const std::string extension = absl::AsciiStrToLower(each->path().extension().string());
    if (each->path().filename().string().starts_with('.')) {
      each.disable_recursion_pending();
    } else if (std::error_code error; !each->exists(error)) {
      give_up(Cause::bad_input, "{}: is a link that leads nowhere", each->path().string());
    } else if ((extension == ".yaml" || extension == ".yml" || extension == ".json") &&
               !each->is_directory()) {
      files.push_back(each->path());
    }
  }
  if (files.empty()) give_up(Cause::bad_input, "{}: has no .yaml, .yml or .json file", path);
  std::ranges::sort(files);
  return files;
}

}  // namespace

std::string ConfigFile::body() const { return is_amended ? config::to_json(document).dump() : text; }

void ConfigFile::refuse(uint32_t line, std::string_view message) const {
  refuse_all({at_line(name, line, message)});
}

void refuse_all(const std::vector<std::string>& faults) {
  give_up(Cause::bad_input, "{}", fmt::join(faults, "\n"));
}

std::string ConfigFile::locate(std::string path, std::string message) const {
  const auto index = customer_at(path, origins.size());
  const Origin& origin = index ? origins[*index] : site_origin;
  if (!origin.source) return at_line(name, 0, message);
  if (index) {
    const size_t length = path.find(']') + 1;
    const std::string own = fmt::format("customers[{}]", origin.index);
    if (message.starts_with(path)) message.replace(0, length, own);
    path.replace(0, length, own);
  }
  return at_line(origin.source->name, config::line_of(origin.source->text, path), message);
}

bool ConfigFile::leave_out_customer_at(const std::string& path) {
  const auto index = customer_at(path, origins.size());
  if (!index || origins.size() == 1) return false;
  origins.erase(origins.begin() + static_cast<ptrdiff_t>(*index));
  document.customers.erase(document.customers.begin() + static_cast<ptrdiff_t>(*index));
  return is_amended = true;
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
  if (!document) {
    std::vector<std::string> faults;
    for (const config::Problem& problem : config::problems_in(file.text))
      faults.push_back(at_line(file.name, problem.line, to_string(problem)));
    refuse_all(faults);
  }
  file.document = std::move(*document);
  file.site_origin = {std::make_shared<ConfigFile::Source>(ConfigFile::Source{file.name, file.text}), 0,
                      file.document.based_on};
  while (file.origins.size() < file.document.customers.size())
    file.origins.push_back({file.site_origin.source, file.origins.size(), file.document.based_on});
  return file;
}

std::vector<ConfigFile> read_configs(const std::vector<std::string>& paths) {
  std::vector<ConfigFile> files;
  std::vector<std::string> faults;
  for (const std::string& path : paths) {
    for (const std::string& name : files_at(path)) {
      try {
        files.push_back(read_config(name));
      } catch (const Failure& failure) {
        faults.push_back(failure.message);
      }
    }
  }
  if (!faults.empty()) refuse_all(faults);
  return files;
}

ConfigFile join(std::vector<ConfigFile> files) {
  if (files.size() == 1) return std::move(files.front());
  ConfigFile all{.name = fmt::format("{} and {} more", files.front().name, files.size() - 1),
                 .is_amended = true};
  config::Document& whole = all.document;
  std::vector<std::string> faults;
  std::map<std::string, std::string> holders;  // the file of each customer
  for (ConfigFile& file : files) {
    config::Document& part = file.document;
    if (part.backup) faults.push_back(at_line(file.name, 0, "is a backup, and goes with no other file"));
    if (part.site && whole.site && part.site != whole.site)
      faults.push_back(file.locate("site", "site: differs from that in " + all.site_origin.source->name));
    if (part.site && !whole.site)
      std::tie(whole.site, all.site_origin) = std::pair(std::move(part.site), file.site_origin);
    if (part.based_on) whole.based_on = std::min(*part.based_on, whole.based_on.value_or(UINT64_MAX));
    for (size_t i = 0; i < part.customers.size(); ++i) {
      if (const auto [holder, is_new] = holders.emplace(part.customers[i].name, file.name); !is_new) {
        const std::string path = fmt::format("customers[{}].name", i);
        faults.push_back(
            file.locate(path, fmt::format("{}: {} is in {} too", path, holder->first, holder->second)));
      }
      whole.customers.push_back(std::move(part.customers[i]));
      all.origins.push_back(file.origins[i]);
    }
  }
  if (!faults.empty()) refuse_all(faults);
  return all;
}

}  // namespace perch::cli
