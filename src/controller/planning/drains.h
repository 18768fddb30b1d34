#pragma once

// A drain is only a mark on a node: the planner sees it as a reason to move. This sets the marks and says how
// far each drain has come.

#include "controller/planning/errands.h"
#include "controller/planning/session_watch.h"

namespace perch::controller {

struct DrainProgress {
  enum class State : uint8_t { draining, blocked, done };
  struct Blocker {
    std::string customer;  // empty if it is the node itself
    std::string reason;
  };

  State state = State::draining;
  size_t total = 0;
  size_t remaining = 0;
  size_t moved_aside = 0;  // in a rehearsal: seats on other nodes that would make room
  std::vector<Blocker> blocked;
  std::vector<LostSessions> lost_sessions;
};

inline std::string_view to_string(DrainProgress::State state) {
  return std::array{"draining", "blocked", "done"}[raw(state)];
}

struct DryRun {
  std::vector<DrainProgress> drains;
  std::vector<Shortage> shortages;
};

class Drains {
 public:
  Drains(Cell& cell, Errands& errands, const Stored& stored);

  void mark(Node& node, DrainMark mark);
  void note_leaving(Node& node);
  void tick();

  // Once every drain is done, the next wave of a patch is prepared. Without a patch, the hints are dropped.
  void review_hints(bool is_patching);

  [[nodiscard]] DrainProgress progress(const Node& node) const;

  // What would become of marking all of `nodes`, in their order. Leaves everything as it was.
  DryRun rehearse(const std::vector<Node*>& nodes, DrainMark mark);

 private:
  struct Drain {
    // Those that are still to be seen through, and whether each was protected.
    std::map<CustomerId, bool> customers;
    SessionWatch sessions{};
    size_t total = 0;
    std::set<CustomerId> had_standby;
    bool announced = false;
    std::set<CustomerId> had_shadow{};
    std::set<CustomerId> bereft{};             // of a standby, by the loss of a node, until they have another
    std::map<CustomerId, Time> waits_since{};  // for anything but a move off the node; in listening time
    DrainMark judged_by = DrainMark::none;     // at the last tick; not stored, so a new leader judges afresh
    Incarnation emptied{};                     // as in DrainRecord
  };

  [[nodiscard]] static DrainRecord record_of(const Drain& drain, const Node& node);
  void on_marked(const Node& node);
  void recall_bereft_of_shadow(Drain& drain, const Node& node);
  void add_former_customers(DrainProgress& outcome, const Node& node) const;
  [[nodiscard]] const Node* late_successor(const Drain& drain, const Node& drained) const;
  void note_waits(Drain& drain, const Node& node);
  [[nodiscard]] Duration waited(const Node& node, CustomerId id) const;
  [[nodiscard]] DrainProgress progress_of_moves(const Node& node) const;
  [[nodiscard]] bool has_stranded_standby(const Node& node, const Customer& customer) const;
  [[nodiscard]] std::set<CustomerId> bereft_of_standby(const Node& node) const;
  [[nodiscard]] bool was_left_empty(const Node& node) const;
  [[nodiscard]] bool is_through(const Node& node, CustomerId id, bool was_protected) const;

  Cell& cell_;
  Errands& errands_;
  std::map<std::string, Drain> drains_;
};

// How many customers the node says that it holds.
size_t holds(const Cell& cell, const Node& node);

}  // namespace perch::controller
