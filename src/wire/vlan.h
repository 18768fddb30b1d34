#pragma once

// VLAN tags (IEEE 802.1Q), which follow a frame's two addresses. Kernel programs include this file too, so it
// takes and gives those eight bytes as one number, in network order.

#include "base/circuit_key.h"

namespace perch::wire {

inline constexpr uint32_t kTagsAt = 12;
inline constexpr uint16_t kDot1qType = 0x8100;
inline constexpr uint16_t kDot1adType = 0x88a8;

// No shorter frame is searched for tags: it could hold no packet behind them.
inline constexpr uint32_t kLeastTaggedBytes = kTagsAt + 2 * kVlanTagBytes + sizeof(uint16_t);

struct Tags {
  CircuitKey circuit;
  uint32_t bytes;  // to take off the frame
};

// A tag with VLAN 0 only carries a priority. It is taken off, and ends the search, as does a second tag. So
// any further tag stays in the frame, which no sandbox then forwards.
[[gnu::always_inline]] constexpr Tags parse_tags(uint32_t vni, uint64_t after_addresses) {
  const uint64_t type = after_addresses >> 48;
  if (type != kDot1qType && type != kDot1adType) return {circuit_key(vni), 0};
  const uint16_t vlan = after_addresses >> 32 & kVlanMask;
  if (vlan == 0) return {circuit_key(vni), kVlanTagBytes};
  const VlanProtocol protocol = type == kDot1adType ? VlanProtocol::dot1ad : VlanProtocol::dot1q;
  if ((after_addresses >> 16 & 0xffff) != kDot1qType)
    return {circuit_key(vni, vlan, 0, protocol), kVlanTagBytes};
  return {circuit_key(vni, vlan, after_addresses & kVlanMask, protocol), 2 * kVlanTagBytes};
}

// The first tag_bytes_of() the circuit are to be sent. Their priority is the IP precedence of the VXLAN
// datagram, so that the Ethernet beyond the switch can keep the classes apart.
constexpr uint64_t tags_for(CircuitKey circuit, uint8_t outer_class) {
  const uint64_t type = vlan_protocol_of(circuit) == VlanProtocol::dot1ad ? kDot1adType : kDot1qType;
  const uint64_t priority = uint64_t{outer_class} >> 5 << 13;
  return (type << 16 | priority | vlan_of(circuit)) << 32 | uint64_t{kDot1qType} << 16 | priority |
         inner_vlan_of(circuit);
}

}  // namespace perch::wire
