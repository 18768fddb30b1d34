#pragma once

// How frames cross the underlay between switches and I/O nodes. Two kinds of datagram share one port:
//
//   plain (RFC 7348)   0x08, 3 reserved bytes, VNI (3 bytes), 1 reserved byte, one frame
//   bundle             0x50, version, 2 reserved bytes, then for each frame: VNI (4 bytes), size (2), frame
//
// Zeros may follow the last frame of a bundle.
//
// A bundle's first byte lacks VXLAN's I flag, so a switch that knows nothing of bundles discards it.

#include "base/ids.h"
#include "base/reader.h"
#include "base/writer.h"
#include "wire/batcher.h"
#include "wire/frame.h"
#include "wire/padding.h"

namespace perch::wire {

inline constexpr size_t kVxlanHeaderBytes = 8;
inline constexpr uint8_t kVxlanValidVni = 0x08;

inline constexpr uint8_t kBundleMark = 0x50;
inline constexpr uint8_t kBundleVersion = 1;
inline constexpr std::array<uint8_t, 4> kBundleHeader{kBundleMark, kBundleVersion, 0, 0};
inline constexpr size_t kBundleEntryBytes = 6;

// Calls `on_frame(Vni, Bytes)` for each frame in a datagram of either kind. False if the datagram is
// malformed or of an unknown version; a bundle's frames before the fault have then been passed on. A frame
// may have any size, more than kMaxFrameBytes included, and still has its VLAN tags.
template <class OnFrame>
[[nodiscard]] bool for_each_frame(Bytes datagram, OnFrame&& on_frame) {
  Reader in(datagram);
  const uint8_t flags = in.u8();
  const uint8_t version = in.u8();
  in.skip(2);
  if ((flags & kVxlanValidVni) != 0) {
    const Vni vni{in.u32() >> 8};
    if (in.ok()) on_frame(vni, in.rest());
    return in.ok();
  }
  if (flags != kBundleMark || version != kBundleVersion) return false;
  while (has_entries(in)) {
    const Vni vni{in.u32()};
    if (raw(vni) != vni_of(vni)) return false;
    const Bytes frame = in.take(in.u16());
    if (in.ok()) on_frame(vni, frame);
  }
  return in.ok();
}

inline void write_vxlan(Writer& out, Vni vni) {
  out.u32(uint32_t{kVxlanValidVni} << 24);
  out.u32(vni_of(vni) << 8);
}

// Each of these returns the room for a frame of `size` bytes, its VLAN tags among them.

inline MutableBytes add_plain_frame(Batcher& batcher, Endpoint to, Vni vni, size_t size,
                                    uint8_t traffic_class = 0) {
  Writer out(batcher.add_datagram(to, kVxlanHeaderBytes + size, traffic_class));
  write_vxlan(out, vni);
  return out.extend(size);
}

// No bundle is longer than `limit`. A frame that fits in none goes as plain VXLAN, in its turn.
inline MutableBytes add_bundled_frame_within(size_t limit, Batcher& batcher, Endpoint to, Vni vni,
                                             size_t size, uint8_t traffic_class = 0) {
  if (kBundleHeader.size() + kBundleEntryBytes + size > std::min(limit, batcher.bundle_bytes()))
      [[unlikely]] {
    batcher.close_bundle(to, traffic_class);
    return add_plain_frame(batcher, to, vni, size, traffic_class);
  }
  Writer out(batcher.add_to_bundle(to, kBundleHeader, kBundleEntryBytes + size, limit, traffic_class));
  out.u32(vni_of(vni));
  out.u16(static_cast<uint16_t>(size));
  return out.extend(size);
}

inline MutableBytes add_bundled_frame(Batcher& batcher, Endpoint to, Vni vni, size_t size) {
  return add_bundled_frame_within(Batcher::kMaxDatagramBytes, batcher, to, vni, size);
}

}  // namespace perch::wire
