#pragma once

// How the kernel sorts VXLAN datagrams among the three sockets that share an I/O node's outside port.

#include <span>

#include "runtime/bpf_program.h"
#include "runtime/node.h"

namespace perch::runtime {

// In the order in which the sockets are bound.
enum class Queue : uint8_t { data, control, excess };

// Datagrams with this mark, which would have gone to that queue, go to the excess queue.
struct Diversion {
  Queue from{};
  Sender::Mark mark;
};

inline constexpr size_t kMostDiversions = 200;

// Sends everything to the data queue, so that all stays in order.
BpfProgram no_sorter();

// Sends ARP, neighbour discovery, BFD, BGP and the probes between PEs to the control queue. A bundle is
// always data.
BpfProgram queue_sorter(std::span<const Diversion> diversions);

}  // namespace perch::runtime
