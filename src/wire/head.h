#pragma once

// The records by which a host forwards a frame that stays at its gate. io/datapath/parking.h says how that
// works.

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

  // With no bytes: the host keeps the packet, and asks to be granted it; or it leaves that to the owner.
  static constexpr Splice keeping(Ticket ticket) { return {ticket, 1, 1}; }
  static constexpr Splice deferring(Ticket ticket) { return {ticket, 2, 2}; }
  bool operator==(const Splice&) const = default;
};

// In the record of a keeping splice: even once it is granted, the packet leaves by this gate only as a
// sequel. Earlier builds do not do that, and give no port.
inline constexpr Port kAlwaysSequel{Vni{}, {1}};

// In the record of a deferring splice. IPv6 is folded, and neighbours that collide only share their room.
inline Port next_hop_as_port(Vni circuit, const IpAddress& neighbour) {
  Port port{circuit, {}};
  for (Reader in(neighbour.bytes()); !in.empty();) port.via.value ^= in.u32();
  return port;
}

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
inline Splice read_splice(Reader& in) { return {Ticket{in.u32()}, in.u8(), in.u16()}; }

}  // namespace perch::wire
