#include "config/circuit_key_text.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace perch::config {

std::string describe(CircuitKey key) {
  std::string text = fmt::format("VNI {}", vni_of(key));
  if (vlan_of(key) != 0) text += fmt::format(" VLAN {}", vlan_of(key));
  if (inner_vlan_of(key) != 0) text += fmt::format(".{}", inner_vlan_of(key));
  return vlan_protocol_of(key) == VlanProtocol::dot1ad ? text + " (dot1ad)" : text;
}

void add_circuit_key(nlohmann::json& row, CircuitKey key) {
  row["vni"] = vni_of(key);
  if (vlan_of(key) != 0) row["vlan"] = vlan_of(key);
  if (inner_vlan_of(key) != 0) row["inner_vlan"] = inner_vlan_of(key);
  if (vlan_protocol_of(key) == VlanProtocol::dot1ad) row["vlan_protocol"] = "dot1ad";
}

CircuitKey circuit_key_in(const nlohmann::json& row) {
  const auto number = [&row](const char* name) {
    return row.contains(name) && row[name].is_number_unsigned() ? row[name].get<uint32_t>() : 0;
  };
  const bool is_dot1ad = row.contains("vlan_protocol") && row["vlan_protocol"] == "dot1ad";
  return circuit_key(number("vni"), number("vlan") & kVlanMask, number("inner_vlan") & kVlanMask,
                     is_dot1ad ? VlanProtocol::dot1ad : VlanProtocol::dot1q);
}

}  // namespace perch::config
