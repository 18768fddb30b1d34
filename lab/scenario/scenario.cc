#include "lab/scenario/scenario.h"

#include <array>

namespace perch::lab {

uint32_t count_of(const FleetSpec& fleet, Role role) {
  const std::array<uint32_t, 5> counts{fleet.controllers, fleet.io_nodes, fleet.hosts, kReflectors, 1};
  return counts[static_cast<size_t>(role)];
}

uint32_t rack_count(const FleetSpec& fleet) {
  return fleet.racks != 0 ? fleet.racks : fleet.hosts + fleet.io_nodes + fleet.controllers;
}

uint32_t rack_of(const FleetSpec& fleet, NodeName node) {
  if (fleet.racks != 0) return node.number % fleet.racks;
  if (node.role == Role::host) return node.number;
  return fleet.hosts + (node.role == Role::io ? 0 : fleet.io_nodes) + node.number;
}

std::vector<NodeName> daemons_of(const FleetSpec& fleet) {
  std::vector<NodeName> nodes;
  for (uint32_t site = 0; site < fleet.sites; ++site) {
    for (const Role role : {Role::controller, Role::io, Role::host}) {
      for (uint32_t number = 0; number < count_of(fleet, role); ++number)
        nodes.push_back({site, role, number});
    }
  }
  return nodes;
}

}  // namespace perch::lab
