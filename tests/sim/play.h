#pragma once

// Plays a scenario of perch-lab in virtual time, on nodes whose work takes CPU time. The lab's own operator
// conducts it and the lab's own judge gives the verdict, so the file's limits are the same in both.

#include "lab/report/judge.h"

namespace perch::sim {

struct Hardware {
  bool one_core = false;          // for all the nodes and the lab; otherwise each has its own
  double slowdown = 1;            // of every core, against the machine of costs.h
  uint64_t copy_bytes_per_s = 0;  // a limit, if any
};

// Returns the lab's report, with the virtual time that it all took as `played_for_s`, and the spans in which
// the status said so as `healthy_s`. Fails for a scenario that needs what the simulator lacks.
Result<lab::Report> play(const lab::Scenario& scenario, Hardware hardware = {},
                         Duration interrupt_after = 1h);

// One line for each.
std::vector<std::string> violations_of(const lab::Report& report);

}  // namespace perch::sim
