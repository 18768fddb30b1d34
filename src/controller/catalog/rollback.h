#pragma once

// Going back is an edit like any other, and makes a new revision.

#include "controller/catalog/catalog.h"

namespace perch::controller {

// The edit that makes the config what it was at `revision`.
Result<Edit> rollback_to(const History& history, Revision revision);

// Rolls back a revision whose time to be confirmed has run out.
void end_lapsed_trial(const Cell& cell, Catalog& catalog, int64_t unix_time_s);

}  // namespace perch::controller
