#pragma once

// Divides a large site into placement groups of about 16 nodes, each with both roles and as many racks as it
// can.
//
// A node watches every node with which it shares a customer. Placement keeps a customer's members in one
// group, so that those are few. That is only a preference, which racks, capacity and balance all outweigh.
// The groups follow from the nodes' names, roles and racks, so they are not stored. See
// journal/placement-groups.md.

#include "controller/site/fleet.h"

namespace perch::controller {

// Sets each node's `group`.
void assign_groups(Fleet& fleet);

}  // namespace perch::controller
