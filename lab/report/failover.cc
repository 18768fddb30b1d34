#include "lab/report/failover.h"

#include <algorithm>

namespace perch::lab {
namespace {

Nodes nodes_of(const std::vector<Placement>& placements) {
  Nodes nodes;
  for (const Placement& placement : placements) {
    nodes.insert(nodes.end(), placement.holders.begin(), placement.holders.end());
    for (const auto& node : {placement.gate, placement.standby, placement.owner, placement.shadow}) {
      if (node) nodes.push_back(*node);
    }
  }
  return nodes;
}

bool strikes(const Fault& fault, uint32_t site, Nodes nodes) {
  return fault.harm(site, {.holders = std::move(nodes)}) != Harm::none;
}

}  // namespace

bool takes_one_replaceable_node(const Fault& fault, uint32_t site, const std::vector<Placement>& placements) {
  const Nodes nodes = nodes_of(placements);
  return std::ranges::any_of(nodes, [&](NodeName taken) {
    const auto has_no_standby = [&](const Placement& at) { return at.gate == taken && !at.standby; };
    Nodes rest = nodes;
    std::erase(rest, taken);
    return !strikes(fault, site, rest) && std::ranges::none_of(placements, has_no_standby);
  });
}

bool strikes_any(const Fault& fault, uint32_t site, const std::vector<Placement>& placements) {
  return strikes(fault, site, nodes_of(placements));
}

}  // namespace perch::lab
