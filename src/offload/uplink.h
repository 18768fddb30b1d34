#pragma once

// What the kernel program must know of the underlay, in memory that it shares with the I/O node. Addresses
// and ports are in host byte order, and a MAC address is its six bytes as they lie in memory.

#include <stdint.h>

namespace perch::offload {

// The tables' block is followed by this much, so that a record at any masked offset is within the array.
inline constexpr uint32_t kLongestRecordBytes = 512;

// For offsets into the largest block. The loader narrows it to the block's size, in the instructions
// themselves, as BPF has no register to spare.
inline constexpr int32_t kLargestMask = (1 << 29) - 1;

// The underlay's ways to one switch. Routes may go by ports, so each source port has its own. They are
// numbered as by Datagram::flow_port.
struct NextHop {
  static constexpr uint32_t kPorts = 17;

  uint64_t switch_address;       // zero in a free slot; never changes once it is set
  uint8_t detours[kPorts];       // XOR this with a port's number gives the port to send from
  uint64_t mtu_and_mac[kPorts];  // the route's MTU << 48; zero while the way is unknown, or by another device
};

struct Uplink {
  static constexpr uint32_t kFlowPorts = NextHop::kPorts - 1;
  static constexpr uint32_t kSlotBits = 16;
  static constexpr uint32_t kSlotsTried = 8;

  // A switch's NextHop is in one of the kSlotsTried from here on.
  static constexpr uint32_t first_slot(uint32_t switch_address) {
    return switch_address * 0x9e3779b1U >> (32 - kSlotBits);
  }

  // A switch gives each flow its source port, so a circuit's BGP does not vouch for its other packets.
  static constexpr uint32_t slot_of_sender(uint32_t switch_address, uint32_t source_port, uint32_t vni) {
    return first_slot((switch_address * 0x85ebca6bU + source_port) * 0xc2b2ae35U + vni);
  }

  int64_t clock_offset_ns;  // how far the clock of the tables is ahead of the kernel's
  uint64_t mac;
  uint64_t has_run;  // set by each datagram for the node that passes the hook, and cleared by the HookKeeper
  uint32_t address;
  // The VXLAN port, and then the flow ports: the same as in user space, whose probes thus test the same
  // paths.
  uint16_t ports[NextHop::kPorts];
  NextHop next_hops[(1 << kSlotBits) + kSlotsTried];
  // By slot_of_sender(): when the tc filter last left such a datagram to the socket, by the tables' clock.
  int64_t passed_up_at_ns[1 << kSlotBits];
};

}  // namespace perch::offload
