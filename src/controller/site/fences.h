#pragma once

// Declares processes gone on the word of the operator, or of the operator's power-status hook.

#include "controller/catalog/vacated.h"
#include "controller/controller.h"

namespace perch::controller {

class Fences {
 public:
  Fences(Cell& cell, const Vacated& vacated, const PowerStatus& power_status)
      : cell_(cell), vacated_(vacated), power_status_(power_status), committed_(cell.fleet.fenced()) {}

  // The node's processes that are not reporting: its present one, or any that it left at another address.
  [[nodiscard]] std::vector<Process> silent_processes(const Node& node) const;

  void fence(const Process& process, std::string_view on_word_of);

  // Bounds what is remembered of ended processes. Call it whenever a new one appears.
  void forget_unnamed();

  // Asks the hook about the nodes for which customers wait.
  void tick();

  // What the nodes may be told.
  [[nodiscard]] const std::set<Incarnation>& committed() const { return committed_; }

 private:
  [[nodiscard]] std::vector<Process> named_processes() const;

  Cell& cell_;
  const Vacated& vacated_;
  const PowerStatus& power_status_;
  std::set<Incarnation> committed_;
  Time next_round_{};
  std::set<Incarnation> asking_;
  std::shared_ptr<Fences*> self_ = std::make_shared<Fences*>(this);  // the hook may answer after we are gone
};

}  // namespace perch::controller
