#pragma once

// The records by which a host forwards a frame that stays at its gate. Only gates of release 0.2.1 send
// heads.

#include "base/ids.h"
#include "base/reader.h"
#include "base/writer.h"
#include "wire/frame.h"

namespace perch::wire {

// Gate to host. The first bytes of the frame follow, or all of them.
struct Head {
  static constexpr size_t kBytes = 7;

  Ticket ticket{};
  uint8_t series = 0;  // changes at each recall
  uint16_t frame_bytes = 0;
};

// Host to gate: send the bytes that follow, and then those of the parked frame in [from, to). If no bytes
// follow, nothing is sent, and the frame is done with.
struct Splice {
  static constexpr size_t kBytes = 7;

  Ticket ticket{};
  uint8_t from = 0;
  uint16_t to = 0;
};

inline void write(Writer& out, const Head& head) {
  Writer fields(out.extend(Head::kBytes));
  fields.u32(raw(head.ticket));
  fields.u8(head.series);
  fields.u16(head.frame_bytes);
}

inline void write(Writer& out, const Splice& splice) {
  Writer fields(out.extend(Splice::kBytes));
  fields.u32(raw(splice.ticket));
  fields.u8(splice.from);
  fields.u16(splice.to);
}

inline Head read_head(Reader& in) { return {Ticket{in.u32()}, in.u8(), in.u16()}; }

}  // namespace perch::wire
