#pragma once

// The next term for a customer that has none, or whose latest cannot run: the table under "Repairs" in
// docs/controller.md, but for a new shadow, which needs a copy first and so is a move. A pure function of
// what has been reported.

#include "controller/site/customer.h"
#include "ownership/timing.h"

namespace perch::controller {

using ownership::kHostLost;

struct Repair {
  std::optional<Members> next;   // without its epoch
  bool replaces_failed = false;  // and does not merely call off or repeat a term
  std::string obstacle;          // if a term is needed but cannot be had
  std::vector<Process> waiting_for;
};

Repair plan_repair(const Customer& customer, const Fleet& fleet, Time now);

// The silent processes for whose word `gate` would have to wait before it could start a term after `term`.
std::vector<Process> missing_witnesses(const Customer& customer, const Process& gate, const Fleet& fleet,
                                       bool by_way_of_leader = false);

// Hosts that have stalled together are heard again one by one, by us and by their gate. Until the other has
// had time to follow the first, the reports make a fault of that.
bool are_hosts_waking(const Customer& customer, const Fleet& fleet, Time now);

}  // namespace perch::controller
