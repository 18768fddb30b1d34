#pragma once

// The route distinguishers and route targets that controllers hand out. Each holds its site's number, so
// sites need not ask each other. The top bit keeps them clear of those that operators choose by hand.

#include "config/site.h"

namespace perch::config {

inline constexpr int kSerialBits = 23;
inline constexpr uint32_t kMaxSerial = (1 << kSerialBits) - 1;

// The six bytes that an RD of type 0 and a route target have in common.
constexpr uint64_t as_and_number(Asn asn, uint8_t site_number, uint32_t serial) {
  return uint64_t{in_two_bytes(asn)} << 32 | 1u << 31 | uint32_t{site_number} << kSerialBits |
         (serial & kMaxSerial);
}

// Whether that site has handed it out, or may.
constexpr bool is_in_range_of(RouteDistinguisher rd, Asn asn, uint8_t site_number) {
  return raw(rd) >> kSerialBits == as_and_number(asn, site_number, 0) >> kSerialBits;
}

}  // namespace perch::config
