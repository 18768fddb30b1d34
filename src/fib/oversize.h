#pragma once

// What a gate with no host needs of its tables for a packet that was punted with Drop::too_big.

#include <optional>

#include "fib/batch.h"

namespace perch::fib {

// Fills in what Verdict::send would have, and returns the MTU toward that neighbour. Its `neighbour_mac` is
// zero if it is not resolved.
std::optional<u32> find_way(Memory memory, Packet& packet);

// The same for an ICMP error in the name of the destination, if the packet has come from the backbone.
std::optional<Packet> find_way_back(Memory memory, UserFrame received, const Packet& packet);

void count_too_big(Memory memory, Packet packet);

}  // namespace perch::fib
