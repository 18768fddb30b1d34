#pragma once

// Keeps a customer's BFD sessions up while its gate has lost the owner and the standby together.
//
// Only a new term can then give the customer an owner (rule 8), on this side of a partition or on the other,
// and that may take an election. So while the gate still has its lease, it repeats the owner's last BFD
// packets with a larger multiplier, which takes effect at once (RFC 5880, 6.8.12). The next owner's first
// packet restores the detection time.

#include <map>

#include <absl/functional/function_ref.h>

#include "base/time.h"
#include "wire/bfd.h"

namespace perch::io {

class BfdGrace {
 public:
  static constexpr Duration kLength = 3s;

  static uint8_t multiplier_for(Duration interval, uint8_t usual) {
    return static_cast<uint8_t>(std::clamp<int64_t>(kLength / interval, usual, UINT8_MAX));
  }

  // The rest is for an owner of release 0.2.1, which runs BFD itself; otherwise see io/bfd/bfd_engine.h.

  // For each BFD packet of the owner's.
  void note_sent(Time now, const wire::Frame& frame);

  // Call while the customer awaits a leader. Returns when to call it again.
  Time poll(Time now, absl::FunctionRef<void(const wire::Frame&)> send);

 private:
  struct Session {
    wire::Hop hop;
    IpAddress source;
    IpAddress destination;
    uint16_t port = 0;
    wire::BfdPacket control;
    Time sent_at{};
    Duration gap{};  // between its last two periodic packets
  };

  std::map<uint32_t, Session> sessions_;  // by our discriminator
  Time sweep_at_{};
  Time repeat_at_{};
};

}  // namespace perch::io
