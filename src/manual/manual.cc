#include "manual/manual.h"

#include <span>

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "manual/commands.h"

namespace perch::manual {
namespace {

// One or more lines, none of which roff takes for a request.
std::string roff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", "\n\\&"}}) + "\n";
}

std::string value_of(const CLI::Option& option) {
  const auto choices = choices_of(option);
  if (!choices.empty()) return fmt::format("{}", fmt::join(choices, "|"));
  if (!option.nonpositional())
    return CLI::detail::to_lower(option.get_name()) + (option.get_items_expected_max() > 1 ? "..." : "");
  const std::string type = option.get_type_name();
  return type.substr(0, std::min(type.find(":INT"), type.find(":UINT")));
}

std::string names_of(const CLI::Option& option) {
  if (!option.nonpositional()) return value_of(option);
  std::vector<std::string> names;
  for (const std::string& name : option.get_snames()) names.push_back("-" + name);
  for (const std::string& name : option.get_lnames()) names.push_back("--" + name);
  return fmt::format("{}{}", fmt::join(names, ", "), takes_value(option) ? " " + value_of(option) : "");
}

std::string synopsis(const Command& command) {
  std::string line = command.path;
  bool has_more = false;
  for (const CLI::Option* option : command.options()) {
    if (!option->nonpositional()) {
      line += option->get_required() ? " " + value_of(*option) : " [" + value_of(*option) + "]";
    } else if (option->get_required()) {
      line += fmt::format(" {} {}", option->get_name(), value_of(*option));
    } else {
      has_more = true;
    }
  }
  return line + (has_more ? " [options]" : "") + (command.children().empty() ? "" : " command");
}

std::string option_list(const Command& command) {
  std::string list;
  for (const CLI::Option* option : command.options()) {
    std::vector<std::string> facts;
    if (!option->get_description().empty()) facts.push_back(option->get_description());
    if (!option->get_default_str().empty()) facts.push_back("Default: " + option->get_default_str());
    if (!option->get_envname().empty()) facts.push_back("Environment: " + option->get_envname());
    if (facts.empty() && !option->nonpositional()) continue;
    list += ".TP\n.B " + roff(names_of(*option)) + roff(fmt::format("{}", fmt::join(facts, ". ")));
  }
  return list;
}

// A footer starts with an example, and may go on after an empty line.
std::string footer(const Command& command, bool whole) {
  const std::string text = command.app->get_footer();
  if (text.empty()) return "";
  return ".PP\n.nf\n" + roff(whole ? text : text.substr(0, text.find("\n\n"))) + ".fi\n";
}

}  // namespace

std::string manual_page(const CLI::App& app) {
  const std::vector<Command> commands = all_commands(app);
  std::string title = app.get_name();
  std::ranges::transform(title, title.begin(), [](unsigned char c) { return std::toupper(c); });
  std::string page = fmt::format(".TH {} 1 \"\" Perch\n.nh\n.ad l\n", title);
  page += ".SH NAME\n" + roff(app.get_name() + " - " + app.get_description()).substr(2);
  page += ".SH SYNOPSIS\n" + roff(synopsis(commands[0]));
  page += ".SH OPTIONS\n" + option_list(commands[0]) + footer(commands[0], true);
  if (commands.size() > 1) page += ".SH COMMANDS\n";
  for (const Command& command : std::span(commands).subspan(1)) {
    if (!command.children().empty()) continue;
    page += ".SS " + roff(synopsis(command)) + roff(command.app->get_description() + ".");
    page += option_list(command) + footer(command, false);
  }
  return page + ".SH SEE ALSO\n" + roff("perch(1), perchd(1), perch-lab(1), /usr/share/doc/perch/docs");
}

void add_options(CLI::App& app) {
  // As --version does, these end the parsing before anything can be found missing.
  app.add_flag_callback(
      "--help-man", [&app] { throw CLI::CallForVersion(manual_page(app), 0); }, "Print the manual page");
  app.add_flag_callback(
      "--help-bash", [&app] { throw CLI::CallForVersion(bash_completion(app), 0); },
      "Print the completion script for bash");
}

}  // namespace perch::manual
