#pragma once

// How the kernel sorts VXLAN datagrams among the three sockets that share an I/O node's outside port.

#include <algorithm>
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

// In a mark, the VLAN of frames that have no such tag. IEEE 802.1Q reserves it.
inline constexpr uint16_t kMissingVlan = 4095;

inline constexpr size_t kMostDiversions = 200;

// As how many diversions it counts. The kernel limits a program's size, and each address takes a step.
inline size_t weight_of(const Sender::Mark& mark) {
  const size_t addresses = mark.own_addresses.size() - std::ranges::count(mark.own_addresses, 0u);
  return 1 + (addresses + 3) / 8;
}

// Whether a datagram has the mark of a sender whose data is diverted. It may be control all the same.
bool has_diverted_mark(Bytes datagram, std::span<const Diversion> diversions);

// Sends everything to the data queue, so that all stays in order.
BpfProgram no_sorter();

// For the sockets at a node's fabric port. The second gets unhurried datagrams. An I/O node has a third, its
// deputy's, for the answers to its notices.
BpfProgram fabric_sorter();

// Sends ARP, neighbour discovery, BFD, BGP and the probes between PEs to the control queue. A bundle is
// always data.
BpfProgram queue_sorter(std::span<const Diversion> diversions);

}  // namespace perch::runtime
