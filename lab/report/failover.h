#pragma once

// Which faults a protected customer must ride out: those that take one of its nodes and leave the rest in
// touch.

#include "lab/operator/history.h"

namespace perch::lab {

// `placements` are all that the customer may have had when the fault began. The loss of a gate counts only if
// each of them has a standby for it.
bool takes_one_replaceable_node(const Fault& fault, uint32_t site, const std::vector<Placement>& placements);

// Whether the fault strikes any of their nodes, or the peers.
bool strikes_any(const Fault& fault, uint32_t site, const std::vector<Placement>& placements);

}  // namespace perch::lab
