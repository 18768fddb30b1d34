#pragma once

// Carries a site on after etcd has lost its latest writes: to a snapshot, or new disks and a
// backup. Nodes that kept running hold numbers from the lost writes, and some of those nodes may be cut off.
//
// So each such loss begins a new era, in which leaders' generations, revisions, epochs and customer ids all
// start above any that the era before can have reached. All config is sent again under the new revision. The
// terms that were lost are taken back from their gates, so no customer is interrupted, and no new term is
// made until every I/O node has said which it holds: every one that etcd, the backup or any node names. That
// list is stored, so it does not matter which leader heard of a node. journal/eras.md has the reasons.

#include "controller/catalog/catalog.h"

namespace perch::controller {

class Eras {
 public:
  Eras(Cell& cell, Catalog& catalog, uint64_t generation, Incarnation self, const Stored& stored);

  // Each of these may find a number that etcd does not know of. The leader then resigns, and its
  // successor begins the era. A leader that has merely been deposed cannot commit that.
  void check(const proto::Hello& hello);
  void check(const Node& node, const proto::Report& report);

  // The same, for a backup of a revision that etcd does not know of.
  void end_for_backup(Revision based_on);

  // Call when a blank site has been restored. Its empty disks could not tell which I/O nodes are new.
  void compare_gates_with(const config::Backup& backup);

  // A node that obeys us forgets the era that it knew, so ours must be committed, and not about to end.
  [[nodiscard]] bool may_greet() const { return is_committed_ && !cell_.ledger.is_resigning(); }

  // To be called before customers are planned.
  void poll();
  void tick();

 private:
  void begin(uint64_t era, Incarnation self);
  void end(uint64_t latest_era);
  void end_on_word_of_operator(uint64_t latest_era);
  void end_on_word_of(const Process& node, uint64_t latest_era, CustomerId last_id = {});
  [[nodiscard]] bool is_unknown(CustomerId id, Revision revision, Epoch term) const;
  void take_terms(const Node& node, const proto::Report& report);
  void take_claims(const Node& gate, const proto::Report& report);
  void doubt_if_new(const Node& gate);
  void restore_terms();
  void restore_claims();
  void delete_strays();

  Cell& cell_;
  Catalog& catalog_;
  uint64_t generation_;
  bool was_blank_;
  bool is_committed_ = true;
  Time gathering_since_;                // in listening time
  std::set<Incarnation> stored_gates_;  // whose processes began before the disk or the backup ended
  std::set<Incarnation> old_gates_;     // that began before any hold that is left
  std::set<Ipv4Address> doubted_;       // witnesses that have spoken again, as logged
  std::map<std::string, std::vector<config::Hold>> claims_;  // by I/O node, until the site has config
};

// The node, if it is reporting from the endpoint of `process`. Any other process that was there has ended.
const Node* reporting_at(const Fleet& fleet, const Process& process);

// Nothing yet shows that the lost writes did not begin an era of this number, and give out its customer ids.
bool hears_no_awaited_gate(const Cell& cell);

// It is back from a backup, and a gate that has yet to report may be serving it.
bool may_run_unheard(const Customer& customer, const Cell& cell);

// ---- Backups name the I/O nodes, since empty disks know of none

std::vector<config::IoNode> io_nodes_for_backup(const EraRecord& era,
                                                const std::map<std::string, NodeRecord>& nodes);
bool has_valid_io_nodes(const config::Backup& backup);

// Call just before the backup is stored. `last_id` is the last that its era can have given out.
void note_restore(Cell& cell, const config::Document& backup, CustomerId last_id);

}  // namespace perch::controller
