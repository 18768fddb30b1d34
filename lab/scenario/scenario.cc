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

std::optional<std::vector<NodeName>> fixed_nodes(const FleetSpec& fleet, const Selector& selector,
                                                 bool in_partition) {
  using Kind = Selector::Kind;
  if (selector.kind == Kind::node) return std::vector{selector.node};
  if (selector.kind != Kind::rack && selector.kind != Kind::site && selector.kind != Kind::others)
    return std::nullopt;

  std::vector<NodeName> nodes = daemons_of(fleet);
  for (uint32_t site = 0; site < fleet.sites && in_partition && selector.kind != Kind::rack; ++site) {
    nodes.push_back({site, Role::customers});
    for (uint32_t number = 0; number < kReflectors; ++number)
      nodes.push_back({site, Role::reflector, number});
  }
  std::erase_if(nodes, [&](NodeName node) {
    return (selector.kind != Kind::others && node.site != selector.node.site) ||
           (selector.kind == Kind::rack && rack_of(fleet, node) != selector.node.number);
  });
  return nodes;
}

std::vector<Selectors> selectors_of(const Action& action) {
  return std::visit(
      []<class T>(const T& held) -> std::vector<Selectors> {
        if constexpr (requires { held.nodes; }) return {held.nodes};
        if constexpr (requires { held.sides; }) return held.sides;
        if constexpr (requires { held.to; }) return {held.to ? Selectors{*held.to} : Selectors{}};
        return {};
      },
      action);
}

}  // namespace perch::lab
