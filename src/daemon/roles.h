#pragma once

#include "daemon/node_config.h"

namespace perch::daemon {

// Runs a node until SIGINT, or until it has left after SIGTERM. Fails only if it cannot start.
Result<> run_node(const NodeConfig& config, Role role);

}  // namespace perch::daemon
