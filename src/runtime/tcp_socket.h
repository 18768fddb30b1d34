#pragma once

// Non-blocking kernel TCP sockets, set up for traffic between nodes.

#include "base/address.h"
#include "base/result.h"
#include "runtime/descriptor.h"

namespace perch::runtime {

Result<Descriptor> listen_tcp(Endpoint local);

// Empty if no connection is waiting.
Descriptor accept_tcp(const Descriptor& listener);

// Zero if the connection is gone.
Endpoint remote_endpoint(const Descriptor& socket);

// Whether a byte waits to be read.
bool has_input(const Descriptor& socket);

// Whether the other end has closed, though bytes of its may still wait.
bool has_hung_up(const Descriptor& socket);

// Starts to connect, or gives errno. The socket turns writable when the attempt has ended.
Result<Descriptor, int> connect_tcp(Ipv4Address from, Endpoint to);

// The same for BGP, whose hold timer decides when to give up. A password signs each segment (RFC 2385).
Result<Descriptor, int> connect_tcp_to_router(Ipv4Address from, Endpoint to, std::string_view md5_password);

// How the attempt ended: zero or an errno.
int connect_outcome(const Descriptor& socket);

}  // namespace perch::runtime
