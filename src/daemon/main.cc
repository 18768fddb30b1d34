#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "daemon/etcd/external.h"
#include "daemon/etcd/tls_proxy.h"
#include "daemon/export/export.h"
#include "daemon/roles.h"
#include "manual/manual.h"
#include "ownership/solo.h"
#include "runtime/logging.h"
#include "version/build_name.h"

// Read by jemalloc: a thread of its own hands freed pages back to the system, spread over two seconds.
// Small objects lie in slabs of one page, so that a few that stay pin little of what a burst has left.
extern "C" const char* const malloc_conf =
    "background_thread:true,narenas:1,dirty_decay_ms:2000,muzzy_decay_ms:0,slab_sizes:1-256:1";

namespace perch::daemon {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;

struct Arguments {
  std::string file;  // node.yaml
  bool only_check = false;

  // How a host starts a process for one quarantined customer.
  uint32_t solo_for = 0;
  uint16_t solo_port = 0;

  std::string data_dir;  // to export
  std::string backup;
};

int run(Role role, const Arguments& arguments) {
  const std::string& file = arguments.file;
  auto config = read_node_config(file, role);
  if (!config) {
    fmt::print(stderr, "perchd: {}\n", config.error().message);
    return kBadInput;
  }
  if (arguments.only_check) {
    const auto warnings = config->etcd ? etcd::check_external(*config) : etcd::Warnings{};
    if (!warnings) {
      fmt::print(stderr, "perchd: {}\n", warnings.error().message);
      return kFailed;
    }
    for (const auto& [kind, warning] : *warnings) fmt::print(stderr, "perchd: {}\n", warning);
    fmt::print("{} is valid\n", file);
    return 0;
  }
  config->file = file;
  if (arguments.solo_for != 0) {
    config->solo_for = CustomerId{arguments.solo_for};
    config->name = ownership::solo_name(config->name, config->solo_for);
    config->solo_port = arguments.solo_port;
  }
  const runtime::Logging logging(config->name, config->log_level);
  const auto ran = run_node(*config, role);
  if (!ran) {
    fmt::print(stderr, "perchd: {}\n", ran.error().message);
    return kFailed;
  }
  spdlog::info("event=stopped");
  return 0;
}

int run_export(const Arguments& arguments) {
  const auto exported = export_disk(arguments.data_dir, arguments.backup);
  if (!exported) fmt::print(stderr, "perchd: {}\n", exported.error().message);
  return exported ? 0 : kFailed;
}

void add_commands(CLI::App& app, Arguments& arguments, int& exit_status) {
  for (const auto& [role, description] :
       {std::pair(Role::host, "Run a host"), std::pair(Role::io, "Run an I/O node"),
        std::pair(Role::controller, "Run a controller")}) {
    CLI::App& node = *app.add_subcommand(std::string(name_of(role)), description);
    node.fallthrough();
    node.footer(fmt::format("Example:\n  perchd {} --config /etc/perch/node.yaml --check", name_of(role)));
    node.callback([&, role = role] {
      if (arguments.file.empty()) throw CLI::RequiredError("--config");
      exit_status = run(role, arguments);
    });
  }
  app.add_option("-c,--config", arguments.file, "This node's settings")->type_name("FILE");
  app.add_flag("--check", arguments.only_check, "Check the file and start nothing");
  app.add_option("--solo", arguments.solo_for)->group("");
  app.add_option("--solo-port", arguments.solo_port)->group("");

  CLI::App& exporter = *app.add_subcommand(
      "export", "Make a backup from a stopped controller's disk, without changing the disk");
  exporter.add_option("data_dir", arguments.data_dir, "The controller's data_dir")->required();
  exporter.add_option("file", arguments.backup, "A new file, for `perch restore`")->required();
  exporter.footer("Example:\n  perchd export /var/lib/perch ams.backup");
  exporter.callback([&] { exit_status = run_export(arguments); });
  app.require_subcommand(1);
}

}  // namespace
}  // namespace perch::daemon

int main(int argc, char** argv) {
  const std::span arguments(argv, static_cast<size_t>(argc));
  if (argc > 1 && arguments[1] == perch::daemon::etcd::kProxyCommand) {
    fmt::print(stderr, "perchd: {}\n", perch::daemon::etcd::run_proxy(arguments.subspan(2)).message);
    return perch::daemon::kFailed;
  }
  perch::daemon::Arguments parsed;
  int exit_status = 0;

  CLI::App app("Runs one node of a Perch site.", "perchd");
  perch::daemon::add_commands(app, parsed, exit_status);
  app.set_version_flag("--version", fmt::format("perchd {} (formats {})", perch::build_name(),
                                                to_string(perch::daemon::spoken_formats({}))));
  app.footer("Example:\n  perchd host --config /etc/perch/node.yaml");
  perch::manual::add_options(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : perch::daemon::kBadInput;
  }
  return exit_status;
}
