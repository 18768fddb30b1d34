#pragma once

#include <unistd.h>

#include "base/address.h"

namespace perch::test {

// A loopback address that no other running test has, so that any port on it is free. `index` is 0 to 2.
inline Ipv4Address own_address(uint32_t index = 0) {
  constexpr uint32_t kLoopback = 127u << 24;
  return {kLoopback | static_cast<uint32_t>(getpid()) << 2 | index};
}

}  // namespace perch::test
