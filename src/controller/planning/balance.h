#pragma once

// Relieves a gate or a host that has been much busier than the rest for a while, or would be once a rack were
// lost.
//
// A customer is placed before its traffic is known, so two of the busiest can end up together, and so can
// their shadows and standbys. This only asks for a seat to be vacated; the planner finds the target, and
// declines if that would be no better off. A node's busiest customer stays: moving it would only move the
// problem, and it may be a flood.
//
// It also asks customers to leave a host that a border needs; see border_hosts.h.

#include "controller/planning/border_hosts.h"
#include "controller/planning/headroom.h"
#include "controller/planning/placement.h"

namespace perch::controller {

class Balance {
 public:
  explicit Balance(Cell& cell) : cell_(cell) {}

  void tick(int64_t unix_s);

 private:
  // The load that a node has, or would have with a rack lost, and what it should come down to.
  struct Strain {
    std::string lost_rack;  // empty for the node's own customers
    int64_t load = 0;
    int64_t goal = 0;
  };

  void withdraw_requests();
  void relieve_full_gates();
  [[nodiscard]] bool hosts_are_copying() const;
  void review(Seat seat);
  void review_border_hosts();
  void clear_for_border(const Node& host, BorderHosts::Excess excess);
  void ask(Customer& customer, const Node& node);
  [[nodiscard]] std::vector<Strain> strains_of(const Node& node, const LoadSpread& spread) const;
  void relieve(const Node& node, const Strain& strain, const LoadSpread& spread);

  Cell& cell_;
  PeakWatch peak_;
  Time review_at_{};
  std::map<Seat, std::map<std::pair<std::string, std::string>, Time>>
      busy_since_;                                         // then by node and lost rack
  std::map<std::string, Time> border_short_of_cpu_since_;  // by host
  std::set<CustomerId> asked_;
};

// Whether it helps to take `customer`, which is discharged, from one node to the other: as its owner or gate,
// or else as the shadow or standby of `primary`.
bool evens_load(const Customer& customer, const Node& from, const Node& to, const Node* primary);

}  // namespace perch::controller
