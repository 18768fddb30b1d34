#pragma once

// Inside Perch no frame has VLAN tags: they are part of its Port. A gate takes them off as a frame arrives,
// and puts them on as it leaves, so no host can choose them.

#include <cstring>

#include "base/reader.h"
#include "base/writer.h"
#include "wire/frame.h"
#include "wire/vlan.h"

namespace perch::wire {

// For a frame as it came in VXLAN.
inline Tags tags_in(const Frame& frame) {
  if (frame.bytes.size() < kLeastTaggedBytes) return {frame.port.vni, 0};
  return parse_tags(vni_of(frame.port.vni), load_be<uint64_t>(&frame.bytes[kTagsAt]));
}

// If the frame has tags, they move to its port, and its bytes to `copy`.
inline void remove_tags(Frame& frame, Buffer& copy) {
  const Tags tags = tags_in(frame);
  if (tags.bytes == 0) return;
  copy.assign(frame.bytes.begin() + tags.bytes, frame.bytes.end());
  std::memcpy(copy.data(), frame.bytes.data(), kTagsAt);
  frame.port.vni = tags.circuit;
  frame.bytes = copy;
}

// The untagged frame has been written to `room`, behind tag_bytes_of() the circuit.
inline void insert_tags(MutableBytes room, CircuitKey circuit, uint8_t outer_class = 0) {
  const size_t bytes = tag_bytes_of(circuit);
  if (bytes == 0) return;
  std::memmove(room.data(), &room[bytes], kTagsAt);
  const uint64_t tags = tags_for(circuit, outer_class);
  store_be(&room[kTagsAt], static_cast<uint32_t>(tags >> 32));
  if (bytes > kVlanTagBytes) store_be(&room[kTagsAt + kVlanTagBytes], static_cast<uint32_t>(tags));
}

inline Buffer with_tags(Bytes frame, CircuitKey circuit, uint8_t outer_class = 0) {
  Buffer tagged(tag_bytes_of(circuit));
  append(tagged, frame);
  insert_tags(tagged, circuit, outer_class);
  return tagged;
}

}  // namespace perch::wire
