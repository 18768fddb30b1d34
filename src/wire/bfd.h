#pragma once

// BFD control packets (RFC 5880, 4.1), sent over a single hop (RFC 5881) or several (RFC 5883).

#include "base/time.h"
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

  bool operator==(const BfdPacket&) const = default;
};

// One end's.
struct BfdTimers {
  uint32_t desired_tx_us = 0;
  uint32_t required_rx_us = 0;

  bool operator==(const BfdTimers&) const = default;
};

// The rules of RFC 5880, 6.8.4 and 6.8.7, for the end that has the timers `own` in force, and has `heard`
// that from the other.

inline Duration bfd_interval(const BfdTimers& own, const BfdPacket& heard) {
  return std::max({own.desired_tx_us, heard.required_rx_us, 1000u}) * 1us;
}

inline Duration bfd_detection_time(const BfdTimers& own, const BfdPacket& heard) {
  return heard.multiplier * (std::max(own.required_rx_us, heard.desired_tx_us) * 1us);
}

// Between two periodic packets, in percent of the interval.
inline constexpr int kShortestBfdGap = 75;
constexpr int longest_bfd_gap(uint8_t own_multiplier) { return own_multiplier == 1 ? 90 : 100; }

inline bool wants_periodic_packets(const BfdPacket& said, const BfdPacket& heard) {
  const bool is_silenced =
      heard.demand && heard.state == BfdState::up && said.state == BfdState::up && !said.poll;
  return heard.required_rx_us != 0 && !is_silenced;
}

inline BfdPacket as_final(BfdPacket packet) {
  packet.poll = false;
  packet.final = true;
  return packet;
}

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
