#pragma once

// The one walk that brings stored routes into line with what has been decided about them: it flushes, tags
// LLGR_STALE, imports again and applies max_paths. Each prefix takes all of that in one step, so peers are
// never told of a state in between; only if its paths would take longer than a slice does it take several.

#include "routing/state.h"

namespace perch::routing {

void request_flush(TableState& table);
void request_revisit(TableState& table);

void run_upkeep(TableState& table);

}  // namespace perch::routing
