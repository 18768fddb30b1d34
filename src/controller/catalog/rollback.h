#pragma once

// Going back is an edit like any other, and makes a new revision.

#include "controller/catalog/catalog.h"

namespace perch::controller {

// The edit that makes the config what it was at `revision`: all of it, or what lies within `extent`. In that
// case, what operators have disabled or enabled during a trial that it ends stays so.
Result<Edit> rollback_to(const Cell& cell, const History& history, Revision revision,
                         const std::optional<Extent>& extent);

// The revisions that this would undo, in whole or in part, of those that are kept.
std::vector<const RevisionRecord*> undone_by_rollback(const History& history, Revision revision,
                                                      const std::optional<Extent>& extent);

// Its trial if it has one, and else the latest revision that has changed it. Null if none is kept.
const RevisionRecord* last_change_of(const History& history, const std::string& customer);

Edit edit_that_brings_back(UndoRecord undo);

// The path of a problem in a rollback or a renaming is in a document that nobody has seen.
config::Problem with_customers_name(const Edit& edit, config::Problem problem);

// Rolls back the revisions whose time to be confirmed has run out.
void end_lapsed_trials(const Cell& cell, Catalog& catalog, int64_t unix_time_s);

}  // namespace perch::controller
