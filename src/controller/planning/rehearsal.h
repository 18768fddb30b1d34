#pragma once

// What will become of the seats on the nodes that are marked to be drained. A dry run reports this, and a
// real drain acts on it, so the two agree.
//
// First each seat is given the target that the planner would choose. If that leaves some with no room, all
// are packed afresh, and other customers may be moved aside; but only if every one then has a host.

#include "controller/site/cell.h"

namespace perch::controller {

using SeatOf = std::pair<CustomerId, Seat>;

struct Forecast {
  std::map<SeatOf, std::string> obstacles;
  std::map<SeatOf, Process> targets{};  // of the seats that would move

  // In the order in which they must begin. None if the planner needs no help, or nothing would help.
  std::vector<std::pair<SeatOf, Errand>> errands;
  size_t moved_aside = 0;  // of those, for seats that are on no marked node
};

// Leaves everything as it was.
Forecast rehearse_drains(Cell& cell);

// It has never had an owner, or has no shadow, and only for want of room.
bool waits_for_room(const Customer& customer, const Fleet& fleet);

// Whom to move aside for a customer that does. It then takes the room by itself.
Forecast rehearse_room_for(const Customer& customer, const Cell& cell);

}  // namespace perch::controller
