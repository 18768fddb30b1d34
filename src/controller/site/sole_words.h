#pragma once

// Finds the customers whose routers ignore the probes of a node that does reach their switch, and has them
// probed no longer.
//
// Where only one customer answers probes, no probe can show that. Another customer's sessions can: if they
// run through that node and that switch, and outlast their hold time, the path works both ways.

#include "controller/site/cell.h"

namespace perch::controller {

class SoleWords {
 public:
  explicit SoleWords(Cell& cell) : cell_(cell) {}

  // `witnesses` has the one customer that answers, by switch.
  void review(const std::map<Ipv4Address, proto::Switch::Router>& witnesses);

 private:
  // A customer with every session up, and since when it has been seen so.
  struct Evidence {
    CustomerId customer{};
    Epoch epoch{};
    uint32_t resets = 0;
    Time conclusive_at{};
  };

  [[nodiscard]] std::optional<Evidence> evidence_of(CustomerId id, const Node& node,
                                                    Ipv4Address address) const;
  [[nodiscard]] std::optional<Evidence> find_evidence(const Node& node, Ipv4Address address,
                                                      CustomerId witness) const;

  Cell& cell_;
  std::map<std::pair<Incarnation, Ipv4Address>, Evidence> evidence_;
};

}  // namespace perch::controller
