#pragma once

// What a router makes of a packet that it cannot send on as it is: fragments, or an ICMP error.

#include <absl/functional/function_ref.h>

#include "wire/icmp.h"

namespace perch::wire {

bool may_fragment(const IpPacket& packet, size_t mtu);

// Each fragment has the packet's `traffic_class` and `ttl`. `room_for` one is filled before the next call.
void write_fragments(const IpPacket& packet, size_t mtu, absl::FunctionRef<MutableBytes(size_t)> room_for);

bool deserves_error(const IpPacket& packet);

// It points into the packet.
IcmpMessage error_for(const IpPacket& packet, const IcmpMeaning& meaning, size_t mtu);

}  // namespace perch::wire
