#pragma once

// Owner to a new gate, as a `granted` record: an earlier gate has granted it the frame that follows, whose
// packet still waits for a neighbour. See io/datapath/granted_frames.h.

#include "base/reader.h"
#include "base/writer.h"
#include "wire/frame.h"

namespace perch::wire {

struct WaitingCopy {
  static constexpr size_t kBytes = 4;

  // As far as can be from the first tickets that a gate gives out itself.
  static constexpr uint32_t kFirstTicket = 1U << 31;

  uint16_t number = 0;
  uint16_t age_ms = 0;

  // By which the owner's sequels will name it.
  [[nodiscard]] Ticket ticket() const { return Ticket{kFirstTicket + number}; }
  static bool has(Ticket ticket) { return raw(ticket) - kFirstTicket <= UINT16_MAX; }
};

inline void write(Writer& out, const WaitingCopy& copy) {
  out.u16(copy.number);
  out.u16(copy.age_ms);
}

inline WaitingCopy read_waiting_copy(Reader& in) { return {in.u16(), in.u16()}; }

}  // namespace perch::wire
