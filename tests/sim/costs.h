#pragma once

// What a process pays in CPU time. journal/simulating-cpu-time.md says where each figure comes from.

#include <span>

#include "base/datagram.h"
#include "base/time.h"

namespace perch::sim {

// The kernel's work to send or receive that batch.
Duration socket_cost(std::span<const Datagram> datagrams);

inline constexpr Duration kHandshakeCost =
    1200us;                                     // of TLS at either end, or of checking a peer's certificate
inline constexpr Duration kRequestCost = 50us;  // of HTTP, at a controller

// How one of perchd's roles runs, as in daemon/roles.cc, and what its own code costs.
struct Profile {
  bool has_outside = false;
  double weight = 1;  // on a shared core
  Duration stream_slice = 300us;

  Duration round;
  Duration step;     // from one reading of the clock to the next
  Duration message;  // on a stream, sent or received
  Duration message_byte;
  Duration fabric_kilobyte;  // sent or received; bundles are mostly headers, so this stands for packets
};

inline constexpr Profile kHostProfile{
    .round = 4us, .step = 100ns, .message = 200ns, .message_byte = 3ns, .fabric_kilobyte = 2500ns};
inline constexpr Profile kIoProfile{.has_outside = true,
                                    .weight = 9.3,  // nice -10
                                    .round = 4us,
                                    .step = 200ns,
                                    .message = 200ns,
                                    .message_byte = 3ns,
                                    .fabric_kilobyte = 1500ns};
inline constexpr Profile kControllerProfile{
    .stream_slice = 100ms, .round = 4us, .step = 300ns, .message = 10us, .message_byte = 20ns};

}  // namespace perch::sim
