#pragma once

// The parser of `perch`, and the pieces from which syntax.cc builds its commands.

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/sites/locate.h"

namespace perch::cli {

class CommandLine {
 public:
  // As run_command().
  bool run(int argc, char** argv) {
    try {
      app_.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0;
    }
    const std::string named_sites = arguments_.api.sites;
    const bool is_bare = !arguments_.customer.empty() && arguments_.customer.find('/') == std::string::npos;
    if (!arguments_.customer.empty()) locate_customer(arguments_.api, arguments_.customer, intent_);
    try {
      chosen_(arguments_);
    } catch (Failure& failure) {
      // The user does not know in which site the customer was found.
      if (is_bare && arguments_.api.sites != named_sites)
        failure.message.insert(0, site_label(arguments_.api));
      throw;
    }
    return true;
  }

 protected:
  using Command = void (*)(const Arguments&);

  CLI::App& add(CLI::App& parent, const char* name, Command command, const char* description,
                const char* example) {
    return *parent.add_subcommand(name, description)
                ->footer(fmt::format(
                    "Example:\n  perch {}\n\n--api and --json are described in `perch --help`.", example))
                ->callback([this, command] { chosen_ = command; });
  }

  CLI::App& add(const char* name, Command command, const char* description, const char* example) {
    return add(app_, name, command, description, example);
  }

  CLI::App& add_group(const char* name, const char* description) {
    return *app_.add_subcommand(name, description)->require_subcommand(1);
  }

  // ---- Options that several commands have

  CLI::App& with_intent(CLI::App& command, Intent intent) {
    return *command.preparse_callback([this, intent](size_t) { intent_ = intent; });
  }

  CLI::App& with_customer(CLI::App& command, Intent intent = Intent::look) {
    command.add_option("customer", arguments_.customer, "NAME or SITE/NAME")->required();
    return with_intent(command, intent);
  }

  CLI::App& with_nodes(CLI::App& command) {
    command.add_option("node", arguments_.nodes, "Hosts or I/O nodes, each as NAME or SITE/NAME")->required();
    return command;
  }

  static CLI::Option* add_duration(CLI::App& command, const char* name, double& seconds,
                                   const char* description) {
    return command.add_option(name, seconds, description)
        ->transform(CLI::AsNumberWithUnit(
                        std::map<std::string, double>{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}})
                        .description(""))
        ->check(CLI::Range(0.0, 1e9).description(""))
        ->type_name("SECONDS");
  }

  CLI::App& with_timeout(CLI::App& command) {
    add_duration(command, "--timeout", arguments_.timeout_s, "Stop waiting after this long; 0 waits for ever")
        ->capture_default_str();
    return command;
  }

  CLI::App& with_fleet_checks(CLI::App& command) {
    // Joins customers of different tenants in two sites. Off, as that looks just like a typing error that
    // mixes two customers' routes. Give it once, when it is meant. Nothing was measured; see
    // journal/one-fleet.md.
    command.add_flag("--share-targets", arguments_.share_targets,
                     "Make an extranet of each route target that other sites' tenants have too");
    // Lets a change through while another site is unreachable. Off, as a collision would go unseen. Give it
    // if the change cannot wait, and run `perch check` later. Nothing was measured; see journal/one-fleet.md.
    command.add_flag("--unchecked", arguments_.unchecked, "Do not compare its numbers with the other sites'");
    return command;
  }

  // For whatever makes a revision.
  CLI::App& with_edit_options(CLI::App& command) {
    auto* wait = command.add_flag("--wait", arguments_.wait, "Wait until the config is in effect");
    with_timeout(command).add_flag("--check,--dry-run", arguments_.dry_run, "Only check it")->excludes(wait);
    command.add_option("-m,--comment", arguments_.comment, "For the history");
    add_duration(command, "--confirm-within", arguments_.confirm_within_s,
                 "Roll it back unless `perch confirm` comes in this time")
        ->check(CLI::Range(1.0, 86'400.0).description(""));
    return command;
  }

  // As the API spells an option's name.
  static std::string key_of(const std::string& option) {
    std::string key = option.substr(option.find_first_not_of('-'));
    std::ranges::replace(key, '-', '_');
    return key;
  }

  // A flag whose name is the value of the filter `key`.
  CLI::Option* add_choice(CLI::App& command, const std::string& name, const char* key,
                          const char* description) {
    return command.add_flag_callback(
        name, [this, key, value = key_of(name)] { arguments_.filters[key] = value; }, description);
  }

  CLI::Option* add_filter(CLI::App& command, const std::string& name, const char* description) {
    const std::string key = key_of(name);
    return command.add_option_function<std::string>(
        name, [this, key](const std::string& value) { arguments_.filters[key] = value; }, description);
  }

  CLI::App& with_pages(CLI::App& command) {
    add_filter(command, "prefix", "A prefix, for those within it; or an address, for its longest match");
    add_filter(command, "--after", "Go on from where --limit stopped");
    command.add_option("--limit", arguments_.limit, "Stop after this many prefixes");
    return command;
  }

  CLI::App& with_folder(CLI::App& command) {
    command.add_option("folder", arguments_.file, "Where the site's keys and files are kept")->required();
    return command;
  }

  CLI::Option* add_new_nodes(CLI::App& command, security::NodeRole role) {
    return command
        .add_option(fmt::format("--{}", name_of(role)), arguments_.new_nodes[role],
                    "A node; without a rack, it is alone in one")
        ->type_name("NAME=ADDRESS[@RACK]");
  }

  CLI::App app_{"Configures and operates a Perch site, or a fleet of them.", "perch"};
  Arguments arguments_;

 private:
  Command chosen_ = nullptr;
  Intent intent_ = Intent::change;
};

}  // namespace perch::cli
