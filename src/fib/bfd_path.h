#pragma once

// A BFD packet that is just like the session's last needs only its time noted. User space has checked that
// one in full, and made a record of it; see io/bfd/README.md.

#include "fib/rewrite.h"

namespace perch::fib {

// All that tells one BFD packet from another. Its UDP checksum covers nothing else that matters.
struct BfdSample {
  u64 vni;
  u64 sender;  // see sender_word()
  Key destination;
  u64 port_and_size;  // of UDP; and whether the TTL is the highest
  u64 control[3];

  [[nodiscard]] PERCH_FIB_INLINE Key key() const { return ipv4_key(control[1] >> 32); }  // Your Discriminator

  // All but its diagnostic, its Poll, Final and Demand bits, its multiplier and its timers.
  [[nodiscard]] PERCH_FIB_INLINE bool is_of_session(const BfdSample& other) const {
    constexpr u64 kFixedBits = 0xe0c5'00ff'ffff'ffff;
    return ((vni ^ other.vni) | (sender ^ other.sender) | (destination.high ^ other.destination.high) |
            (destination.low ^ other.destination.low) | (port_and_size ^ other.port_and_size) |
            ((control[0] ^ other.control[0]) & kFixedBits) | (control[1] ^ other.control[1]) >> 32) == 0;
  }

  [[nodiscard]] PERCH_FIB_INLINE bool says_the_same(const BfdSample& other) const {
    return ((control[0] ^ other.control[0]) | (control[1] ^ other.control[1]) |
            (control[2] ^ other.control[2])) == 0;
  }
};

// The gate's own packet, from its IP header on.
struct BfdReply {
  static constexpr u32 kWords = (kIpv6Bytes + 8 + sizeof(BfdSample::control)) / sizeof(u32);
  static constexpr u32 kIpv4Words = kWords - (kIpv6Bytes - kIpv4Bytes) / sizeof(u32);

  u32 words[kWords];
  u64 way;  // as in Adjacency; zero if only user space may send
  Nanos least_gap;
};

struct BfdRecord {
  BfdSample sample;
  BfdReply reply;

  // Written by all lanes.
  Nanos heard_at;
  u64 packets;
  Nanos reply_from;  // by then user space should have sent its next packet
};

template <u32 kWords>
PERCH_FIB_INLINE void write_reply(u8* ip, const BfdReply& reply) {
  for (u32 i = 0; i < kWords; ++i) put<u32>(ip + i * sizeof(u32), reply.words[i]);
}

// For a packet whose IP header has been parsed. False if it cannot be such a one.
template <class Frame>
PERCH_FIB_INLINE bool read_bfd(const Frame& frame, const Packet& p, BfdSample& sample) {
  constexpr u32 kUdpBytes = 8 + sizeof(BfdSample::control);
  if (p.protocol != kUdp || (p.is_fragment | p.is_from_backbone) != 0 || p.extension_headers != 0 ||
      p.packet_bytes != (p.is_ipv6 != 0 ? kIpv6Bytes : kIpv4Bytes) + kUdpBytes ||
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

// The BfdRecord that is to take the packet, or zero. A packet with news is for user space, unless the thread
// is late and a reply is due. The peer then repeats its news.
template <class Memory, class Frame>
PERCH_FIB_INLINE Ref find_bfd(const Memory& memory, const Frame& frame, const Packet& p) {
  BfdSample sample;
  if (!read_bfd(frame, p, sample)) return 0;
  const Ref found = find(memory, memory.template at<VrfRecord>(p.vrf).bfd_sessions, sample.key());
  const BfdRecord& record = memory.template at<BfdRecord>(found);
  if (found == 0 || !sample.is_of_session(record.sample)) return 0;
  const bool is_reply_due = record.reply.way != 0 && p.now >= once(record.reply_from);
  return is_reply_due || sample.says_the_same(record.sample) ? found : 0;
}

}  // namespace perch::fib
