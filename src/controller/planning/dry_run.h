#pragma once

// What the planner will do with the customers of the nodes that are marked to be drained.
//
// There are no rules of placement here. The planner itself is run on copies of those customers, each move
// that it makes is taken to succeed, and it is run again until it has nothing more to do. See
// journal/bugs/dry-run-refuses-after-an-undrain.md.

#include "controller/planning/headroom.h"

namespace perch::controller {

using SeatOf = std::pair<CustomerId, Seat>;

struct Forecast {
  std::map<SeatOf, std::string> obstacles;
  std::map<SeatOf, Process> targets;  // of the seats that would move
  std::vector<Shortage> shortages;    // once they have, at the peak

  // In the order in which they must begin. None if the planner needs no help, or nothing would help.
  std::vector<std::pair<SeatOf, Errand>> errands;
  size_t moved_aside = 0;  // of those, for seats that are on no marked node
};

// With no errands. Leaves everything as it was.
Forecast dry_run_planner(Cell& cell);

}  // namespace perch::controller
