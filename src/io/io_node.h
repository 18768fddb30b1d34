#pragma once

#include <functional>
#include <memory>

#include "node/settings.h"
#include "runtime/node.h"

namespace perch::fib {
class Fib;
}

namespace perch::io {

// The logic of `perchd io`. `fib` is for tables that kernel programs share; without one, it makes its own.
// `on_control_round` is called at the end of each round that has had mostly control traffic to relay.
std::unique_ptr<runtime::Node> make_io_node(const node::Settings& settings, runtime::Network& network,
                                            std::shared_ptr<fib::Fib> fib = nullptr,
                                            std::function<void()> on_control_round = {});

}  // namespace perch::io
