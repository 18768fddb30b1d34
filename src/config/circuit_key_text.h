#pragma once

// A circuit's VNI and tags as operators see them.

#include <string>

#include <nlohmann/json_fwd.hpp>

#include "base/circuit_key.h"

namespace perch::config {

// Such as "VNI 100", "VNI 100 VLAN 7" or "VNI 100 VLAN 7.20 (dot1ad)".
std::string describe(CircuitKey key);

// As in the config: `vni`, and those of `vlan`, `inner_vlan` and `vlan_protocol` that the circuit has.
void add_circuit_key(nlohmann::json& row, CircuitKey key);
CircuitKey circuit_key_in(const nlohmann::json& row);

}  // namespace perch::config
