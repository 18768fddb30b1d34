#pragma once

// How the operator tells the other parts of the lab how far the scenario has come. A cue names a step, a
// customer or a moment; what that means for a part follows from its own copy of the scenario.

#include <variant>

#include "lab/check/progress.h"
#include "lab/model/config.h"
#include "lab/operator/history.h"

namespace perch::lab {
namespace cue {

enum class Phase : uint8_t {
  fleet_up,    // and still empty
  configured,  // the disks of this moment are the old ones
  zero,
  load_ended,
  finished,
};

struct StepBegan {
  uint32_t step = 0;
  std::vector<Nodes> sides;
};

struct StepEnded {
  uint32_t step = 0;
};

// A patch_all has come to these nodes, and they are safe to restart.
struct Drained {
  uint32_t step = 0;
  Nodes nodes;
  bool has_rebooted = false;  // they are to start again; otherwise to stop
};

struct Probed {
  Customers customers;
  bool on = false;
};

struct Provisioned {
  Customers customers;
  bool present = false;
};

struct ConfigChanged {
  CustomerIndex customer = 0;
  ConfigVersion version = 0;
  bool acknowledged = false;  // otherwise about to be requested
};

}  // namespace cue

using Cue = std::variant<cue::Phase, cue::StepBegan, cue::StepEnded, cue::Drained, cue::Probed,
                         cue::Provisioned, cue::ConfigChanged>;

// How the parts are doing, all together.
struct Pulse {
  bool all_present = true;
  Progress peers;
  std::vector<std::string> troubles;  // crashes, and whatever a part failed to do
};

// The parts that play the nodes and the peers, on this machine or on many. Any thread may call.
class Stage {
 public:
  virtual ~Stage() = default;

  // Returns when those whom it concerns have acted on it. `at` is the moment that it speaks of.
  virtual void give(const Cue& cue, Time at) = 0;
  virtual Pulse pulse() = 0;
};

}  // namespace perch::lab
