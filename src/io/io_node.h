#pragma once

#include <memory>

#include "node/settings.h"
#include "runtime/node.h"

namespace perch::io {

// The logic of `perchd io`.
std::unique_ptr<runtime::Node> make_io_node(const node::Settings& settings, runtime::Network& network);

}  // namespace perch::io
