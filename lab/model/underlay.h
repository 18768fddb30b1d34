#pragma once

// Where the lab's switches and Perch's I/O nodes are on the real network.

#include "base/address.h"
#include "lab/scenario/scenario.h"

namespace perch::lab {

// One shard's VXLAN endpoints in one site. Each has an address of its own, so that a fault can single it out.
// On a machine with only one address, both reflectors hang on one switch, since Perch knows a switch by its
// address.
struct ShardSwitches {
  Endpoint customers;
  std::array<Endpoint, kReflectors> reflectors;
  Endpoint rogue;  // configured for no circuit

  // In the order of SwitchRole. Those that are one switch are next to each other.
  [[nodiscard]] std::array<Endpoint, 4> by_role() const {
    return {reflectors[0], reflectors[1], customers, rogue};
  }
};

struct SiteUnderlay {
  std::vector<Endpoint> io_nodes;     // their VXLAN ports
  std::vector<ShardSwitches> shards;  // one for each of the plan's
};

using Underlay = std::vector<SiteUnderlay>;  // by site

}  // namespace perch::lab
