#pragma once

// What the two halves of gate_load share. site.py describes the same site to the routers.

#include <stdint.h>

namespace perch::bench {

inline constexpr uint32_t kLoadedCustomers = 512;  // the first has the full table
inline constexpr uint32_t kDraws = 1 << 23;
inline constexpr uint32_t kQueues = 8;

// A datagram of this size is no packet, but a blank frame that may join those that circulate.
inline constexpr uint32_t kBlankBytes = 1540;
inline constexpr uint32_t kSwitchAddress = 0xc6120001;

struct Draw {
  uint32_t destination;
  uint32_t customer;
};

struct alignas(128) Queue {
  uint64_t right;
  uint64_t wrong;
  uint64_t sent;
  uint64_t in_flight;  // as of the last arrival
  uint64_t blanks_wanted;
  uint64_t blanks_taken;
};

struct Load {
  uint32_t is_mirrored;  // so packets come back as they left
  uint32_t is_tagged;    // all circuits are in one VNI, with two tags each
  Queue queues[kQueues];
  Draw draws[kDraws];
};

}  // namespace perch::bench
