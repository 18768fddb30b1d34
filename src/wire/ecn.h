#pragma once

// The traffic class of a packet in a tunnel. On the way in, it is copied to the outer header. On the way out,
// the inner DSCP stays, and a congestion mark passes inward (RFC 6040).

#include "wire/ip.h"

namespace perch::wire {

// The last two bits of the traffic class (RFC 3168, 5).
enum class Ecn : uint8_t { not_ect, ect_1, ect_0, ce };

constexpr Ecn ecn_of(uint8_t traffic_class) { return static_cast<Ecn>(traffic_class & 3); }
constexpr uint8_t with_ecn(uint8_t traffic_class, Ecn ecn) { return (traffic_class & 0xfc) | raw(ecn); }

// The outer traffic class of a customer's packet. Network control (CS6 and above) is not the customer's to
// claim: a flood in that class would starve every other customer's BGP and BFD.
constexpr uint8_t transit_class(uint8_t inner) {
  return inner < kNetworkControl ? inner : with_ecn(0, ecn_of(inner));
}

// The traffic class with which the inner packet goes on (RFC 6040, 4.2). Nothing if it must be dropped, as
// its sender would not understand a mark.
constexpr std::optional<uint8_t> decapsulated_class(uint8_t outer, uint8_t inner) {
  if (ecn_of(outer) == Ecn::ce)
    return ecn_of(inner) == Ecn::not_ect ? std::nullopt : std::optional(with_ecn(inner, Ecn::ce));
  return ecn_of(outer) == Ecn::ect_1 && ecn_of(inner) == Ecn::ect_0 ? with_ecn(inner, Ecn::ect_1) : inner;
}

// Whether that outer header leaves every inner packet as it is.
constexpr bool is_unmarked(uint8_t outer) {
  return ecn_of(outer) == Ecn::not_ect || ecn_of(outer) == Ecn::ect_0;
}

// From the first two bytes of a packet of either version.
inline uint8_t traffic_class_of(Bytes packet) {
  return packet[0] >> 4 == 6 ? static_cast<uint8_t>(load_be<uint16_t>(packet.data()) >> 4) : packet[1];
}

// In a packet that has been parsed.
inline void set_traffic_class(MutableBytes packet, uint8_t traffic_class) {
  const auto before = load_be<uint16_t>(packet.data());
  if (packet[0] >> 4 == 6) return store_be<uint16_t>(packet.data(), (before & 0xf00f) | traffic_class << 4);
  packet[1] = traffic_class;
  const auto after = load_be<uint16_t>(packet.data());
  store_be(&packet[10], update_checksum(load_be<uint16_t>(&packet[10]), before, after));
}

}  // namespace perch::wire
