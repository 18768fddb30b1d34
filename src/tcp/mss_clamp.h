#pragma once

// Lowers the MSS that a SYN offers, as a router before a tunnel does. An MD5 signature does not cover options
// (RFC 2385, 2.0), so it stays valid.

#include "base/bytes.h"

namespace perch::tcp {

// Whether the Ethernet frame holds a SYN whose MSS is too large for packets of `mtu` bytes.
[[nodiscard]] bool exceeds_mss(Bytes frame, size_t mtu);

// Changes nothing unless exceeds_mss().
void clamp_mss(MutableBytes frame, size_t mtu);

}  // namespace perch::tcp
