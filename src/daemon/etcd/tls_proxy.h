#pragma once

// Ends TLS in front of this controller's etcd member, which listens only on Unix sockets. etcd would check a
// stranger's certificate with a key of any size, as often as it is asked to. Here certificates are screened
// and handshakes rationed, as at the API. It also runs a dial_screen.h for the connections that the member
// makes.
//
// It is a process of its own, so that the member does not stall whenever the controller does.

#include <span>

#include "daemon/child.h"
#include "daemon/node_config.h"
#include "runtime/descriptor.h"

namespace perch::daemon::etcd {

// The first argument of perchd when it is the proxy.
inline constexpr std::string_view kProxyCommand = "etcd-proxy";

Command proxy_command(const NodeConfig& config, const runtime::Descriptor& dial_listener);

// Takes the arguments after kProxyCommand, and returns only if it cannot start.
Error run_proxy(std::span<char*> arguments);

// Whether any process is listening on the member's sockets.
bool has_listening_member(const NodeConfig& config);

}  // namespace perch::daemon::etcd
