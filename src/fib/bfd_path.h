#pragma once

// A BFD packet that is just like the session's last needs only its time noted. User space has checked that
// one in full, and made a record of it; see io/bfd/README.md.

#include "fib/packet.h"

namespace perch::fib {

// All that tells one BFD packet from another. Its UDP checksum covers nothing else that matters.
struct BfdSample {
  u64 vni;
  u64 sender;  // see sender_word()
  Key destination;
  u64 port_and_size;  // of UDP; and whether the TTL is the highest
  u64 control[3];

  [[nodiscard]] PERCH_FIB_INLINE Key key() const { return ipv4_key(control[1] >> 32); }  // Your Discriminator

  [[nodiscard]] PERCH_FIB_INLINE bool is_like(const BfdSample& other) const {
    return ((vni ^ other.vni) | (sender ^ other.sender) | (destination.high ^ other.destination.high) |
            (destination.low ^ other.destination.low) | (port_and_size ^ other.port_and_size) |
            (control[0] ^ other.control[0]) | (control[1] ^ other.control[1]) |
            (control[2] ^ other.control[2])) == 0;
  }
};

struct BfdRecord {
  BfdSample sample;

  // Written by all lanes.
  Nanos heard_at;
  u64 packets;
};

// For a packet whose IP header has been parsed. False if it cannot be such a one.
template <class Frame>
PERCH_FIB_INLINE bool read_bfd(const Frame& frame, const Packet& p, BfdSample& sample) {
  constexpr u32 kUdpBytes = 8 + sizeof(BfdSample::control);
  if (p.protocol != kUdp || (p.is_fragment | p.is_from_backbone) != 0 || p.extension_headers != 0 ||
      p.transport_at + kUdpBytes != p.packet_at + p.packet_bytes)
    return false;
  const u8* udp = frame.template peek<kUdpBytes>(p.transport_at);
  if (udp == nullptr) return false;
  sample = {p.vni,
            sender_word(p.source_mac, p.via),
            p.destination,
            get<u32>(udp + 2) | (u64{p.ttl} + 1) >> 8 << 32,
            {get<u64>(udp + 8), get<u64>(udp + 16), get<u64>(udp + 24)}};
  return true;
}

// Whether the packet has been taken.
template <class Memory, class Frame>
PERCH_FIB_INLINE bool take_bfd(const Memory& memory, const Frame& frame, const Packet& p) {
  BfdSample sample;
  if (!read_bfd(frame, p, sample)) return false;
  const Ref found = find(memory, memory.template at<VrfRecord>(p.vrf).bfd_sessions, sample.key());
  BfdRecord& record = memory.template at<BfdRecord>(found);
  if (found == 0 || !sample.is_like(record.sample)) return false;
  __sync_lock_test_and_set(&record.heard_at, p.now);
  __sync_fetch_and_add(&record.packets, 1);
  return true;
}

}  // namespace perch::fib
