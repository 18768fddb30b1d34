#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "manual/commands.h"
#include "manual/manual.h"

namespace perch::manual {
namespace {

// Follows the words typed so far through two tables. `words` has a command's subcommands and options. `takes`
// has what may stand for an option's value or for a command's Nth argument.
constexpr std::string_view kScript = R"(# Made by `@NAME@ --help-bash`.
@FUNCTION@() {
  local -A words=(
@WORDS@  )
  local -A takes=(
@TAKES@  )
  local path=@NAME@ current=${COMP_WORDS[COMP_CWORD]} argument=0 option= word offer
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $option ]]; then
      [[ $word == = ]] || option=
    elif [[ $word == -* ]]; then
      option=${takes["$path $word"]:-${takes["@NAME@ $word"]}}
    elif [[ ${words["$path $word"]} ]]; then
      path+=" $word"
    else
      argument=$((argument + 1))
    fi
  done
  if [[ $option ]]; then
    offer=$option
  elif [[ $current == -* ]]; then
    offer=${words[$path]}
  else
    offer=${takes["$path $argument"]:-${takes["$path ..."]:-$(printf '%s\n' ${words[$path]} | grep -v ^-)}}
  fi
  case $offer in
    @text) offer= ;;
    @file) compopt -o default 2>/dev/null; offer= ;;
    @customer) offer=$(timeout 2 "$1" get customers 2>/dev/null | awk 'NR > 1 { print $1 }') ;;
    @node) offer=$(timeout 2 "$1" nodes 2>/dev/null | awk 'NR > 1 { print $1 }') ;;
  esac
  mapfile -t COMPREPLY < <(compgen -W "$offer" -- "$current")
}
complete -F @FUNCTION@ @NAME@)";

std::string offer_for(const CLI::Option& option) {
  if (const auto choices = choices_of(option); !choices.empty())
    return fmt::format("{}", fmt::join(choices, " "));
  const std::string& name = option.get_single_name();
  if (name == "customer" || name == "node") return "@" + name;
  if (name == "to") return "@node";
  const bool is_path =
      option.get_type_name().starts_with("FILE") || name == "file" || name.starts_with("folder");
  return is_path ? "@file" : "@text";
}

struct Tables {
  std::string words;
  std::string takes;

  void add(const Command& command, const Command& root) {
    std::vector<std::string> names{"--help"};
    for (const CLI::App* child : command.children()) names.push_back(child->get_name());
    size_t arguments = 0;
    for (const CLI::Option* option : command.options()) {
      for (const std::string& name : option->get_lnames()) names.push_back("--" + name);
      if (!takes_value(*option)) continue;
      for (const std::string& name : option->get_lnames()) add_value(command, "--" + name, *option);
      for (const std::string& name : option->get_snames()) add_value(command, "-" + name, *option);
      if (!option->get_positional()) continue;
      add_value(command, option->get_items_expected_max() > 1 ? "..." : std::to_string(arguments++), *option);
    }
    if (command.app != root.app && command.app->get_fallthrough()) {
      for (const CLI::Option* option : root.options()) names.push_back(option->get_name());
    }
    words += fmt::format("    ['{}']='{}'\n", command.path, fmt::join(names, " "));
  }

  void add_value(const Command& command, const std::string& word, const CLI::Option& option) {
    takes += fmt::format("    ['{} {}']='{}'\n", command.path, word, offer_for(option));
  }
};

}  // namespace

std::string bash_completion(const CLI::App& app) {
  const std::vector<Command> commands = all_commands(app);
  Tables tables;
  for (const Command& command : commands) tables.add(command, commands[0]);
  return absl::StrReplaceAll(std::string(kScript),
                             {{"@NAME@", app.get_name()},
                              {"@FUNCTION@", "_" + absl::StrReplaceAll(app.get_name(), {{"-", "_"}})},
                              {"@WORDS@", tables.words},
                              {"@TAKES@", tables.takes}});
}

}  // namespace perch::manual
