#pragma once

// Chooses the customers that are planned without an urgent cause, so that the leader's work follows what has
// changed.
//
// Faults, requests and most reports bring a customer to the planner at once. It is then *unsettled*, and is
// planned each second, for its timers, until a look finds it at rest (rest.h). NodeWatch ends the rest.
// Nothing gives notice of a slow drift in load or memory, so every customer is also *resynced* once a minute.
// The leader counts what that finds, and the tests hold the count at zero. See
// journal/a-leader-that-follows-changes.md.

#include "controller/planning/node_watch.h"

namespace perch::controller {

class Sweep {
 public:
  static constexpr size_t kTicksPerRound = 20;

  Sweep(Cell& cell, uint32_t rounds_per_resync) : cell_(cell), rounds_per_resync_(rounds_per_resync) {}

  void tick();

 private:
  void visit(Customer& customer, Time now);

  Cell& cell_;
  uint32_t rounds_per_resync_;
  NodeWatch nodes_{cell_};
  Time site_changed_at_{};
  CustomerId swept_to_{};
  uint32_t round_ = 0;
};

}  // namespace perch::controller
