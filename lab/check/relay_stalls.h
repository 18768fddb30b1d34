#pragma once

// When a bare relay beside the fleet stalled. It does no work, so those stalls are the machine's.

#include <mutex>
#include <vector>

#include "base/time.h"

namespace perch::lab {

// One thread writes, and any may read.
class RelayStalls {
 public:
  // A probe is due then. The relay counts as stalled from then on, if the probe is long in coming back.
  void probe_due(Time at);
  void probe_returned(Time at);

  [[nodiscard]] Duration stalled_between(Time from, Time until) const;

 private:
  struct Stall {
    Time from{};
    Time until{};
  };

  mutable std::mutex mutex_;
  std::vector<Stall> stalls_;  // in order
  Time due_ = kNever;
};

}  // namespace perch::lab
