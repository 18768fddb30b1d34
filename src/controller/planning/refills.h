#pragma once

// A refill is a mark on a host, as a drain is: the planner sees it as a reason to move owners and shadows
// there from hosts that have more than their share. It goes by their number, and the mark goes when no more
// will come.

#include "controller/site/cell.h"

namespace perch::controller {

class Refills {
 public:
  explicit Refills(Cell& cell) : cell_(cell) {}

  void begin(Node& host);
  void tick();

 private:
  [[nodiscard]] bool is_receiving(const Node& host) const;

  Cell& cell_;
  std::map<std::string, Time> busy_at_;
};

// The marked hosts that should take the seat from `holder`, the emptiest first. `group` is that of its gate.
// The customer is discharged.
std::vector<const Node*> hosts_short_of(Seat seat, const Process& holder, uint32_t group, const Fleet& fleet);

}  // namespace perch::controller
