#pragma once

// A node probes most switches slowly, so its report can be seconds older than another's. Before the leader
// holds a path against a node, it therefore has every node look at that switch again, and compares only what
// they have found since.

#include "controller/site/cell.h"

namespace perch::controller {

class PathChecks {
 public:
  // By switch, the nodes whose reports are in doubt. A switch is checked anew when a name is added.
  using Doubts = std::map<Ipv4Address, std::set<std::string>>;

  explicit PathChecks(Cell& cell) : cell_(cell) {}

  void set_doubts(Doubts of_reach, Doubts of_loss);

  // Sends the orders that are due. Returns whether a check has just become old enough to count.
  bool tick();

  [[nodiscard]] bool has_lasted(Ipv4Address address) const { return is_ripe(checks_, address); }

  // The node has failed the check, and another has passed it. It takes longer where most others are lossy.
  [[nodiscard]] bool has_lost(const Node& node, Ipv4Address address) const;

  // The node has lost more in the measurement than chance would take, beside the nodes that are not lossy.
  [[nodiscard]] bool loses_more(const Node& node, Ipv4Address address) const;

 private:
  struct Check {
    std::set<std::string> doubted;
    uint64_t id = 0;
    uint64_t began_in = 0;  // tick
  };
  using Checks = std::map<Ipv4Address, Check>;

  void renew(Checks& checks, Doubts doubts);
  [[nodiscard]] bool is_ripe(const Checks& checks, Ipv4Address address) const;

  Cell& cell_;
  Checks checks_;
  Checks measurements_;
  uint64_t ticks_ = 0;
};

}  // namespace perch::controller
