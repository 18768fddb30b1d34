#pragma once

// Which changes are about the same thing, so that the earlier must not be made after the later. See
// receipts.h.

#include <vector>

#include "controller/api/api.h"
#include "controller/store/records.h"

namespace perch::controller {

// As in "customer acme" or "node host-3". They are stored in receipts.
using Subjects = std::vector<std::string>;

struct Scope {
  // Its receipt has these, and a later ticket's receipt with one of them overtakes it.
  Subjects named;
  // Its receipt overtakes by these too, but only if it did change the config. Or a flood of requests that
  // change nothing would keep out every rollback, restore, prune and confirmation.
  Subjects if_changed;
  // These overtake it too.
  Subjects crossed_by;
  // Its receipt always has these, though they do not overtake it.
  Subjects noted;
  // ReceiptRecord::subjects, which must never change for a kind of request that has been released.
  Subjects listed;

  void write_to(ReceiptRecord& receipt, bool changed_config) const;
};

// Those for which a receipt makes earlier tickets too late.
Subjects overtaking_subjects(const ReceiptRecord& receipt);

// A request that this does not know is about everything.
Scope scope_of(const Request& request);

// Crosses every receipt, and is crossed by every one.
inline constexpr char kEverything[] = "the whole site";

// The customers that a revision has changed, and the site's config if it has changed that.
Subjects subjects_of(const RevisionRecord& revision);

// The receipt of the request that has put a revision on trial overtakes by this.
std::string trial_subject(Revision trial);

// What a request that changed nothing may have asked for, and `revision` would undo. A prune, a rollback or a
// restore does not name what it changes, so only its revision can tell.
Subjects undone_by(const RevisionRecord& revision);

}  // namespace perch::controller
