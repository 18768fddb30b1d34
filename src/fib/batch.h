#pragma once

// The fast path in user space, for a group of frames of any customers.
//
// A packet reads a dozen records, of which each names the next, and with many customers few are in the cache.
// So each step is taken for the whole group before the next is, and the waits for memory overlap.

#include "fib/arena.h"
#include "fib/packet.h"

namespace perch::fib {

inline constexpr size_t kMaxBatch = 32;

struct UserFrame {
  Bytes bytes;

  template <u32 N>
  [[nodiscard]] const u8* peek(u32 offset) const {
    return offset + N <= bytes.size() ? bytes.data() + offset : nullptr;
  }
  [[nodiscard]] bool has_sound_udp_checksum(u32 ip_at, u32 udp_bytes) const;
};

// As decide() for each in turn, but their tags have been taken off. A packet whose `in` is set is not
// classified again.
void decide_batch(Memory memory, std::span<const UserFrame> frames, std::span<Packet> packets);

// After Verdict::send. The frame is yet to get its tags.
inline size_t sent_frame_bytes(const Packet& packet) {
  return link_header_bytes(packet) + packet.packet_bytes;
}
void write_sent_frame(UserFrame received, const Packet& packet, MutableBytes room);

}  // namespace perch::fib
