#pragma once

#include <functional>

#include "daemon/node_config.h"

namespace perch::daemon {

// Follows the list of controllers in node.yaml while the result lives. A call gives their addresses if the
// file has changed since the last, and never waits for the disk.
std::function<std::vector<Ipv4Address>()> watch_controllers(const std::filesystem::path& file, Role role);

}  // namespace perch::daemon
