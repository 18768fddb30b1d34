#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "daemon/etcd/external.h"
#include "daemon/etcd/tls_proxy.h"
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

// How a host starts a process for one quarantined customer.
struct Solo {
  uint32_t customer = 0;
  uint16_t port = 0;
};

int run(Role role, const std::string& file, bool only_check, Solo solo) {
  auto config = read_node_config(file, role);
  if (!config) {
    fmt::print(stderr, "perchd: {}\n", config.error().message);
    return kBadInput;
  }
  if (only_check) {
    if (const auto usable = config->etcd ? etcd::check_external(*config) : Ok{}; !usable) {
      fmt::print(stderr, "perchd: {}\n", usable.error().message);
      return kFailed;
    }
    fmt::print("{} is valid\n", file);
    return 0;
  }
  config->file = file;
  if (solo.customer != 0) {
    config->solo_for = CustomerId{solo.customer};
    config->name = ownership::solo_name(config->name, config->solo_for);
    config->solo_port = solo.port;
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

}  // namespace
}  // namespace perch::daemon

int main(int argc, char** argv) {
  const std::span arguments(argv, static_cast<size_t>(argc));
  if (argc > 1 && arguments[1] == perch::daemon::etcd::kProxyCommand) {
    fmt::print(stderr, "perchd: {}\n", perch::daemon::etcd::run_proxy(arguments.subspan(2)).message);
    return perch::daemon::kFailed;
  }
  using perch::daemon::Role;
  const std::map<std::string, Role> roles{
      {"host", Role::host}, {"io", Role::io}, {"controller", Role::controller}};
  std::string role;
  std::string file;
  bool only_check = false;
  perch::daemon::Solo solo;

  CLI::App app("Runs one node of a Perch site.", "perchd");
  app.add_option("role", role, "What this node is")->required()->check(CLI::IsMember(roles));
  app.add_option("-c,--config", file, "This node's settings")->required()->type_name("FILE");
  app.add_flag("--check", only_check, "Check the file and start nothing");
  app.add_option("--solo", solo.customer)->group("");
  app.add_option("--solo-port", solo.port)->group("");
  app.set_version_flag("--version", std::string("perchd ") + perch::build_name());
  app.footer("Example:\n  perchd host --config /etc/perch/node.yaml");
  perch::manual::add_options(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : perch::daemon::kBadInput;
  }
  return perch::daemon::run(roles.at(role), file, only_check, solo);
}
