#pragma once

// What a Card shares with its program in the kernel. Addresses and ports are in host byte order.

#include <stdint.h>

namespace perch::lab::card {

// Of a VXLAN datagram: all the headers of a data packet, and its stamp. The rest of it is zeros.
inline constexpr uint32_t kHeadBytes = 120;
inline constexpr uint32_t kLeastDatagramBytes = 72;
inline constexpr uint32_t kMostDatagramBytes = 1600;

inline constexpr uint32_t kMostQueues = 64;
inline constexpr uint32_t kMostCpus = 4096;
inline constexpr uint32_t kMostInBatch = 512;

struct Slot {
  uint64_t arrived_ns;
  uint32_t sequence;  // of an arrival: its place in the ring plus one, written last
  uint32_t switch_address;
  uint32_t bytes;  // of the whole datagram
  uint16_t source_port;
  uint16_t is_labelled;
  uint8_t head[kHeadBytes];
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
  uint32_t queues;
  uint32_t ring_slots;            // a power of two
  uint8_t last_queue[kMostCpus];  // that each CPU has run
  Batch batches[kMostQueues];

  // There is a ring each way for each queue and shard.
  [[nodiscard]] constexpr uint32_t departures(uint32_t queue, uint32_t shard) const {
    return queue * shards + shard;
  }
  [[nodiscard]] constexpr uint32_t arrivals(uint32_t queue, uint32_t shard) const {
    return departures(queues + queue, shard);
  }
};

inline constexpr uint32_t kSwitchAddresses = 4 * 256;
inline constexpr uint32_t kBlankFramesGoTo = 253;  // from first_switch; no shard has that number
inline constexpr uint32_t kLabelledBytes = 32;
inline constexpr uint32_t kInnerIpAt = 8 + 14;
inline constexpr uint32_t kMplsInUdpPort = 6635;

// The destination port of the UDP packet in a VXLAN datagram, or zero. It reads kLeastDatagramBytes.
[[gnu::always_inline]] constexpr uint32_t inner_udp_port(const uint8_t* datagram) {
  constexpr uint8_t kHasVni = 8;
  constexpr uint8_t kUdp = 17;
  const uint8_t* ip = datagram + kInnerIpAt;
  const uint32_t ether_type = ip[-2] << 8 | ip[-1];
  if (datagram[0] != kHasVni) return 0;
  if (ether_type == 0x0800 && ip[9] == kUdp) return ip[22] << 8 | ip[23];
  return ether_type == 0x86dd && ip[6] == kUdp ? ip[42] << 8 | ip[43] : 0;
}

[[gnu::always_inline]] constexpr bool holds_data_packet(const uint8_t* datagram) {
  constexpr uint32_t kDiscardPort = 9;
  const uint32_t port = inner_udp_port(datagram);
  return port == kDiscardPort || port == kMplsInUdpPort;
}

}  // namespace perch::lab::card
