#pragma once

// Turns each change of a node into work for the planner, once. A node that stays as it is costs nothing more.

#include "controller/site/cell.h"

namespace perch::controller {

// "up", "silent", "gone" or "fenced".
std::string_view state_of(const Node& node, const Fleet& fleet);

class NodeWatch {
 public:
  explicit NodeWatch(Cell& cell) : cell_(cell) {}

  // Unsettles the customers that the changes since the last call concern. Returns whether any other customer
  // might now find a better place.
  [[nodiscard]] bool poll();

 private:
  // What can give the node's own customers a reason to leave. PathReview sees to its paths.
  struct Condition {
    Incarnation incarnation{};
    std::string_view state;
    DrainMark mark{};
    Wave wave{};
    bool is_full = false;
    bool is_overfilled = false;

    bool operator==(const Condition&) const = default;
  };

  // What else decides whether others would come.
  struct Appeal {
    bool is_settled = false;
    bool is_busy = false;
    bool wants_refill = false;
    bool is_favoured = false;
    int64_t customers = 0;
    int64_t shadows = 0;
    std::array<size_t, 7> faults{};  // of its links and paths, by kind

    bool operator==(const Appeal&) const = default;
  };

  struct SiteCondition {
    Format format{};
    bool are_nodes_joining = false;
    bool is_still = false;

    bool operator==(const SiteCondition&) const = default;
  };

  [[nodiscard]] bool review(const Node& node, Condition& seen);
  [[nodiscard]] bool review(const Node& node, Appeal& seen, Time now);

  Cell& cell_;
  std::map<std::string, std::pair<Condition, Appeal>> seen_;
  SiteCondition site_;
};

}  // namespace perch::controller
