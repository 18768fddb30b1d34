#pragma once

// What a Card shares with its program in the kernel. Addresses and ports are in host byte order.

#include <stdint.h>

namespace perch::lab::card {

// Of a VXLAN datagram: all the headers of a data packet, and its stamp. The rest of it is zeros.
inline constexpr uint32_t kHeadBytes = 120;
inline constexpr uint32_t kLeastDatagramBytes = 72;
inline constexpr uint32_t kMostDatagramBytes = 1600;

inline constexpr uint32_t kMostQueues = 64;
inline constexpr uint32_t kMostEnds = 8192;
inline constexpr uint32_t kMostCpus = 4096;
inline constexpr uint32_t kMostInBatch = 512;

// Two cache lines, which pass from one core to another for each packet.
struct alignas(64) Slot {
  static constexpr uint32_t kStampBits = 42;

  // `flag` is the lap_of() an arrival's place. `stamp` is a
  // departure's source port, or the low bits of an arrival's time in ns.
  static constexpr uint64_t word_of(uint64_t bytes, uint64_t switch_number, bool flag, uint64_t stamp) {
    return stamp << 22 | uint64_t{flag} << 21 | switch_number << 11 | bytes;
  }
  [[nodiscard]] constexpr uint32_t bytes() const { return word & 0x7ff; }  // of the whole datagram
  [[nodiscard]] constexpr uint32_t switch_number() const { return word >> 11 & 0x3ff; }
  [[nodiscard]] static constexpr bool flag_in(uint64_t word) { return (word >> 21 & 1) != 0; }
  [[nodiscard]] constexpr uint64_t stamp() const { return word >> 22; }

  uint8_t head[kHeadBytes];
  uint64_t word;  // written last
};

// The slots of ring N are those from N * Settings::ring_slots on.
struct Ring {
  alignas(64) uint32_t produced;
  alignas(64) uint32_t consumed;
};

// The slots that one queue is sending now, as a ring of their numbers.
struct alignas(64) Batch {
  uint32_t added;
  uint32_t sent;
  uint32_t slots[kMostInBatch];
};

struct Settings {
  uint64_t switch_mac;
  uint64_t node_mac;
  uint32_t node_address;
  uint32_t vxlan_port;
  uint32_t first_switch;  // the address of shard N's switch of role R is that plus 256 * R + N
  uint32_t shards;
  uint32_t ends;  // the shards, and then their lanes
  uint32_t queues;
  uint32_t ring_slots;            // a power of two
  uint8_t last_queue[kMostCpus];  // that each CPU has run
  uint8_t shard_of_end[kMostEnds];
  Batch batches[kMostQueues];

  // Changes each time round a ring, and is never that of a slot which has not been written.
  [[nodiscard]] constexpr bool lap_of(uint32_t place) const { return (place & ring_slots) == 0; }

  // There is a ring each way for each queue and end.
  [[nodiscard]] constexpr uint32_t departures(uint32_t queue, uint32_t shard) const {
    return queue * ends + shard;
  }
  [[nodiscard]] constexpr uint32_t arrivals(uint32_t queue, uint32_t shard) const {
    return departures(queues + queue, shard);
  }
};

inline constexpr uint32_t kSwitchAddresses = 4 * 256;
inline constexpr uint32_t kBlankFramesGoTo = 253;  // from first_switch; no shard has that number
inline constexpr uint32_t kTunnelBytes = 32;
inline constexpr uint32_t kLabelBytes = 4;
inline constexpr uint32_t kInnerIpAt = 8 + 14;
inline constexpr uint32_t kMplsInUdpPort = 6635;
inline constexpr uint32_t kEtherMpls = 0x8847;

[[gnu::always_inline]] constexpr uint32_t inner_ether_type(const uint8_t* datagram) {
  return datagram[kInnerIpAt - 2] << 8 | datagram[kInnerIpAt - 1];
}

// The destination port of the UDP packet in a VXLAN datagram, also under a bare label, or zero. It reads
// kLeastDatagramBytes.
[[gnu::always_inline]] constexpr uint32_t inner_udp_port(const uint8_t* datagram) {
  constexpr uint8_t kHasVni = 8;
  constexpr uint8_t kUdp = 17;
  const uint8_t* ip = datagram + kInnerIpAt;
  uint32_t ether_type = inner_ether_type(datagram);
  if (datagram[0] != kHasVni) return 0;
  if (ether_type == kEtherMpls) {
    ip += kLabelBytes;
    ether_type = ip[0] >> 4 == 4 ? 0x0800 : 0x86dd;
  }
  if (ether_type == 0x0800 && ip[9] == kUdp) return ip[22] << 8 | ip[23];
  return ether_type == 0x86dd && ip[6] == kUdp ? ip[42] << 8 | ip[43] : 0;
}

// Between the Ethernet header and the customer's packet.
[[gnu::always_inline]] constexpr uint32_t backbone_bytes(const uint8_t* datagram) {
  if (inner_ether_type(datagram) == kEtherMpls) return kLabelBytes;
  return inner_udp_port(datagram) == kMplsInUdpPort ? kTunnelBytes : 0;
}

[[gnu::always_inline]] constexpr bool holds_data_packet(const uint8_t* datagram) {
  constexpr uint32_t kDiscardPort = 9;
  const uint32_t port = inner_udp_port(datagram);
  return port == kDiscardPort || port == kMplsInUdpPort;
}

}  // namespace perch::lab::card
