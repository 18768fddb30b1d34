#pragma once

// Moves customers away from a gate or a host that has been much busier than the rest for a while.
//
// A customer is placed before its traffic is known, so two of the busiest can end up together. This only asks
// for a seat to be vacated; the planner finds the target, and declines if that would be no better off. A
// node's busiest customer stays: moving it would only move the problem, and it may be a flood.

#include "controller/planning/placement.h"
#include "controller/site/cell.h"

namespace perch::controller {

class Balance {
 public:
  explicit Balance(Cell& cell) : cell_(cell) {}

  void tick();

 private:
  void withdraw_requests();
  [[nodiscard]] bool hosts_are_copying() const;
  void review(Seat seat);
  void relieve(const Node& node, Seat seat, const LoadSpread& spread);

  Cell& cell_;
  Time review_at_{};
  std::map<Seat, std::map<std::string, Time>> busy_since_;  // then by node
  std::set<CustomerId> asked_;
};

// Whether taking `customer`, which is discharged, from one node to the other lowers the higher of their
// loads.
bool evens_load(const Customer& customer, const Node& from, const Node& to);

}  // namespace perch::controller
