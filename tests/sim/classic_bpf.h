#pragma once

#include <linux/filter.h>

#include "base/datagram.h"

namespace perch::sim {

// Runs a program as the kernel would. It knows the instructions that runtime/queue_sorter.cc uses, and aborts
// at any other.
uint32_t run_bpf(std::span<const sock_filter> program, Bytes packet);

}  // namespace perch::sim
