#pragma once

#include <functional>

#include "lab/fleet/keys.h"
#include "lab/operator/api.h"
#include "lab/operator/cue.h"

namespace perch::lab {

struct ConductOptions {
  uint32_t sample = 0;  // how many customers are probed from start to end, whatever the steps do

  std::function<void()> at_zero = [] {};
  bool leave_running = false;  // until the lab is interrupted
  Contexts sites;
  Transport transport;
};

// Plays a scenario as its operator: waits for the fleet, applies the config, waits until all tables have
// converged, plays the load and the steps, and waits until all is quiet.
History conduct(const Plan& plan, const Layout& layout, Stage& stage, const ConductOptions& options);

}  // namespace perch::lab
