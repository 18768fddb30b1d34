#pragma once

// BFD control packets (RFC 5880, 4.1), sent over a single hop (RFC 5881) or several (RFC 5883).

#include "wire/ip_frame.h"

namespace perch::wire {

inline constexpr uint16_t kBfdPort = 3784;
inline constexpr uint16_t kMultihopBfdPort = 4784;

enum class BfdState : uint8_t { admin_down, down, init, up };

enum class BfdDiagnostic : uint8_t {
  none = 0,
  detection_time_expired = 1,
  neighbour_signalled_down = 3,
  administratively_down = 7,
};

struct BfdPacket {
  BfdState state = BfdState::down;
  BfdDiagnostic diagnostic = BfdDiagnostic::none;
  bool poll = false;
  bool final = false;
  bool demand = false;
  uint8_t multiplier = 0;
  uint32_t my_discriminator = 0;
  uint32_t your_discriminator = 0;
  uint32_t desired_tx_us = 0;
  uint32_t required_rx_us = 0;
};

// Makes the checks that need no session (RFC 5880, 6.8.6; RFC 5881, 5). Authentication is not supported.
std::optional<BfdPacket> parse_bfd(const IpPacket& packet, uint16_t port = kBfdPort);

// Of a UDP payload that has yet to be checked. Zero if it is too short.
inline uint32_t your_discriminator_in(Bytes payload) {
  Reader in(payload);
  in.skip(8);
  return in.u32();
}

void add_bfd_frame(FrameSink& sink, const Hop& hop, const IpAddress& source, const IpAddress& destination,
                   const BfdPacket& packet, uint16_t port = kBfdPort);

}  // namespace perch::wire
