#pragma once

// Declares processes gone on the word of the operator, or of the operator's power-status hook.

#include "controller/catalog/vacated.h"
#include "controller/site/options.h"

namespace perch::controller {

class Fences {
 public:
  Fences(Cell& cell, Vacated& vacated, const PowerStatus& power_status)
      : cell_(cell), vacated_(vacated), power_status_(power_status), committed_(cell.fleet.fenced()) {
    note_predecessors(named_processes());
  }

  // The node's present process, and any other of that name that a term, a VNI or the era waits for. The node
  // may have no record, if etcd has lost it.
  [[nodiscard]] std::vector<Process> processes_of(const std::string& node) const;

  // Those of them that are not reporting, and that a fence would say something new of.
  [[nodiscard]] std::vector<Process> silent_processes(const std::string& node) const;

  // A term, a VNI or the era would have to wait for its word.
  [[nodiscard]] bool is_awaited(const Process& process) const;

  // Its incarnation is that of another node's process, present or still in a term. So it is an impostor.
  [[nodiscard]] bool is_another_nodes(const Process& process) const;

  void fence(const Process& process, std::string_view on_word_of);

  // Those of a backup. They end no era's wait, as the nodes may have been started again since.
  void restore(const std::set<Incarnation>& fenced);

  // Bounds what is remembered of ended processes. Call it whenever a new one appears.
  void forget_unnamed();

  // Asks the hook about the nodes for which customers or the era wait.
  void tick();

  // What the nodes may be told.
  [[nodiscard]] const std::set<Incarnation>& committed() const { return committed_; }

  // Those that `witness` misses, and that we know to be succeeded. It cannot ask a successor that has died
  // too.
  [[nodiscard]] std::vector<Incarnation> succeeded_among_silences_of(const Node& witness) const;

 private:
  void save();
  void note_predecessors(const std::vector<Process>& named);
  void for_each_awaited(const auto& visit) const;
  [[nodiscard]] std::vector<Process> named_processes() const;

  Cell& cell_;
  Vacated& vacated_;
  const PowerStatus& power_status_;
  std::set<Incarnation> committed_;
  std::map<Incarnation, Process> predecessors_;  // named, but no node's present process
  Time next_round_{};
  std::set<Incarnation> asking_;
  std::shared_ptr<Fences*> self_ = std::make_shared<Fences*>(this);  // the hook may answer after we are gone
};

}  // namespace perch::controller
