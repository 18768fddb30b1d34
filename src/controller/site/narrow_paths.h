#pragma once

// The paths of the underlay that carry less than the config needs, as the nodes have measured them.

#include "controller/site/cell.h"

namespace perch::controller {

// Either those to switches that have one MTU, or all those between nodes.
struct NarrowPaths {
  // Whether `other` tells nothing new.
  [[nodiscard]] bool covers(const NarrowPaths& other) const {
    const auto address = [](const auto& entry) { return entry.first; };
    return mtu == other.mtu && std::ranges::equal(switches, other.switches, {}, address, address) &&
           std::ranges::includes(nodes, other.nodes);
  }

  size_t mtu = 0;  // of the underlay; the least of them
  std::set<std::string> nodes;
  std::map<Ipv4Address, size_t> switches;  // and from how many nodes; none if the paths are between nodes
  std::string message;
};

std::vector<NarrowPaths> find_narrow_paths(const Cell& cell);

}  // namespace perch::controller
