#pragma once

// A router can put tags of its own on its frames, behind those that its switch adds. So whoever has an
// untagged circuit can send on every VLAN of its VNI, and whoever has a VLAN on every inner VLAN of that. Two
// circuits overlap if one encloses the other in this way, and then only one customer may have both.

#include <array>
#include <utility>

#include "base/circuit_key.h"

namespace perch::controller {

// Puts each circuit just before those that it encloses. Many switches take both kinds of outer tag alike, so
// the VlanProtocol is left out.
constexpr uint64_t nesting_order(CircuitKey key) {
  return uint64_t{vni_of(key)} << 24 | uint64_t{vlan_of(key)} << 12 | inner_vlan_of(key);
}

constexpr CircuitKey from_nesting_order(uint64_t order) {
  return circuit_key(static_cast<uint32_t>(order >> 24), order >> 12 & kVlanMask, order & kVlanMask);
}

// The first and last nesting_order() of each run of circuits that overlap that one, which is among them.
constexpr std::array<std::pair<uint64_t, uint64_t>, 3> overlapping(CircuitKey key) {
  const uint32_t vni = vni_of(key);
  const auto or_last = [](uint16_t vlan) { return vlan == 0 ? kVlanMask : vlan; };
  const uint64_t untagged = nesting_order(circuit_key(vni));
  const uint64_t outer = nesting_order(circuit_key(vni, vlan_of(key)));
  const uint64_t last = nesting_order(circuit_key(vni, or_last(vlan_of(key)), or_last(inner_vlan_of(key))));
  return {{{untagged, untagged}, {outer, outer}, {nesting_order(key), last}}};
}

}  // namespace perch::controller
