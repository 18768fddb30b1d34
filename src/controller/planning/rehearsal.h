#pragma once

// What will become of the seats on the nodes that are marked to be drained. A dry run reports this, and a
// real drain acts on it, so the two agree.
//
// First the planner has a dry run. If that leaves some with no room, all
// are packed afresh, and other customers may be moved aside; but only if every one then has a host.

#include "controller/planning/dry_run.h"

namespace perch::controller {

// Leaves everything as it was.
Forecast rehearse_drains(Cell& cell);

// It has never had an owner, or has no shadow, and only for want of room.
bool waits_for_room(const Customer& customer, const Fleet& fleet);

// Whom to move aside for a customer that does. It then takes the room by itself.
Forecast rehearse_room_for(const Customer& customer, const Cell& cell);

}  // namespace perch::controller
