#pragma once

// What tells one circuit from another on the wire: a VNI, and none, one or two VLAN tags inside it. Kernel
// programs include this file too, so it uses no C++ library.

#include <stdint.h>  // NOLINT(modernize-deprecated-headers)

namespace perch {

// From the lowest bit up: the VNI (24 bits), the outer VLAN (12), the inner VLAN (12) and the outer tag's
// VlanProtocol. A VLAN of zero is no tag, so an untagged circuit's key is its VNI. Unique in its site.
enum class CircuitKey : uint64_t {};
using Vni = CircuitKey;  // so a field named `vni` holds the circuit's tags too

// The outer tag's EtherType: 0x8100 or 0x88a8. An inner tag always has the first.
enum class VlanProtocol : uint8_t { dot1q, dot1ad };

inline constexpr uint16_t kVlanMask = 0xfff;
inline constexpr uint32_t kVlanTagBytes = 4;

constexpr CircuitKey circuit_key(uint32_t vni, uint16_t vlan = 0, uint16_t inner_vlan = 0,
                                 VlanProtocol protocol = VlanProtocol::dot1q) {
  return CircuitKey{static_cast<uint64_t>(protocol) << 48 | uint64_t{inner_vlan} << 36 |
                    uint64_t{vlan} << 24 | vni};
}

constexpr uint32_t vni_of(CircuitKey key) { return static_cast<uint64_t>(key) & 0xffffff; }
constexpr uint16_t vlan_of(CircuitKey key) { return static_cast<uint64_t>(key) >> 24 & kVlanMask; }
constexpr uint16_t inner_vlan_of(CircuitKey key) { return static_cast<uint64_t>(key) >> 36 & kVlanMask; }
constexpr VlanProtocol vlan_protocol_of(CircuitKey key) {
  return static_cast<VlanProtocol>(static_cast<uint64_t>(key) >> 48 & 1);
}

// What its tags add to each frame.
constexpr uint32_t tag_bytes_of(CircuitKey key) {
  return vlan_of(key) == 0 ? 0 : inner_vlan_of(key) == 0 ? kVlanTagBytes : 2 * kVlanTagBytes;
}

}  // namespace perch
