#pragma once

// What sandboxes have done on this host. Their own counters move with them, so a host's are the differences.

#include "base/metrics.h"
#include "sandbox/sandbox.h"

namespace perch::host {

struct Tally {
  enum class Takeover : uint8_t { started, handed_over, resumed, restarted };

  void add(const sandbox::Counts& before, const sandbox::Counts& after);
  void measure(Metrics& metrics) const;

  sandbox::Counts counts;
  std::array<uint64_t, 4> takeovers{};
  uint64_t copies_diverged = 0;
  CustomerId last_diverged{};
};

}  // namespace perch::host
