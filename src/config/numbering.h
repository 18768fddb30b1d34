#pragma once

// The route distinguishers that controllers hand out. Each holds its sandbox's address, so sites need not ask
// each other. Those of format 4, which customers keep, hold the site's number instead.

#include "config/site.h"

namespace perch::config {

inline constexpr int kSerialBits = 23;
inline constexpr uint32_t kMaxSerial = (1 << kSerialBits) - 1;

// An RD of type 0.
constexpr uint64_t as_and_number(Asn asn, uint8_t site_number, uint32_t serial) {
  return uint64_t{in_two_bytes(asn)} << 32 | 1u << 31 | uint32_t{site_number} << kSerialBits |
         (serial & kMaxSerial);
}

// An RD of type 1 (RFC 4364, 4.2), which is unique because the sandbox's address is.
constexpr RouteDistinguisher rd_by_address(Ipv4Address address, uint16_t number) {
  return RouteDistinguisher{uint64_t{1} << 48 | uint64_t{address.value} << 16 | number};
}

// The number of the site, among those with that AS, that has handed it out or may.
constexpr std::optional<uint8_t> issuer_of(RouteDistinguisher rd, Asn asn) {
  const auto number = static_cast<uint8_t>(raw(rd) >> kSerialBits);
  const bool is_in_range = raw(rd) >> kSerialBits == as_and_number(asn, number, 0) >> kSerialBits;
  return is_in_range ? std::optional(number) : std::nullopt;
}

}  // namespace perch::config
