#pragma once

// The lab's data packets: UDP to the discard port, saying who sent them and with which number.

#include "lab/model/plan.h"
#include "lab/model/prefix_space.h"
#include "wire/ip.h"

namespace perch::lab {

inline constexpr uint16_t kSmallestPacketBytes = 64;  // holds a Stamp behind IPv6

struct Stamp {
  // Marks the packets of a flood, which no ledger waits for.
  static constexpr uint16_t kUnnumbered = 0xffff;

  uint16_t shard = kUnnumbered;
  uint64_t number = 0;  // 48 bits
  CustomerIndex customer = 0;
};

// An IPv6 destination is the ShortPrefix's 64 bits and then ::2, as a router's own address is.
IpAddress address_in(const ShortPrefix& destination);
ShortPrefix shorten(const IpAddress& address);

// Fills the room, which is the size of the IP packet.
void write_packet(MutableBytes room, const IpAddress& source, const ShortPrefix& destination,
                  const Stamp& stamp);

struct StampedPacket {
  Stamp stamp;
  bool intact = false;  // its checksum holds, and its TTL shows that it was routed
};

std::optional<StampedPacket> read_packet(const wire::IpPacket& packet);

}  // namespace perch::lab
