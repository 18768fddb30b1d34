#pragma once

// Carries a site on after etcd has lost its latest writes: to a sole survivor, a snapshot, or new disks and a
// backup. Nodes that kept running hold numbers from the lost writes, and some of those nodes may be cut off.
//
// So each such loss begins a new era, in which leaders' generations, revisions, epochs and customer ids all
// start above any that the era before can have reached. All config is sent again under the new revision. The
// terms that were lost are taken back from their gates, so no customer is interrupted, and no new term is
// made until every I/O node has said which it holds. journal/eras.md has the reasons.

#include "controller/catalog/catalog.h"

namespace perch::controller {

class Eras {
 public:
  Eras(Cell& cell, Catalog& catalog, uint64_t generation, const Stored& stored);

  // Each of these three may find a number that etcd does not know of. The leader then resigns, and its
  // successor begins the era. A leader that has merely been deposed cannot commit that.
  void check(const proto::Hello& hello);
  void check(const Node& node, const proto::Report& report);
  void check_backup(Revision based_on);

  // To be called before customers are planned.
  void poll();

 private:
  void begin(uint64_t era);
  void end(uint64_t latest_era);
  void check_customer(CustomerId id, Revision revision, Epoch term);
  void take_term(const Node& gate, CustomerId id, Term term);
  void restore_terms();

  Cell& cell_;
  Catalog& catalog_;
  uint64_t generation_;
  bool was_blank_;
};

}  // namespace perch::controller
