#include <CLI/CLI.hpp>

#include "lab/commands/conclusion.h"
#include "lab/operator/terminal.h"
#include "lab/scenario/parse.h"
#include "manual/manual.h"

namespace perch::lab {
namespace {

struct Arguments {
  std::string file;
  std::optional<uint64_t> seed;
  std::optional<std::string> forwarding;
  std::optional<std::string> backbone;
  std::optional<uint32_t> border_pairs;
  std::optional<uint32_t> foreign_rds;
  bool check = false;
  Options options;
  std::string lab;
  NodeOptions node_options;
  std::vector<std::filesystem::path> folders;
  std::filesystem::path faults;
};

CLI::App* add_command(CLI::App& app, const std::string& name, const std::string& purpose,
                      const std::string& example, Arguments& arguments) {
  CLI::App* command = app.add_subcommand(name, purpose)->footer("Example:\n  perch-lab " + example);
  command->add_option("file", arguments.file, "The scenario")->required();
  command->add_option("--seed", arguments.seed, "In place of the file's");
  command->add_option("--forwarding", arguments.forwarding, "In place of the file's fleet.forwarding")
      ->check(CLI::IsMember({"gate", "host"}));
  command->add_option("--backbone", arguments.backbone, "In place of the file's fleet.backbone")
      ->check(CLI::IsMember({"borders", "direct", "asbrs", "joined"}));
  command->add_option("--border-pairs", arguments.border_pairs, "In place of the file's fleet.border_pairs")
      ->check(CLI::Range(1U, kMaxBorderPairs));
  command->add_option("--foreign-rds", arguments.foreign_rds, "In place of the file's fleet.foreign_rds")
      ->check(CLI::Range(0, 10'000'000));
  command->add_flag("--check", arguments.check, "Only validate the file");
  return command;
}

void add_playing_options(CLI::App* command, Options& options) {
  command
      ->add_option("--sample", options.sample, "Customers to probe from start to end, whatever the steps do")
      ->capture_default_str();
  // Lets several labs share cores. Off, as nodes that wait for a core miss limits on time. Give it to run
  // labs side by side, or to starve one (journal/late-packets-and-churn.md). The gain was not measured.
  command->add_flag("!--no-pin", options.pin, "Do not give hosts and I/O nodes cores of their own");
  command
      ->add_option("--linger-us", options.linger_us, "Let packets gather this long, where datagrams are dear")
      ->check(CLI::Range(0, 10000));
  // Gains 26 ns a packet in full bundles (journal/sealing-bundles.md). Off, so that the lab tests what users
  // run. Give it only to measure that cost.
  command->add_flag("--insecure", options.insecure, "No TLS, seals or tokens, to measure what they cost");
}

void add_one_machine_commands(CLI::App& app, Arguments& arguments) {
  CLI::App* run = add_command(app, "run", "Start a fleet, play a scenario on it, and check every promise",
                              "run scenarios/first-drain.yaml --report report.json", arguments);
  CLI::App* up =
      add_command(app, "up", "Start a scenario's fleet and load, without its steps, for you to explore",
                  "up scenarios/first-drain.yaml", arguments);
  Options& options = arguments.options;
  for (CLI::App* command : {run, up}) {
    command->add_option("--report", options.report, "Write the report here, as JSON");
    command->add_option("--logs", options.logs, "Keep the nodes' logs in this folder");
    command->add_option("--shards", options.shards,
                        "Threads that play the peers (default: as the load needs)");
    add_playing_options(command, options);
  }
  app.add_subcommand("down", "Stop a lab that is up")
      ->add_option("lab", arguments.lab, "Its number or its file, if several are up");
}

void add_node_command(CLI::App& app, Arguments& arguments) {
  CLI::App* node = add_command(
      app, "node", "Play one machine's part in a run across machines",
      "node drain.yaml --index 3 --addresses 10.0.0.1,10.0.0.2,... --out /var/tmp/out", arguments);
  NodeOptions& own = arguments.node_options;
  node->add_option("--index", own.index, "This machine's place in the list, from 0")->required();
  node->add_option("--addresses", own.addresses, "Of all machines")->required()->delimiter(',');
  node->add_option("--out", own.out, "Folder for this machine's record and logs")->required();
  node->add_option("--data", own.data, "Folder for a controller's disk (default: in --out)");
  node->add_option(
      "--context", own.context,
      "For the operator's machine: load a fleet that is already running, with these credentials");
  add_playing_options(node, arguments.options);
}

void add_report_command(CLI::App& app, Arguments& arguments) {
  CLI::App* report = add_command(app, "report", "Judge a run across machines from their records",
                                 "report drain.yaml out/ --report report.json", arguments);
  report->add_option("folders", arguments.folders, "Searched for the machines' records")
      ->required()
      ->check(CLI::ExistingDirectory);
  report->add_option("--faults", arguments.faults, "Faults that were made from outside the lab");
  report->add_option("--report", arguments.options.report, "Write the report here, as JSON");
}

int dispatch(const std::string& command, const Arguments& arguments) {
  if (command == "down") return down(arguments.lab);
  Result<Scenario> scenario = load_scenario(arguments.file);
  if (!scenario) return give_up(scenario.error(), kBadInput);
  scenario->seed = arguments.seed.value_or(scenario->seed);
  scenario->fleet.forwarding = arguments.forwarding.value_or(scenario->fleet.forwarding);
  if (arguments.backbone) scenario->fleet.backbone = backbone_named(*arguments.backbone);
  scenario->fleet.border_pairs = arguments.border_pairs.value_or(scenario->fleet.border_pairs);
  scenario->fleet.foreign_rds = arguments.foreign_rds.value_or(scenario->fleet.foreign_rds);
  if (scenario->fleet.foreign_rds != 0 && scenario->fleet.backbone == Backbone::direct)
    return give_up(fail("foreign RDs are sent only to borders; add --backbone borders"), kBadInput);
  if (arguments.options.linger_us != 0) scenario->lab.linger = arguments.options.linger_us * 1us;
  if (arguments.check) {
    say("{} is valid.", arguments.file);
    return kHeld;
  }
  if (command == "run") return run(*scenario, arguments.options);
  if (command == "up") return up(*scenario, arguments.options);
  if (command == "node") return node(*scenario, arguments.options, arguments.node_options);
  return report(*scenario, arguments.options, arguments.folders, arguments.faults);
}

}  // namespace
}  // namespace perch::lab

int main(int argc, char** argv) {
  using namespace perch::lab;
  CLI::App app("Runs Perch as real processes among simulated routers, and checks its promises from outside.",
               "perch-lab");
  app.footer(
      "Exit 0: every promise and expectation held. 1: one did not. 2: the file is wrong.\nSee docs/lab.md.");
  app.require_subcommand(1);
  Arguments arguments;
  add_one_machine_commands(app, arguments);
  add_node_command(app, arguments);
  add_report_command(app, arguments);
  perch::manual::add_options(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kHeld : kBadInput;
  }
  return dispatch(app.get_subcommands().front()->get_name(), arguments);
}
