#pragma once

// Turns the stalls that gates have measured (io/diagnostics/gate_stalls.h) into incidents. A gate that wakes
// does not yet know whether its standby has served meanwhile, so each claim waits for another member's word.

#include "controller/site/cell.h"

namespace perch::controller {

class StallClaims {
 public:
  explicit StallClaims(Cell& cell) : cell_(cell) {}

  void on_report(const Node& gate, const proto::Report& report);
  void tick();

 private:
  struct Claim {
    Process gate;
    Time from{};
    Time to{};
    bool was_cut_off = false;
  };

  // Returns whether it is done with.
  bool settle(CustomerId id, const Claim& claim);

  Cell& cell_;
  std::map<CustomerId, Claim> waiting_;  // the longest of each
};

}  // namespace perch::controller
