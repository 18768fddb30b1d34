#pragma once

#include <memory>

#include "node/settings.h"
#include "runtime/node.h"

namespace perch::host {

// The logic of `perchd host`.
std::unique_ptr<runtime::Node> make_host(const node::Settings& settings, runtime::Network& network);

}  // namespace perch::host
