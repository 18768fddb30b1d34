#include "daemon/node_config.h"

#include <gtest/gtest.h>

namespace perch::daemon {
namespace {

const std::string kControllers = R"(controllers:
  - {name: controller-0, address: 192.0.2.1}
  - {name: controller-1, address: 192.0.2.2}
)";
const std::string kHost = "name: host-0\nrack: a\naddress: 192.0.2.10\n" + kControllers;

TEST(NodeConfig, ReadsWhatIsGivenAndDefaultsTheRest) {
  const auto config =
      parse_node_config(kHost + "memory_mb: 2048\nlog_level: debug\n", "node.yaml", Role::host);
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(to_string(config->address), "192.0.2.10");
  EXPECT_EQ(config->controllers.at(1).name, "controller-1");
  EXPECT_EQ(config->memory_mb, 2048);
  EXPECT_EQ(config->log_level, spdlog::level::debug);
  EXPECT_EQ(config->port, 7400);
}

TEST(NodeConfig, ErrorsGiveFileLineAndKey) {
  struct Case {
    std::string text;
    Role role;
    std::string error;
  };
  const std::vector<Case> cases{
      {"", Role::host, "node.yaml:1: expected keys with values"},
      {"name: host-0\n", Role::host, "node.yaml:1: rack: missing"},
      {kHost + "memory_gb: 4\n", Role::host, "node.yaml:7: memory_gb: unknown key"},
      {kHost + "rack: b\n", Role::host, "node.yaml:7: rack: given twice"},
      {kHost + "port: 65536\n", Role::host, "node.yaml:7: port: must be a number from 1 to 65535"},
      {kHost + "newest_format: 8\n", Role::host, "node.yaml:7: newest_format: must be a number from 1 to 7"},
      {kHost + "oldest_format: 2\nnewest_format: 1\n", Role::host,
       "node.yaml:7: oldest_format: is above newest_format"},
      {kHost + "port:\n", Role::host, "node.yaml:7: port: needs a single value"},
      {kHost + "port: 4789\n", Role::io, "node.yaml:7: port: is also vxlan_port"},
      {kHost + "fast_path: dpdk\n", Role::io, "node.yaml:7: fast_path: must be auto, xdp, tc or udp"},
      {kHost + "fast_path_mb: 100\n", Role::io, "node.yaml:7: fast_path_mb: must be a power of two"},
      {kHost + "log_level: loud\n", Role::io,
       "node.yaml:7: log_level: must be debug, info, warning, error or off"},
      {kHost + "  - {name: c, address: 0.0.0.0}\n", Role::host,
       "node.yaml:7: controllers[2].address: must be the IPv4 address of one machine"},
      {kHost + "  - {name: c, address: 192.0.2.2}\n", Role::host,
       "node.yaml:7: controllers[2]: repeats controller-1"},
      {kHost, Role::controller, "node.yaml:1: name: is not among the controllers"},
      {"name: controller-0\nrack: a\naddress: 192.0.2.9\n" + kControllers, Role::controller,
       "node.yaml:3: address: is 192.0.2.1 in the list of controllers"},
      {"name: a\nrack: [b\n", Role::host, "node.yaml:3: end of sequence flow not found"},
  };
  for (const auto& [text, role, error] : cases) {
    const auto config = parse_node_config(text, "node.yaml", role);
    EXPECT_EQ(config ? "accepted" : config.error().message, error);
  }
}

}  // namespace
}  // namespace perch::daemon
