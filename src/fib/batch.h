#pragma once

// The fast path in user space, for a group of frames of any customers.
//
// A packet reads a dozen records, of which each names the next, and with many customers few are in the cache.
// So each step is taken for 32 frames before the next is, and the waits for memory overlap.

#include "fib/arena.h"
#include "fib/packet.h"

namespace perch::fib {

struct UserFrame {
  Bytes bytes;

  template <u32 N>
  [[nodiscard]] const u8* peek(u32 offset) const {
    return offset + N <= bytes.size() ? bytes.data() + offset : nullptr;
  }
  [[nodiscard]] bool has_sound_udp_checksum(u32 ip_at, u32 udp_bytes) const;
};

// Gives frames and takes them back, both in order. It must not change the tables meanwhile.
class Batch {
 public:
  virtual ~Batch() = default;

  // Fills in the first part of a zeroed packet, whose frame has lost its tags. If it sets `in`, that is not
  // looked for. If it sets `vrf`, any other customer's frame is punted.
  virtual UserFrame begin(size_t index, Packet& packet) = 0;

  // A frame that is not `in_transit` has been punted before anything was counted or charged for it.
  virtual void end(size_t index, UserFrame frame, const Packet& packet, bool in_transit) = 0;
};

// As decide() for each in turn.
void decide_batch(Memory memory, size_t size, Batch& batch);

// After Verdict::send. The frame is yet to get its tags.
inline size_t sent_frame_bytes(const Packet& packet) {
  return link_header_bytes(packet) + packet.packet_bytes;
}
void write_sent_frame(UserFrame received, const Packet& packet, MutableBytes room);

}  // namespace perch::fib
