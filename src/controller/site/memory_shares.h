#pragma once

// Divides the memory of a machine, or of a cgroup, between the hosts that run in it. Only the leader can, as
// a host does not know which others there are. See journal/bugs/each-host-claims-the-machines-memory.md.
//
// A host with `memory_mb` keeps that, and the others have equal parts of the rest. A host that is down keeps
// its part, since it will come back.

#include "controller/site/fleet.h"

namespace perch::controller {

// Sets each host's `memory_share`, and the room in its record.
void divide_memory(Fleet& fleet);

}  // namespace perch::controller
