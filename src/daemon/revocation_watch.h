#pragma once

#include <thread>

#include "daemon/node_config.h"

namespace perch::daemon {

// Takes up the node's revocation list whenever the file changes, until the thread is stopped.
std::jthread watch_revocations(const NodeConfig& config);

}  // namespace perch::daemon
