#pragma once

#include <CLI/CLI.hpp>

namespace perch::manual {

struct Command {
  std::string path;  // "perch show routes"
  const CLI::App* app;

  // But for --help and those that are hidden.
  [[nodiscard]] std::vector<const CLI::Option*> options() const {
    return app->get_options([this](const CLI::Option* option) {
      return !option->get_group().empty() && option != app->get_help_ptr();
    });
  }
  [[nodiscard]] std::vector<const CLI::App*> children() const {
    return app->get_subcommands([](const CLI::App* child) { return !child->get_group().empty(); });
  }
};

// Each before its own subcommands.
inline std::vector<Command> all_commands(const CLI::App& app, const std::string& parent = "") {
  const Command self{parent + app.get_name(), &app};
  std::vector<Command> all{self};
  for (const CLI::App* child : self.children()) {
    std::ranges::copy(all_commands(*child, self.path + " "), std::back_inserter(all));
  }
  return all;
}

inline bool takes_value(const CLI::Option& option) { return option.get_items_expected_max() > 0; }

// What a CLI::IsMember allows, which it tells only as "TEXT:{a,b}".
inline std::vector<std::string> choices_of(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const size_t open = type.find('{');
  if (open == std::string::npos) return {};
  return CLI::detail::split(type.substr(open + 1, type.find('}') - open - 1), ',');
}

}  // namespace perch::manual
